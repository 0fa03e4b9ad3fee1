package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerGridTest {
  private static final long MS = 1_000_000;

  @Test
  void timersThatStartAtAnyTimeEndOnOneGridNearTheirPeriod() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      long now = random.nextLong() / 2;
      long period = 25 * MS * random.nextInt(1, 80);
      long pause = EventLoop.pauseOnGrid(now, period);

      assertThat((now + pause) % (25 * MS)).isZero();
      assertThat(pause).isBetween(period - 13 * MS, period + 13 * MS);
    }
  }

  @Test
  void aPeriodThatDoesNotFitTheGridIsKept() {
    assertThat(EventLoop.pauseOnGrid(7, 10 * MS)).isEqualTo(10 * MS);
  }
}
