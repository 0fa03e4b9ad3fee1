package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.simulator.load.StallsTest.HIGH_SHARE;
import static org.tallyway.simulator.load.StallsTest.stillFails;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * The loads and limits of {@link StallsTest} and {@link SitesTest}, with a successor whose code is
 * as cold as on real machines.
 */
class MeasuredPricesTest {
  /** Expected to fail: its practice leaves a successor three times too slow for its backlog. */
  @Test
  void aCashOutWaitsLittleForASuccessorAsColdAsARealOne() {
    Duration stall = atHighLoad(Upset.FROZEN_LEADER);

    stillFails(
        () -> assertThat(stall).isLessThan(StallsTest.limit(Upset.FROZEN_LEADER, HIGH_SHARE)));
  }

  /** Expected to fail: the cold successor must also bring the returning site up to date. */
  @Test
  void aCashOutWaitsLittleForACutSite() {
    Duration stall = atHighLoad(Upset.SITE_CUT);

    stillFails(() -> assertThat(stall).isLessThan(StallsTest.limit(Upset.SITE_CUT, HIGH_SHARE)));
  }

  /** Expected to fail: the file comes back before the successor is warm. */
  @Test
  void aFrozenLeaderStallsForUnderASecondAcrossSites() {
    Duration stall = besideAFile(Upset.FROZEN_LEADER);

    stillFails(() -> assertThat(stall).isLessThan(Duration.ofSeconds(1)));
  }

  @Test
  void aCutSiteStallsForUnderTwoSecondsAcrossSites() {
    assertThat(besideAFile(Upset.SITE_CUT)).isLessThan(Duration.ofSeconds(2));
  }

  private static Duration atHighLoad(Upset upset) {
    return Runs.of(StallsTest.highLoad(upset).atMeasuredPrices()).longestStall();
  }

  private static Duration besideAFile(Upset upset) {
    return Runs.of(SitesTest.realDay(upset).atMeasuredPrices()).longestStall();
  }
}
