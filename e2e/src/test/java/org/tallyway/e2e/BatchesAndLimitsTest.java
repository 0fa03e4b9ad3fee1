package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.sandbox.cluster.Shell;

/** The commands of docs/brakes.md, on two lanes. */
class BatchesAndLimitsTest {
  @Test
  void aPaydayLeavesOnlyOnceApprovedAndARunawayEngineIsStopped() throws Exception {
    try (var cluster = Cluster.up("--lanes", "2", "--gateways", "1")) {
      Files.writeString(
          cluster.file("ana.token"),
          cluster.run("token", "create", "ana", "--scopes", "read,approve,cancel").expect(0).out());
      List<String> payday = write(cluster, "week", 300);
      write(cluster, "wrong", 20);

      cluster.run("payout", "week.jsonl", "--batch", "").expect(2);
      assertThat(
              Payroll.field(
                  cluster.run("payout", "week.jsonl", "--batch", "week-01").expect(0), "status"))
          .containsOnly("pending");
      cluster.run("payout", "wrong.jsonl", "--batch", "wrong").expect(0);
      assertThat(asAna(cluster, "batch cancel wrong --json").expect(0).json().number("cancelled"))
          .isEqualTo(20);
      cluster.run("batch", "approve", "week-01", "--count", "300", "--total", "EUR=3750").expect(1);
      asAna(cluster, "batch approve week-01 --count 300 --total EUR=3750.01").expect(1);
      assertThat(cluster.paidIds()).isEmpty();
      assertThat(asAna(cluster, "batch list").expect(0).out().strip()).isEqualTo("week-01");

      asAna(cluster, "batch approve week-01 --count 300 --total EUR=3750.00").expect(0);
      var show = new OpenApi.Operation("GET", "/v1/batches/{batch}");
      Web.until(
          "the batch is paid",
          () ->
              OpenApiTest.call(cluster, Role.LOG, show, "/v1/batches/week-01", new byte[0])
                      .json()
                      .get("outcomes")
                      .number("paid")
                  == 300);
      assertThat(cluster.paidIds()).containsExactlyInAnyOrderElementsOf(payday);

      asAna(cluster, "limits --no-limits").expect(2);
      cluster.run("limits", "--per-payout", "EUR=12.49").expect(0);
      assertThat(asAna(cluster, "limits").expect(0).out())
          .contains("12.49 EUR", "waits for a person");
      write(cluster, "runaway", 3);
      assertThat(Payroll.field(cluster.run("decide", "runaway.jsonl").expect(1), "reason"))
          .containsOnly("over_limit");
      assertThat(Payroll.field(cluster.run("payout", "runaway.jsonl").expect(1), "reason"))
          .containsOnly("over_limit");
      asAna(cluster, "payout --resume --id runaway-0").expect(0);
      Files.writeString(cluster.file("held.jsonl"), asAna(cluster, "payout --needs-person").out());
      assertThat(Payroll.field(asAna(cluster, "payout --cancel held.jsonl").expect(0), "id"))
          .containsExactlyInAnyOrder("runaway-1", "runaway-2");
      Web.until("the resumed payout is paid", () -> cluster.paidIds().contains("runaway-0"));
      assertThat(cluster.paidIds()).hasSize(301);
      assertThat(
              Web.get(cluster.url(Role.LOG), "/v1/audit-events", cluster.token(Token.LOG))
                  .json()
                  .list("events", event -> event.text("caller") + " " + event.text("action")))
          .contains("ana cancel_batch", "ana approve_batch", "operator set_limits");
    }
  }

  private static List<String> write(Cluster cluster, String name, int count) throws IOException {
    List<String> ids = Payroll.ids(name, count);
    Files.write(
        cluster.file(name + ".jsonl"),
        ids.stream().map(id -> Payroll.decision(id, "pay", "A1")).toList());
    return ids;
  }

  private static Shell.Output asAna(Cluster cluster, String command) throws Exception {
    return cluster.run((command + " --token-file ana.token").split(" ", -1));
  }
}
