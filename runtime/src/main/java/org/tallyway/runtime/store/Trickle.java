package org.tallyway.runtime.store;

import java.time.Duration;

/**
 * Says when a growing file should be synced unasked. A disk serves one flush at a time, so
 * megabytes synced at once hold up every payment's own sync for milliseconds. Small pieces pass
 * between them.
 */
final class Trickle {
  static final int PIECE_BYTES = 128 << 10;

  /** Under heavy load the pieces grow instead, so that the writer does not live in syncs. */
  private static final long NANOS_PER_PIECE = Duration.ofMillis(25).toNanos();

  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  private long unsyncedBytes;
  private long spentUntil = System.nanoTime() - BURST_NANOS;

  synchronized boolean isDueAfter(int writtenBytes) {
    unsyncedBytes += writtenBytes;
    long owedNanos = Math.max(spentUntil - System.nanoTime(), -BURST_NANOS);
    if (unsyncedBytes < PIECE_BYTES || owedNanos > 0) {
      return false;
    }
    spentUntil = System.nanoTime() + owedNanos + NANOS_PER_PIECE;
    return true;
  }

  synchronized void syncing() {
    unsyncedBytes = 0;
  }
}
