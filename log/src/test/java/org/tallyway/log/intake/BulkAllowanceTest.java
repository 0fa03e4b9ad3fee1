package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tallyway.log.link.BulkAllowance;
import org.tallyway.runtime.flow.Pace;

class BulkAllowanceTest {
  private long now;
  private Duration distance = Duration.ZERO;
  private final BulkAllowance allowance = new BulkAllowance(() -> now, () -> this.distance);

  private void roundsOfCashOuts(int rounds, int waitMillis) {
    for (int i = 0; i < rounds; i++) {
      now += Pace.BEAT.toNanos();
      allowance.noteInstant();
      allowance.noteWait(Duration.ofMillis(waitMillis).toNanos());
    }
  }

  @Test
  void bulkGivesWayWhileCashOutsAreLateButNeverStops() {
    int alone = allowance.room();
    roundsOfCashOuts(500, 4);
    assertThat(allowance.room()).isEqualTo(alone);

    roundsOfCashOuts(100, 40);
    assertThat(allowance.room()).isBetween(Intake.PIECE, alone / 10);

    roundsOfCashOuts(500, 5);
    assertThat(allowance.room()).isEqualTo(alone);
  }

  @Test
  void bulkNeverGetsUsedToLongWaits() {
    roundsOfCashOuts(6000, 300);
    assertThat(allowance.room()).isEqualTo(2 * Intake.PIECE);
  }

  @Test
  void longWaitsAlsoTakeTheRoomForDistance() {
    distance = Duration.ofMillis(30);
    int alone = allowance.room();
    roundsOfCashOuts(1000, 150);
    assertThat(allowance.room()).isEqualTo(alone);

    roundsOfCashOuts(200, 200);
    assertThat(allowance.room()).isEqualTo(2 * Intake.PIECE);

    roundsOfCashOuts(1000, 70);
    assertThat(allowance.room()).isEqualTo(alone);
  }
}
