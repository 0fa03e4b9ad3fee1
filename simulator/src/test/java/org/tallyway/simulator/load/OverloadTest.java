package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A lane that carries about 8,500 cash-outs a second is offered far more. */
class OverloadTest {
  @Test
  void theLibraryRefusesTheExcessAndTheRestWaitUnderFiveSeconds() {
    Report report = Runs.refusing(Runs.SEED, Trial.of(11_500, Upset.NONE, Duration.ofSeconds(18)));

    assertThat(report.longestStall()).isLessThan(Duration.ofSeconds(5));
    assertThat(report.paidPerSecond(true)).isGreaterThan(8000);
    assertThat(report.refused()).isPositive();
    assertThat(report.changesOfLeader()).isZero();
  }
}
