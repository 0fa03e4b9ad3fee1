package org.tallyway.runtime.http;

/** One caller's steady rate of requests. */
public final class Allowance {
  private static final long BURST_NANOS = 2_000_000_000L;

  private final long nanosPerRequest;

  /** When the requests so far would have been done, had they come at the steady rate. */
  private long paidUntil;

  public Allowance(long requestsPerSecond, long now) {
    paidUntil = now;
    nanosPerRequest = 1_000_000_000L / requestsPerSecond;
  }

  public synchronized boolean tryRequest(long now) {
    long debt = Math.max(0, paidUntil - now);
    if (debt >= BURST_NANOS) {
      return false;
    }
    paidUntil = now + debt + nanosPerRequest;
    return true;
  }
}
