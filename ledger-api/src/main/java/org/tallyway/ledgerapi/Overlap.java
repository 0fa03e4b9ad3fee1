package org.tallyway.ledgerapi;

import java.time.Duration;

/**
 * How many marks may be on their way to one witness or board node. It goes by the quickest round
 * trip, which distance lengthens and a busy disk or processor does not. So a near node gets one at
 * a time, and each serves all that gathered meanwhile. See journal/marks-that-overlap.md.
 */
public final class Overlap {
  /** A shard asks for marks at least this far apart on average, however many rounds it commits. */
  public static final Duration GAP = Duration.ofMillis(5);

  private static final int MOST = 16;

  private long quickestNanos = Long.MAX_VALUE;

  public void noteRoundTrip(long nanos) {
    quickestNanos = Math.min(quickestNanos, nanos);
  }

  public int room() {
    long gaps = quickestNanos / GAP.toNanos();
    return quickestNanos == Long.MAX_VALUE || gaps < 2 ? 1 : (int) Math.min(MOST, gaps + 2);
  }
}
