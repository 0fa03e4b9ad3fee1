package org.tallyway.board.assembly.vote;

import java.time.Duration;
import org.tallyway.board.block.Block;

/**
 * Says when a leader has been silent or slow for too long. It counts ticks, so a node never holds
 * its own pauses against the leader. A term that times out doubles the limits for a while, since
 * overload would otherwise unseat one leader after another. They double again only for failures in
 * a row, which one liar cannot bring about.
 */
public final class Watchdog {
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int LEAST_SILENT_TICKS = 10;
  private static final int LEAST_STALL_MS = 1200;
  private static final int MAX_DOUBLINGS = 3;
  private static final int TICKS_TO_FORGET = 200;

  /** Board time must keep up with this fraction of real time. */
  private static final int SLOWEST_ONE_IN = 2;

  /** Over a longer span, it may lose only this fraction. */
  private static final int LOSS_ONE_IN = 10;

  private static final int LEAST_DRIFT_MS = 4000;
  private static final int MAX_DRIFT_DOUBLINGS = 6;

  /** A term that adds this much board time has worked. */
  private static final int WORKING_TERM_MS = 2000;

  /** A block waits for four syncs at most, and four of these still fit the widest gap. */
  private static final int QUICK_SYNC_TICKS = 2;

  private static final int SLOWEST_SYNC_TICKS = 50;

  private final long silentTicks;
  private final long stallMs;
  private long behindMs;
  private long driftMs;
  private int driftDoublings;
  private long termGainedMs;
  private int termTicks;
  private int doublings;
  private int calmTicks;

  /** {@code electionTimeout} can lengthen the limits, for a board whose nodes are far apart. */
  public Watchdog(Duration electionTimeout) {
    silentTicks = Math.max(LEAST_SILENT_TICKS, electionTimeout.dividedBy(TICK));
    stallMs = Math.max(LEAST_STALL_MS, 2 * electionTimeout.toMillis());
  }

  /**
   * A node whose own disk is slow holds that much less time against the leader. If a quorum needs a
   * slow disk, the quick nodes are then too few to end the term, which no other leader would do
   * better in. Nobody's word about a disk is taken, so a liar gains nothing.
   *
   * @param syncTicks how long this node's own syncs take, or a leader's blocks
   */
  public void tick(int syncTicks) {
    long countedMs =
        TICK.toMillis()
            * QUICK_SYNC_TICKS
            / Math.clamp(syncTicks, QUICK_SYNC_TICKS, SLOWEST_SYNC_TICKS);
    termTicks = Math.min(termTicks + 1, TICKS_TO_FORGET);
    behindMs = Math.min(behindMs + countedMs, stallLimitMs() + Block.MAX_GAP_MS);
    driftMs =
        Math.min(
            driftMs + countedMs - countedMs / LOSS_ONE_IN, driftLimitMs() + 2 * Block.MAX_GAP_MS);
    if (++calmTicks == TICKS_TO_FORGET) {
      calmTicks = 0;
      doublings = Math.max(0, doublings - 1);
    }
  }

  /** Notes the board time that a decided block has added. */
  public void advanced(long gapMs) {
    behindMs = Math.max(0, behindMs - SLOWEST_ONE_IN * gapMs);
    driftMs = Math.max(0, driftMs - gapMs);
    termGainedMs += gapMs;
    if (termGainedMs >= WORKING_TERM_MS) {
      doublings = Math.min(doublings, 1);
    }
  }

  /** {@code timedOut} says that the last leader was slow or silent, and had not plainly gone. */
  public void termBegan(boolean timedOut) {
    if (timedOut && termTicks >= LEAST_SILENT_TICKS) {
      doublings = Math.min(doublings + 1, termGainedMs < WORKING_TERM_MS ? MAX_DOUBLINGS : 1);
      calmTicks = 0;
    } else if (!timedOut) {
      doublings = Math.min(doublings, 1);
    }
    // Distance or overload makes every leader lose time, and a new one would not help.
    if (termGainedMs >= WORKING_TERM_MS) {
      boolean drifted = driftMs > driftLimitMs() / 2;
      driftDoublings = drifted ? Math.min(driftDoublings + 1, MAX_DRIFT_DOUBLINGS) : 0;
    }
    driftMs = 0;
    termGainedMs = 0;
    termTicks = 0;
    behindMs = 0;
  }

  public boolean stalled() {
    return behindMs > stallLimitMs();
  }

  /** Whether board time has run steadily slow in this term, which lengthens every deadline. */
  public boolean drifts() {
    return driftMs > driftLimitMs();
  }

  public boolean isTooLong(int quietTicks) {
    return quietTicks > silentTicks << doublings;
  }

  private long driftLimitMs() {
    return Math.max(LEAST_DRIFT_MS, 2 * stallMs) << driftDoublings;
  }

  /** Short of double, so that the next leader's first block still comes within 3 s of a stall. */
  private long stallLimitMs() {
    return Math.max(stallMs, (stallMs * 3 / 4) << doublings);
  }
}
