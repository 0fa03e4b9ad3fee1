package org.tallyway.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A caller's time limit, which may be as long as a {@link Duration} can be. */
public final class Patience {
  /** About 73 years, so that differences between deadlines and the clock never overflow. */
  private static final long MAX_NANOS = Long.MAX_VALUE / 4;

  private Patience() {}

  /** When it runs out, on the clock that reads {@code nowNanos}. */
  public static long deadline(long nowNanos, Duration patience) {
    return nowNanos + Math.clamp(TimeUnit.NANOSECONDS.convert(patience), 0, MAX_NANOS);
  }
}
