package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.flow.Pace;

class FileRoomTest {
  private long now;
  private Duration distance = Duration.ZERO;
  private Duration claim = Duration.ZERO;
  private final FileRoom room = new FileRoom(() -> now, () -> this.distance);

  private void roundsOfCashOuts(int rounds, int waitMillis) {
    for (int i = 0; i < rounds; i++) {
      now += Pace.BEAT.toNanos();
      room.noteCashOut();
      room.noteWait(Duration.ofMillis(waitMillis).toNanos(), claim.toNanos());
    }
  }

  @Test
  void bulkGivesWayWhileCashOutsAreLateButNeverStops() {
    int alone = room.rows();
    roundsOfCashOuts(500, 4);
    assertThat(room.rows()).isEqualTo(alone);

    roundsOfCashOuts(100, 40);
    assertThat(room.rows()).isBetween(Admission.ROUND, alone / 10);

    roundsOfCashOuts(500, 5);
    assertThat(room.rows()).isEqualTo(alone);
  }

  @Test
  void afterATakeoverAFileComesBackOverSecondsHoweverQuickItsRepeatsAre() {
    int alone = room.rows();
    room.noteTakeover();
    roundsOfCashOuts(280, 4);
    room.noteLeft(alone);
    assertThat(room.newRows()).isOne();

    roundsOfCashOuts(300, 4);
    assertThat(room.newRows()).isBetween(2 * Admission.ROUND, 4 * Admission.ROUND);

    roundsOfCashOuts(500, 4);
    assertThat(room.newRows()).isEqualTo(alone);
  }

  @Test
  void pausesThatTheFileDidNotCauseTakeNoneOfItsRoom() {
    distance = Duration.ofMillis(30);
    int alone = room.rows();
    roundsOfCashOuts(500, 130);
    room.noteLeft(alone);

    for (int second = 0; second < 20; second++) {
      roundsOfCashOuts(40, 130);
      // A machine stands still for 800 ms, and the rounds that it held then come close together.
      now += Duration.ofMillis(800).toNanos();
      for (int waitMillis = 930; waitMillis > 130; waitMillis -= 25) {
        roundsOfCashOuts(1, waitMillis);
      }
      assertThat(room.newRows()).isEqualTo(alone);
    }
  }

  @Test
  void collectionsOfGarbageTakeNoneOfItsRoom() {
    int alone = room.rows();
    roundsOfCashOuts(500, 8);

    // A node stops for 40 ms four times a second, and the rounds that it held then come together.
    for (int pause = 0; pause < 80; pause++) {
      roundsOfCashOuts(17, 8);
      roundsOfCashOuts(17, 24);
      now += Duration.ofMillis(40).toNanos();
      for (int waitMillis = 48; waitMillis > 8; waitMillis -= 5) {
        roundsOfCashOuts(1, waitMillis);
      }
    }

    assertThat(room.rows()).isEqualTo(alone);
  }

  @Test
  void bulkNeverGetsUsedToLongWaits() {
    roundsOfCashOuts(6000, 300);
    assertThat(room.rows()).isEqualTo(2 * Admission.ROUND);
  }

  @Test
  void longWaitsAlsoTakeTheRoomForDistance() {
    distance = Duration.ofMillis(30);
    claim = distance;
    int alone = room.rows();
    roundsOfCashOuts(1000, 150);
    assertThat(room.rows()).isEqualTo(alone);

    roundsOfCashOuts(200, 200);
    assertThat(room.rows()).isEqualTo(2 * Admission.ROUND);

    roundsOfCashOuts(1000, 70);
    assertThat(room.rows()).isEqualTo(alone);
  }

  @Test
  void aLedgerAndAWitnessInOtherSitesMakeLongerWaitsUsual() {
    distance = Duration.ofMillis(30);
    claim = distance.multipliedBy(3);
    int alone = room.rows();
    roundsOfCashOuts(1000, 210);
    assertThat(room.rows()).isEqualTo(alone);

    roundsOfCashOuts(600, 260);
    assertThat(room.rows()).isEqualTo(2 * Admission.ROUND);

    roundsOfCashOuts(1000, 130);
    assertThat(room.rows()).isEqualTo(alone);
  }
}
