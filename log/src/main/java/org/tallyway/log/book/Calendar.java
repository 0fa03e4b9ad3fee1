package org.tallyway.log.book;

import java.time.InstantSource;

/** The time by which a payout's age is counted. Any thread may read it. */
public interface Calendar extends InstantSource {
  /** False while the time may still be put right, so that nothing should rest on an age. */
  default boolean isSettled() {
    return true;
  }
}
