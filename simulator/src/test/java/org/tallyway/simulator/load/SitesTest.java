package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The goals for stalls, across three sites, with a real day's share of cash-outs and of a file. */
class SitesTest {
  @ParameterizedTest
  @CsvSource({"FROZEN_LEADER, 1000", "SITE_CUT, 2000"})
  void aFaultAndTheLeadsReturnAfterItStallLittle(Upset upset, long goalMillis) {
    Report report = Runs.of(realDay(upset));

    assertThat(report.longestStall()).isLessThan(Duration.ofMillis(goalMillis));
    assertThat(report.changesOfLeader()).isEqualTo(2);
  }

  static Trial realDay(Upset upset) {
    return Trial.of(1200, upset, Duration.ofSeconds(20))
        .besideFile(4000)
        .acrossSites()
        .withAWatchInEachSite();
  }
}
