package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;

class DemandsTest {
  private final Rig rig = new Rig(1, 1);
  private final PublicPart part =
      Receipt.publicPartOf(((Issued) rig.decide(Rig.decision("a"))).receipt());

  @Test
  void oneFollowerAnswersEveryKindUnprompted() {
    rig.run(2);
    rig.board.file(new Demand.Inclusion(part));
    rig.board.file(new Demand.NthEntry(0, part.leaf().tag(), 1, 0));
    rig.board.file(new Demand.NthEntry(0, part.leaf().tag(), 2, 0));
    rig.board.file(new Demand.Range(0, part.slot(), 1));
    rig.run(10);

    assertThat(rig.board.demands).isEmpty();
    assertThat(rig.board.answeredBy).containsOnly("log-0-1");
  }

  @Test
  void everyDemandThatNamesAnOldSealIsAnsweredAfterARestart() {
    for (int i = 0; i < 100; i++) {
      rig.decide(Rig.decision("later " + i));
      rig.run(1);
    }
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();

    for (long window = part.window(); window < 100; window += 5) {
      rig.board.file(Demand.NthEntry.atSeal(0, part.leaf().tag(), Decoder.MAX_NUMBER, window));
    }
    rig.run(10);

    assertThat(rig.board.demands).isEmpty();
  }

  @Test
  void inAFloodTheLeaderLeavesTheFollowersAMinuteAndThenAnswers() {
    rig.node(1).reachesBoard = false;
    rig.node(2).reachesBoard = false;
    rig.run(2);
    for (int ordinal = 1; ordinal <= 1000; ordinal++) {
      rig.board.file(new Demand.NthEntry(0, part.leaf().tag(), ordinal, 0));
    }
    rig.run(50);
    assertThat(rig.board.answeredBy).isEmpty();

    rig.run(20);
    assertThat(rig.board.demands).isEmpty();
  }

  @Test
  void theLeaderAnswersWhenNoFollowerCan() {
    rig.node(1).reachesBoard = false;
    rig.node(2).reachesBoard = false;
    rig.board.file(new Demand.Inclusion(part));
    rig.run(10);

    assertThat(rig.board.demands).isEmpty();
    assertThat(rig.board.answeredBy).containsOnly("log-0-0");
  }
}
