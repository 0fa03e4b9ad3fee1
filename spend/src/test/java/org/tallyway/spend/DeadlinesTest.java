package org.tallyway.spend;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Halt;

class DeadlinesTest {
  private static final long NOON = Duration.ofDays(20_000).plusHours(12).toMillis();
  private static final long ATTEMPT = new AttemptNumber(-1).bornAt(NOON).bits();

  private final KeyRule keys = new KeyRule(Deadlines.STANDARD, Duration.ofDays(1));

  @Test
  void deadlinesWhoseSumsDoNotHoldStopTheProcess() {
    assertThatThrownBy(
            () ->
                new Deadlines(
                    ofSeconds(5),
                    ofSeconds(5),
                    ofSeconds(10),
                    ofMinutes(30),
                    ofHours(1),
                    ofHours(2)))
        .isInstanceOf(Halt.Halted.class)
        .hasMessageContaining("a person could free");
    assertThatThrownBy(
            () ->
                new Deadlines(
                    ofSeconds(4),
                    ofSeconds(5),
                    ofSeconds(10),
                    ofMinutes(30),
                    ofHours(1),
                    ofMinutes(100)))
        .isInstanceOf(Halt.Halted.class)
        .hasMessageContaining("forgotten its key");
  }

  @Test
  void aRulingWaitsForATenthOfTheKeysLifeAndTheSkewAndTheTransit() {
    assertThat(keys.untilLastArrival(ATTEMPT, NOON)).isEqualTo(ofMinutes(144 + 30 + 60 + 1));
    assertThat(keys.untilLastArrival(ATTEMPT, NOON + ofMinutes(235).toMillis())).isZero();
  }

  @Test
  void aClockThatIsFarBehindRulesOnNothingAndAnAgeThatHasWrappedRoundWaitsForNothing() {
    assertThat(keys.untilLastArrival(ATTEMPT, NOON - Duration.ofDays(30).toMillis())).isPositive();
    assertThat(keys.untilLastArrival(ATTEMPT, NOON + Duration.ofDays(800).toMillis())).isZero();
  }

  /** The ledger holds such numbers across upgrades. */
  @Test
  void theBitsOfABirthNeverChange() {
    assertThat(new AttemptNumber(-1).bornAt(ofMinutes(1).toMillis()).bits())
        .isEqualTo(0xffff_0000_0fff_fffeL);
  }
}
