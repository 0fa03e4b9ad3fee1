package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;

/** An entry is given up with its hash, so its signed batch can never be made again. */
class LostHashTest {
  private static final List<Decision> ROWS =
      List.of(Rig.decision("lost", 1, 100), Rig.decision("beside", 2, 100));

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));

  @Test
  void itsNeighbourIsPaid() {
    rig.gateway.bankDown = true;
    engine.send(ROWS);
    giveUpTheFirst();

    rig.gateway.bankDown = false;

    assertOnlyTheLostOneIsLeft();
  }

  @Test
  void inAnApprovedBatchItIsListedAndItsNeighbourIsPaid() {
    engine.setLimits(LimitsTest.limits("EUR", -1, 250));
    engine.send(new Origin("engine", "week"), ROWS);
    giveUpTheFirst();

    engine.approve("week", 2);

    assertOnlyTheLostOneIsLeft();
  }

  @Test
  void ifItWasPaidItsCancellationSaysSo() {
    engine.send(ROWS);
    giveUpTheFirst();

    assertThat(new Caller(rig).cancel(rig.node(0), "lost"))
        .isInstanceOf(PaymentResult.AlreadySpent.class);
  }

  private void assertOnlyTheLostOneIsLeft() {
    rig.run(3.0 * RigNode.MAX_PAYOUT_AGE.toSeconds());
    assertThat(rig.gateway.paidSlots).hasSize(1);
    assertThat(engine.needingPerson())
        .map(Payout::slot)
        .containsExactly(engine.lookUp("lost").slot());
  }

  private void giveUpTheFirst() {
    rig.run(2);
    rig.decide(Rig.decision("later", 3, 100));
    rig.run(2);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    for (RigNode node : rig.nodes) {
      node.files.open("entries-0000000000000000.seg").damage(40);
      node.files.open("tiles-0000000000000000.seg").damage(40);
    }
    rig.watch.lacksEntries = true;
    rig.node(0).lead();
    rig.run(3);
    rig.node(0).core.lane().archive().orElseThrow().giveUpEntriesBefore(Long.MAX_VALUE);
    for (int saves = 0; saves < 3; saves++) {
      rig.node(0).persist();
      rig.run(2);
    }
  }
}
