package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;

/** A payout whose entry nobody has holds up no other. */
class LostPayoutTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));

  LostPayoutTest() {
    rig.gateway.bankDown = true;
    engine.send(List.of(Rig.decision("lost", 1, 100), Rig.decision("beside", 2, 100)));
    rig.run(3);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.files.open("entries-0000000000000000.seg").damage(40));
    rig.watch.lacksEntries = true;
    rig.node(0).lead();
    rig.run(3);
  }

  @Test
  void aLaterPayoutGoesWhileItIsStillSought() {
    engine.send(List.of(Rig.decision("later", 3, 100)));
    rig.replaceLeader(0);
    rig.gateway.bankDown = false;
    rig.run(8);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void onceItIsGivenUpItsNeighbourIsPaidAndItIsListedAndTheFeedGoesOn() {
    RigWriteOff.of(rig);
    rig.gateway.bankDown = false;
    rig.run(3.0 * RigNode.MAX_PAYOUT_AGE.toSeconds());
    assertThat(rig.gateway.paidSlots).hasSize(1);

    engine.send(List.of(Rig.decision("later", 3, 100)));
    rig.run(2);

    assertThat(engine.needingPerson())
        .map(Payout::slot)
        .containsExactly(engine.lookUp("lost").slot());
    assertThat(engine.events()).map(PayoutEvent::id).containsSubsequence("beside", "", "later");
    assertThat(rig.decide(Rig.decision("beside", 2, 100)))
        .isInstanceOf(DecisionResult.Issued.class);
    assertThat(rig.decide(Rig.decision("lost", 1, 100)))
        .isInstanceOfSatisfying(
            DecisionResult.Refused.class,
            last -> assertThat(last.reason()).isEqualTo(DecisionResult.Refusal.ID_CONFLICT));
    Response cancelled =
        new RigHttp(rig)
            .call(
                rig.node(0),
                "POST",
                "/v1/cancellations",
                RigHttp.OPERATOR,
                "{'ids': ['lost', 'beside']}");
    assertThat(Json.parse(cancelled.body()).list("results", result -> result.text("status")))
        .doesNotContain("cancelled")
        .endsWith("already_spent");
  }
}
