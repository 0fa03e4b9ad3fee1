package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;
import static org.tallyway.log.RefRig.successor;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Particulars;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.IdLanes;

/** Decisions that answer a failure which the log has yet to record. */
class EarlyFollowersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMakeUpIsDatedAfterTheReturnThatALookUpSaw(int lanes) {
    var refs = new RefRig(1, lanes);
    for (int n = 0; n < 6; n++) {
      refs.pay("wage" + n, Kind.PAY, 100, null);
      refs.rig.run(3);
      refs.giveBack("wage" + n, 30);

      assertThat(refs.pay("rest" + n, Kind.PAY, 30, "wage" + n)).isEqualTo("paid");
      refs.rig.run(3);
      assertThat(of(refs, "rest" + n).loggedAtMs())
          .isGreaterThanOrEqualTo(of(refs, "wage" + n).outcomeAtMs());
    }
  }

  @Test
  void aMakeUpIsNotLoggedWhileTheLaneCannotReadTheReturn() {
    var refs = new RefRig(1, 1);
    refs.pay("wage", Kind.PAY, 100, null);
    refs.rig.run(3);
    refs.rig.gateway.facts.unreadable = true;
    refs.giveBack("wage", 30);

    assertThat(refs.pay("rest", Kind.PAY, 30, "wage")).contains("AWAITING_REF", "come back");
    refs.rig.gateway.facts.unreadable = false;
    assertThat(refs.pay("rest", Kind.PAY, 30, "wage")).isEqualTo("paid");
  }

  @Test
  void aMakeUpWaitsForItsOwnLanesClock() {
    var refs = new RefRig(1, 2);
    for (RigNode node : refs.rig.nodes.subList(Rig.REPLICAS, 2 * Rig.REPLICAS)) {
      node.wallClockError = Duration.ofSeconds(20);
    }
    refs.withUsualAgeLimit();
    String wage = idIn(refs, 1, "wage");
    String rest = idIn(refs, 0, "rest");
    refs.pay(wage, Kind.PAY, 100, null);
    refs.giveBack(wage, 30);
    refs.rig.run(3);

    assertThat(refs.pay(rest, Kind.PAY, 30, wage)).contains("AWAITING_REF");
    refs.rig.run(20);
    assertThat(refs.pay(rest, Kind.PAY, 30, wage)).isEqualTo("paid");
    assertThat(of(refs, rest).loggedAtMs()).isGreaterThanOrEqualTo(of(refs, wage).outcomeAtMs());
  }

  @Test
  void aReissueAtAMirrorWaitsUntilItsPredecessorHasFailed() {
    RefRig refs = atMirror();
    Decision wage = decision("wage", Kind.PAY, 100, null);
    Decision again = successor("again", wage);

    assertThat(refs.pay(again)).contains("AWAITING_REF", "no decision has");
    assertThat(refs.pay(wage)).isEqualTo("paid");
    assertThat(refs.pay(again)).contains("AWAITING_REF", "was paid");
    refs.giveBack("wage");
    assertThat(refs.pay(again)).isEqualTo("paid");
    assertThat(refs.pay(successor("third", wage))).isEqualTo("already_replaced");
  }

  @Test
  void aReleaseAtAMirrorWaitsUntilTheOneBeforeItHasFailed() {
    RefRig refs = atMirror();
    refs.end(decision("hold", Kind.HOLD, 60, null), PaymentOutcome.RECORDED);
    assertThat(refs.pay("first", Kind.RELEASE, 60, "hold")).isEqualTo("paid");

    assertThat(refs.pay("second", Kind.RELEASE, 60, "hold")).contains("AWAITING_REF");
    assertThat(refs.pay("too-much", Kind.RELEASE, 61, "hold")).isEqualTo("over_ref");
    refs.giveBack("first");
    assertThat(refs.pay("second", Kind.RELEASE, 60, "hold")).isEqualTo("paid");
  }

  private static RefRig atMirror() {
    var refs = new RefRig(1, 2);
    refs.rig.nodes.forEach(node -> node.operator.updateMirrors(Set.of(Rig.BANK)));
    return refs;
  }

  private static String idIn(RefRig refs, int lane, String stem) {
    for (int n = 0; ; n++) {
      if (IdLanes.laneOf(refs.rig.board.genesis, Decision.hashOfId(stem + n), 2) == lane) {
        return stem + n;
      }
    }
  }

  private static Particulars of(RefRig refs, String id) {
    return refs.engine().lookUp(id).particulars();
  }
}
