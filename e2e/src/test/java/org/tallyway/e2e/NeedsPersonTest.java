package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** A bank's outage outlasts the age limit, and an operator hears of it and puts it right. */
@Tag("long")
class NeedsPersonTest {
  private static final String GAUGE = "tallyway_log_payouts_needing_person{reason=\"too_old\"}";

  @Test
  void payoutsPastTheAgeLimitAreToldOfAndEachWayOfResumingPaysThem() throws Exception {
    try (Cluster cluster = Cluster.up("--lanes", "2", "--replicas", "1", "--gateways", "1")) {
      for (LocalNode log : cluster.nodes(Role.LOG)) {
        cluster.setLimit(log, "payout_max_age_s", 10);
        cluster.stop(log);
        cluster.start(log);
      }
      List<String> ids = Payroll.ids("parked", 12);
      List<String> lines = ids.stream().map(id -> Payroll.decision(id, "pay", "A1")).toList();
      String file = Files.write(cluster.file("week.jsonl"), lines).toString();
      cluster.setBank("down");
      assertThat(Payroll.field(cluster.run("payout", file), "status")).containsOnly("pending");
      Web.until("all wait for a person", () -> gauge(cluster) == ids.size());
      cluster.setBank("up");

      assertThat(cluster.run("status").expect(1).out()).contains("payout --resume --bank bank-3");
      assertThat(cluster.run("payout", file).expect(1).err())
          .contains("12 waiting for a person")
          .doesNotContain("Run the same file again");
      assertThat(feed(cluster))
          .filteredOn(event -> event.bool("needs_person"))
          .allMatch(event -> event.text("reason").equals("too_old"))
          .extracting(event -> event.text("id"))
          .containsExactlyInAnyOrderElementsOf(ids);
      assertThat(cluster.run("payout", "--needs-person", "--bank", "bank-2").out()).isEmpty();
      Shell.Output waiting = cluster.run("payout", "--needs-person", "--bank", "bank-3").expect(0);
      List<String> listed = Payroll.field(waiting, "id");
      assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
      assertThat(cluster.paidIds()).isEmpty();

      Path kept = Files.write(cluster.file("kept.jsonl"), waiting.out().lines().limit(3).toList());
      cluster.run("payout", "--resume", kept.toString()).expect(0);
      cluster.run("payout", "--resume", "--id", listed.get(3)).expect(0);
      cluster.run("payout", "--resume", "--id", "mistyped").expect(1);
      Web.until("four are paid", () -> cluster.paidIds().size() >= 4);
      assertThat(cluster.paidIds()).containsExactlyInAnyOrderElementsOf(listed.subList(0, 4));

      String shown = cluster.run("payout", "--resume", "--bank", "bank-3").expect(1).err();
      String confirmed =
          "payout --resume --bank bank-3 --reason FIN-2041 "
              + shown.lines().toList().getLast().strip();
      assertThat(cluster.run(confirmed.split(" ")).expect(0).json().number("resumed")).isEqualTo(8);
      assertThat(cluster.run("audit-events").out().lines())
          .filteredOn(act -> act.contains("resume_payouts") && act.contains("FIN-2041"))
          .singleElement()
          .matches(act -> listed.stream().skip(4).allMatch(id -> act.contains('"' + id + '"')));
      Web.until(
          "all are paid", () -> cluster.paidIds().size() >= ids.size() && gauge(cluster) == 0);
      assertThat(cluster.paidIds()).containsExactlyInAnyOrderElementsOf(ids);
      assertThat(cluster.run("status").out()).doesNotContain("a person");
    }
  }

  private static double gauge(Cluster cluster) {
    return cluster.nodes(Role.LOG).stream()
        .mapToDouble(log -> Web.metric(log.node().url(), GAUGE))
        .sum();
  }

  private static List<JsonValue> feed(Cluster cluster) {
    return Web.get(cluster.url(Role.LOG), "/v1/events?wait_ms=0", cluster.token(Token.LOG))
        .json()
        .get("events")
        .list();
  }
}
