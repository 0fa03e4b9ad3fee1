package org.tallyway.log.callers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Calendar;

class FreezeCalendarTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Freeze FREEZE = new Freeze("f", "", "a check", "desk", HOUR_MS, 0);

  private long nowMs = 2 * HOUR_MS;
  private Freezes freezes = Freezes.of(FREEZE);
  private final Calendar calendar = started();

  @Test
  void aLiftingThatAFastClockDatedCountsAsLongAsTheFreezeStood() {
    assertThat(calendar.frozenMs("east", 0)).isEqualTo(HOUR_MS);

    liftAt(4 * HOUR_MS);

    for (nowMs = 3 * HOUR_MS; nowMs < 6 * HOUR_MS; nowMs += HOUR_MS) {
      assertThat(calendar.frozenMs("east", 0)).isEqualTo(HOUR_MS);
    }
  }

  @Test
  void aNodeThatNeverSawItStandLetsItsPayoutsAge() {
    liftAt(4 * HOUR_MS);

    assertThat(started().frozenMs("east", 0)).isZero();
  }

  @Test
  void aLiftingByAClockThatIsNearlyRightCountsInFull() {
    liftAt(nowMs + 500);

    assertThat(started().frozenMs("east", 0)).isEqualTo(HOUR_MS);
  }

  /** Expected to fail: only the process that saw the date lie ahead knows that it is false. */
  @Test
  void aNodeThatStartsAfterTheFalseDateCountsNoMoreThanTheFreezeStood() {
    liftAt(4 * HOUR_MS);
    nowMs = 5 * HOUR_MS;

    assertThatThrownBy(() -> assertThat(started().frozenMs("east", 0)).isLessThanOrEqualTo(HOUR_MS))
        .isInstanceOf(AssertionError.class);
  }

  private void liftAt(long utcMs) {
    freezes = freezes.with(freezes.newsOf(FREEZE.liftedAt(utcMs)));
  }

  private Calendar started() {
    return new FreezeCalendar(() -> Instant.ofEpochMilli(nowMs), () -> freezes);
  }
}
