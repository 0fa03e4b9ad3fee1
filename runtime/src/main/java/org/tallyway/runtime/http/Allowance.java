package org.tallyway.runtime.http;

/** What one caller may use: a number of connections, and a steady rate of public requests. */
final class Allowance {
  private static final int MAX_CONNECTIONS = 4096;
  private static final long BURST_NANOS = 2_000_000_000L;

  private final Pace pace;
  private int connections;

  private static final class Pace {
    private final long nanosPerRequest;

    /** When the requests so far would have been done, had they come at the steady rate. */
    private long paidUntil = System.nanoTime();

    Pace(long requestsPerSecond) {
      nanosPerRequest = 1_000_000_000L / requestsPerSecond;
    }

    synchronized boolean tryRequest(long now) {
      long debt = Math.max(0, paidUntil - now);
      if (debt >= BURST_NANOS) {
        return false;
      }
      paidUntil = now + debt + nanosPerRequest;
      return true;
    }
  }

  Allowance(long requestsPerSecond) {
    this(new Pace(requestsPerSecond));
  }

  private Allowance(Pace pace) {
    this.pace = pace;
  }

  /** An allowance that draws on this one's rate. */
  Allowance withOwnConnections() {
    return new Allowance(pace);
  }

  boolean tryRequest(long now) {
    return pace.tryRequest(now);
  }

  /** Counts a connection, and says whether that is still within the limit. */
  synchronized boolean opened() {
    return ++connections <= MAX_CONNECTIONS;
  }

  synchronized void closed() {
    connections--;
  }
}
