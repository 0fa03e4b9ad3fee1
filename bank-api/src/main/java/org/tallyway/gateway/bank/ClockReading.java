package org.tallyway.gateway.bank;

import java.util.concurrent.TimeUnit;
import org.tallyway.runtime.Loop;

/**
 * A time by both of a machine's clocks. The monotonic one stands still while the machine sleeps,
 * and the calendar can be set back, so a deadline that guards money goes by whichever has run
 * further.
 */
public record ClockReading(long nanos, long utcMillis) {
  public static ClockReading on(Loop loop) {
    return new ClockReading(loop.nanoTime(), loop.utcMillis());
  }

  public long nanosSince(ClockReading earlier) {
    return Math.max(
        nanos - earlier.nanos, TimeUnit.MILLISECONDS.toNanos(utcMillis - earlier.utcMillis));
  }
}
