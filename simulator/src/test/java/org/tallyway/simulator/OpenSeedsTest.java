package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Seeds whose cause is not known. A change of timing that lets one pass has fixed nothing. */
class OpenSeedsTest {
  /** Expected to fail: a reissue is still in doubt when the run ends. */
  @Test
  void aReissueInDoubtEndsOnceTheFaultsHaveStopped() {
    assertBreached(Simulation.runWithRivals(920029, _ -> {}), "waiting for the payment of race");
  }

  /** Expected to fail: the feed gives one payout a second ending. */
  @Test
  void aPayoutKeepsItsEndingThroughASitesRollback() {
    assertBreached(Simulation.runRollingBackASite(920035, _ -> {}), "follows");
  }

  private static void assertBreached(Simulation.Result result, String breach) {
    assertThatThrownBy(() -> assertThat(result.breaches()).isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(breach);
  }
}
