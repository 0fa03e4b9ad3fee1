package org.tallyway.board.lead;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.tallyway.board.block.Block;

/** Keeps the leader within the write limit, and measures board time on its monotonic clock. */
final class Pacer {
  private static final long MILLI = 1_000_000;

  /** When this node saw each of the last 20 blocks committed, under whichever leader. */
  private final Deque<Long> commitsAtNanos = new ArrayDeque<>();

  private long lastBlockAtNanos;
  private long countedUntilNanos;

  /**
   * All earlier blocks were made before now, so board time that counts from now never runs ahead.
   */
  void tookOver(long nowNanos) {
    lastBlockAtNanos = nowNanos;
    countedUntilNanos = nowNanos;
  }

  void committed(long nowNanos) {
    commitsAtNanos.add(nowNanos);
    if (commitsAtNanos.size() > Block.MAX_PER_SECOND) {
      commitsAtNanos.remove();
    }
  }

  /**
   * The time left until {@code gapMs} has passed and the limit allows a block. Zero or less: now.
   */
  Duration untilNext(int gapMs, long nowNanos) {
    long waitNanos = lastBlockAtNanos + gapMs * MILLI - nowNanos;
    if (commitsAtNanos.size() == Block.MAX_PER_SECOND) {
      // Even gaps between proposals are not enough: one slow commit would crowd the next second.
      waitNanos = Math.max(waitNanos, commitsAtNanos.element() + 1000 * MILLI - nowNanos);
    }
    return Duration.ofNanos(waitNanos);
  }

  /** The board time that a block made now adds. */
  long gapMs(long nowNanos) {
    return Math.min(Block.MAX_GAP_MS, (nowNanos - countedUntilNanos) / MILLI);
  }

  void proposed(long nowNanos) {
    lastBlockAtNanos = nowNanos;
    // The fraction of a millisecond is carried over; time beyond the longest gap is lost.
    countedUntilNanos = nowNanos - (nowNanos - countedUntilNanos) % MILLI;
  }
}
