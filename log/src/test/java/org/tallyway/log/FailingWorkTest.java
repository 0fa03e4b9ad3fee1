package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.log.link.Rounds;
import org.tallyway.protocol.decision.Kind;

/** A bug that one payout meets must neither halt each leader in turn nor end work in silence. */
class FailingWorkTest {
  @Test
  void aReadThatThrowsIsUnansweredAndTheLaneGoesOn() {
    var log = new RefRig(1, 1);
    RigNode leader = log.rig.node(0);

    var read =
        leader
            .core
            .lane()
            .readBook(
                _ -> true,
                (_, _) -> {
                  throw new IllegalStateException("a bug");
                },
                leader.loop);

    assertThat(log.rig.clock.await(read)).isEmpty();
    assertThat(log.pay("wage", Kind.PAY, 100, null)).isEqualTo("paid");
  }

  @Test
  void aRoundThatThrowsAsItBeginsIsFruitless() {
    assertThat(
            Rounds.begun(
                "fruitless",
                () -> {
                  throw new IllegalStateException("a bug");
                }))
        .isCompletedWithValue("fruitless");
  }
}
