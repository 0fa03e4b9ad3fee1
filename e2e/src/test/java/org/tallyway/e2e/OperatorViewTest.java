package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;

/** What the operator is told about payments that are not going well. */
@SharedCluster
class OperatorViewTest {
  private final Cluster cluster;

  OperatorViewTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void onlyASlotThatWasIssuedIsCalledSpendable() {
    long slot = decide("view-1").number("slot");
    assertThat(state(slot).json().bool("spendable")).isTrue();
    long lastOfWindow = Windows.firstSlot(Windows.windowOf(slot) + 1) - 1;
    assertThat(state(lastOfWindow).status()).isEqualTo(404);
    assertThat(state(slot + Windows.firstSlot(1000)).status()).isEqualTo(404);
  }

  @Test
  void statusNamesABankThatIsDown() throws Exception {
    String receipts = "{\"receipts\": [\"" + decide("view-2").text("receipt") + "\"]}";
    cluster.setBank("down");
    try {
      pay(receipts);
      Web.until("the gateway finds the bank down", () -> gatewayHealth().has("concerns"));
      Shell.Output status = cluster.run("status");
      assertThat(status.code()).isEqualTo(1);
      assertThat(status.out()).contains("bank-3 is not taking transfers");
    } finally {
      cluster.setBank("up");
    }
    Web.until("the gateway finds the bank up", () -> !gatewayHealth().has("concerns"));
  }

  @Test
  void oneBoardNodeAloneIsNotBelieved() throws Exception {
    String listed = JsonFiles.text(cluster.trust());
    // A gateway knows none of the board's routes.
    for (Node node : cluster.trust().nodes(Role.BOARD).subList(1, Genesis.PARTIES)) {
      listed = listed.replace(node.url() + "\"", cluster.url(Role.GATEWAY) + "\"");
    }
    Files.writeString(cluster.file("one-node.json"), listed);

    assertThat(cluster.run("status", "--trust", "one-node.json").expect(1).out())
        .contains("no certified status");
    cluster.run("amend", "fetch", "--trust", "one-node.json").expect(3);
  }

  private JsonValue gatewayHealth() {
    return Web.get(cluster.url(Role.GATEWAY), "/health", "").json();
  }

  private void pay(String receipts) {
    Web.post(cluster.url(Role.GATEWAY), "/v1/payments", cluster.token(Token.GATEWAY), receipts);
  }

  private JsonValue decide(String id) {
    var decision = new Decision(id, "w", Kind.PAY, 100, "EUR", "bank-3", "VIEW1", null, null, null);
    String body =
        new String(
            Json.list("decisions", List.of(decision), DecisionJson::write), StandardCharsets.UTF_8);
    return Web.post(cluster.url(Role.LOG), "/v1/decisions", cluster.token(Token.LOG), body)
        .json()
        .get("results")
        .list()
        .getFirst();
  }

  private Web.Reply state(long slot) {
    return Web.get(
        cluster.url(Role.GATEWAY), "/v1/payments/0/" + slot, cluster.token(Token.GATEWAY));
  }
}
