package org.tallyway.e2e;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.sandbox.cluster.Shell;

/** Every node of a shard is reinstalled from its first pack, which holds the founder's mark. */
@Tag("long")
class SecondFoundingTest {
  private static final String REFUSAL = "founded a second time";

  @Test
  void theEmptyLedgerPaysNothingAndTheFirstOneComesBackOnceItHasAskedTheBoard(
      @TempDir Path temporary) throws Exception {
    try (var parties = new Parties(temporary)) {
      List<Node> ledger = parties.trust().nodes(Role.LEDGER);
      parties.keepFirstPacks(ledger);
      parties.startAll();
      Payroll payroll = parties.payroll();
      List<String> ids = Payroll.ids("once", 20);
      Shell.Output paid = payroll.decide(ids);
      payroll.pay(paid);
      Shell.Output unpaid = payroll.decide(List.of("later"));

      parties.reinstall(ledger, "kept", "first");
      for (Node node : ledger) {
        Web.until(
            node.name() + " has formed a group",
            () -> health(node).status() == 200 || health(node).body().contains(REFUSAL));
      }
      String receipts =
          "{\"receipts\": [\"%s\"]}"
              .formatted(String.join("\", \"", Payroll.field(paid, "receipt")));
      Node gateway = parties.trust().nodes(Role.GATEWAY).getFirst();
      String token = parties.token("payer", Token.GATEWAY);
      for (var route :
          List.of(entry("/v1/payments", "retry"), entry("/v1/cancellations", "in_doubt"))) {
        Web.Reply reply = Web.post(gateway.url(), route.getKey(), token, receipts);
        assertThat(parties.paidIds()).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(reply.json().list("results", result -> result.text("status")))
            .hasSameSizeAs(ids)
            .containsOnly(route.getValue());
      }
      for (Node node : ledger) {
        assertThat(health(node).json().bool("ready")).isFalse();
        assertThat(health(node).json().text("detail")).contains(REFUSAL, "backup");
      }

      parties.reinstall(ledger, "first", "second");
      assertThat(Payroll.field(payroll.pay(paid), "status")).containsOnly("already_spent");
      assertThat(Payroll.field(payroll.pay(unpaid), "status")).containsOnly("executed");
      assertThat(parties.paidIds()).doesNotHaveDuplicates().hasSize(ids.size() + 1);
      parties
          .shell()
          .run("board", "audit", "--node", "board-3", "--state", "audit", "--dir", "union")
          .expect(0);

      for (Node node : parties.trust().nodes(Role.BOARD)) {
        parties.stop(node);
      }
      for (Node node : ledger) {
        parties.stop(node);
      }
      for (Node node : ledger) {
        parties.start(node);
      }
      Web.until(
          "the ledger says that it waits for the board",
          () ->
              ledger.stream()
                  .map(SecondFoundingTest::health)
                  .anyMatch(reply -> reply.status() == 503 && reply.body().contains("board")));
      for (Node node : parties.trust().nodes(Role.BOARD)) {
        parties.start(node);
      }
      for (Node node : ledger) {
        parties.awaitReady(node);
      }
      assertThat(Payroll.field(payroll.pay(paid), "status")).containsOnly("already_spent");
    }
  }

  private static Web.Reply health(Node node) {
    return Web.get(node.url(), "/health", "");
  }
}
