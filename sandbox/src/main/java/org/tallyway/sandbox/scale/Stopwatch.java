package org.tallyway.sandbox.scale;

import java.time.Duration;

/** The time since it was made. */
final class Stopwatch {
  private final long startNanos = System.nanoTime();

  Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  long millis() {
    return elapsed().toMillis();
  }

  boolean isPast(Duration time) {
    return elapsed().compareTo(time) >= 0;
  }

  long perSecond(long count) {
    return Math.round(count * 1e9 / (double) elapsed().toNanos());
  }
}
