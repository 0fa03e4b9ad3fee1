package org.tallyway.client.engine;

import java.time.Duration;

/**
 * For how long a gateway that has lagged is the last choice. Each trial of it delays some payouts,
 * so a log node's loops share one, and the time doubles while it goes on lagging.
 */
public final class Shunning {
  private static final long FIRST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_NANOS = 8 * FIRST_NANOS;

  private volatile long until;
  private long lengthNanos;

  public Shunning(long now) {
    until = now;
  }

  synchronized void begin(long now) {
    if (!lasts(now)) {
      lengthNanos =
          now - until < lengthNanos ? Math.min(2 * lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
      until = now + lengthNanos;
    }
  }

  boolean lasts(long now) {
    return now - until < 0;
  }
}
