package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** With room to spare, a lane meets the limits that {@link StallsTest} sets for a loaded one. */
class LightLoadTest {
  private static final double PER_SECOND = 800;
  private static final double SHARE = 0.1;

  @Test
  void aFrozenLeaderCostsOneElectionAndAShortStall() {
    Report report = Runs.of(Trial.of(PER_SECOND, Upset.FROZEN_LEADER, Duration.ofSeconds(3)));

    assertThat(report.changesOfLeader()).isOne();
    assertThat(report.longestStall())
        .isBetween(Duration.ofMillis(200), StallsTest.limit(Upset.FROZEN_LEADER, SHARE));
    assertThat(report.worstOvertaking()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aLaneCatchesUpAfterAnOutage() {
    Duration end = Duration.ofSeconds(9);
    Report report = Runs.of(Trial.of(PER_SECOND, Upset.OUTAGE, end));

    assertThat(CatchingUpTest.isCatchingUp(report, end)).isTrue();
    assertThat(report.longestStall()).isLessThan(StallsTest.limit(Upset.OUTAGE, SHARE));
    assertThat(report.worstOvertaking()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aSeedGivesTheSameRunWithAPlainEngineBesideAFile() {
    Trial trial =
        Trial.of(PER_SECOND, Upset.SITE_CUT, Duration.ofSeconds(2))
            .besideFile(PER_SECOND)
            .withPlainEngine();

    LoadRun.Ended first = LoadRun.run(Runs.SEED, trial, _ -> {});
    LoadRun.Ended second = LoadRun.run(Runs.SEED, trial, _ -> {});

    assertThat(first.result().breaches()).isEmpty();
    assertThat(first.report().orElseThrow().paidPerSecond(false)).isPositive();
    assertThat(second.result()).isEqualTo(first.result());
  }
}
