package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.Kind;

/** An id that was paid, or refused for good, says so when it comes again. */
class IdsThatComeAgainTest {
  private final RefRig log = new RefRig(1, 2);

  @Test
  void everyRepeatOfARefusalForItsRefHasItsReasonAndACancelledIdHasNone() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.rig.run(3);
    assertThat(log.pay("free", Kind.RELEASE, 60, "hold")).isEqualTo("paid");
    for (int i = 0; i < 6; i++) {
      assertThat(log.pay("again-" + i, Kind.RELEASE, 60, "hold")).isEqualTo("over_ref");
    }
    new Caller(log.rig).cancel(log.rig.node(1), "cancelled");
    log.rig.replaceLeader(0);
    log.rig.startLanes(3);
    log.rig.board.addLanes(3);
    log.rig.run(10);

    for (int i = 0; i < 6; i++) {
      assertThat(log.pay("again-" + i, Kind.RELEASE, 60, "hold")).isEqualTo("over_ref");
    }
    assertThat(log.pay("cancelled", Kind.RELEASE, 60, "hold")).isEqualTo("invalid");
  }

  /** Expected to fail: only the commands ask for an id's other spellings. */
  @Test
  void anEnginesIdInOtherCapitalsIsNotPaidAgain() {
    log.pay("wk01-17", Kind.PAY, 100, null);
    log.pay("WK01-17", Kind.PAY, 100, null);

    assertThatThrownBy(() -> assertThat(log.executed).hasSize(1))
        .isInstanceOf(AssertionError.class);
  }
}
