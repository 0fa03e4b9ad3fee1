package org.tallyway.runtime.store;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Syncs a growing file a piece at a time, before anybody asks. Left to pile up, its megabytes would
 * reach the disk at once, and every payment's sync would wait behind them. Used by the writer.
 */
final class EarlySyncs {
  /** A disk takes this in well under a millisecond. */
  static final int PIECE_BYTES = 256 << 10;

  /** The writer spends at most one part in this many on it, so a fast writer is not held back. */
  private static final int TIME_SHARE = 20;

  private static final long MOST_SAVED_NANOS = Duration.ofMillis(20).toNanos();

  private final Runnable sync;
  private final LongSupplier nanoTime;
  private long unsyncedBytes;
  private long savedNanos;
  private long savedUntil;

  EarlySyncs(Runnable sync, LongSupplier nanoTime) {
    this.sync = sync;
    this.nanoTime = nanoTime;
    savedUntil = nanoTime.getAsLong();
  }

  void wrote(int bytes) {
    unsyncedBytes += bytes;
    if (unsyncedBytes < PIECE_BYTES) {
      return;
    }
    long now = nanoTime.getAsLong();
    savedNanos = Math.min(MOST_SAVED_NANOS, savedNanos + (now - savedUntil) / TIME_SHARE);
    savedUntil = now;
    if (savedNanos > 0) {
      sync.run();
      unsyncedBytes = 0;
      savedNanos -= nanoTime.getAsLong() - now;
    }
  }
}
