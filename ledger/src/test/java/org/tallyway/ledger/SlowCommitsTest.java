package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.spend.SlotState;

class SlowCommitsTest extends WitnessedShard {
  SlowCommitsTest() {
    super(true);
  }

  @Test
  void aClaimThatTakesSixSecondsToCommitIsGranted() {
    assertThat(claimWithACommitOf(Duration.ofSeconds(6))).isEqualTo(GRANTED);
  }

  /** Expected to fail: a grant's life counts from when its claim left the gateway. */
  @Test
  void soIsOneThatTakesSeven() {
    Optional<SlotState> state = claimWithACommitOf(Duration.ofSeconds(7));

    assertThatThrownBy(() -> assertThat(state).isEqualTo(GRANTED))
        .isInstanceOf(AssertionError.class);
  }

  private Optional<SlotState> claimWithACommitOf(Duration time) {
    group.stall();
    outside.schedule(time, group::flow);
    return claim(1);
  }
}
