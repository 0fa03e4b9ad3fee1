package org.tallyway.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Notices that a loop has stood still. A request that is read just afterwards may have lain in its
 * socket all that time, while its sender gave up and went on elsewhere. Any thread may ask.
 */
public final class Standstills {
  /** To read what the sockets hold. */
  public static final Duration CATCHING_UP = Duration.ofMillis(500);

  private final Loop loop;
  private final long longestNanos;
  private long ranAtNanos;

  /** The monotonic clock stands still too while the machine sleeps. */
  private long ranAtUtcMillis;

  private long caughtUpAt;

  /** It notices every standstill over {@code longest}, and none under three fifths of that. */
  public Standstills(Loop loop, Duration longest) {
    this.loop = loop;
    longestNanos = longest.toNanos();
    ranAtNanos = loop.nanoTime();
    ranAtUtcMillis = loop.utcMillis();
    caughtUpAt = ranAtNanos;
    loop.every(longest.multipliedBy(2).dividedBy(5), this::noteRunning);
  }

  /** Whether a request that was read at this time may have been sent before a standstill. */
  public synchronized boolean mayHaveDelayed(long readAtNanos) {
    noteRunning();
    return readAtNanos - caughtUpAt < 0;
  }

  private synchronized void noteRunning() {
    long nanos = loop.nanoTime();
    long utcMillis = loop.utcMillis();
    if (nanos - ranAtNanos > longestNanos
        || TimeUnit.MILLISECONDS.toNanos(utcMillis - ranAtUtcMillis) > longestNanos) {
      caughtUpAt = nanos + CATCHING_UP.toNanos();
    }
    ranAtNanos = nanos;
    ranAtUtcMillis = utcMillis;
  }
}
