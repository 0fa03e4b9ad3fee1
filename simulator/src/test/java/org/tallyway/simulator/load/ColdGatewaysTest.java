package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work moves to another site, whose gateways can carry it only if their code is warm. */
class ColdGatewaysTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aCutSiteStallsNoCashOutForFiveSeconds(long seed) {
    Trial trial =
        Trial.of(2000, Upset.CROWDED_SITE_CUT, Duration.ofSeconds(10))
            .besideFile(1000)
            .acrossSites()
            .withAWatchInEachSite();

    assertThat(Runs.of(seed, trial).longestStall()).isLessThan(Duration.ofSeconds(5));
  }
}
