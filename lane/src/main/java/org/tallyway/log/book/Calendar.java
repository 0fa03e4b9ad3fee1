package org.tallyway.log.book;

import java.time.InstantSource;

/** The time by which a payout's age is counted. Any thread may read it. */
public interface Calendar extends InstantSource {
  /** Whether a freeze stops this bank's payouts now. */
  default boolean isFrozen(String bank) {
    return false;
  }

  /** For how long freezes have stopped them since then, which is no part of their age. */
  default long frozenMs(String bank, long sinceUtcMs) {
    return 0;
  }

  /** False while the time may still be put right, so that nothing should rest on an age. */
  default boolean isSettled() {
    return true;
  }

  /**
   * A time that a majority of the lane's replicas have reached, or 0 if none is known. One wrong
   * clock cannot put it into the future.
   */
  default long reachedMillis() {
    return millis();
  }

  /**
   * The same, unless it is well ahead of the board's calendar, which then counts. It dates the
   * book's rows, whose time can never be put back.
   */
  default long datingMillis() {
    return reachedMillis();
  }
}
