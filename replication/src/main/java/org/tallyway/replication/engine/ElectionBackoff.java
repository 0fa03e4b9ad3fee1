package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.ArrayDeque;
import org.tallyway.replication.world.Tuning;

/**
 * Doubles the election timeout each time that it has run out lately. Overload makes a leader look
 * lost, and its successor starts with the same load and a backlog, so a fixed timeout would unseat
 * one after another. It is doubled too while this node keeps waiting for its processor, since the
 * leader's machine is then likely to be as short of one.
 */
final class ElectionBackoff {
  private static final int MEMORY_TICKS = 16 * Tuning.TICKS_PER_TIMEOUT;

  /** Leaves time for an election before callers give up on finding a leader. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofMillis(1200);

  private static final int PAUSES_OF_A_STARVED_NODE = 3;

  /** A pause counts from this part of the timeout. */
  private static final int PAUSES_IN_TIMEOUT = 6;

  private final long leastPauseNanos;
  private final ArrayDeque<Long> pauses = new ArrayDeque<>();
  private final long longestStretch;
  private final ArrayDeque<Long> timeouts = new ArrayDeque<>();
  private long ticks;

  ElectionBackoff(Duration timeout) {
    leastPauseNanos = timeout.toNanos() / PAUSES_IN_TIMEOUT;
    longestStretch = Math.max(1, LONGEST_TIMEOUT.dividedBy(timeout));
  }

  /** Takes a tick, and says whether it counts towards the timeout. */
  boolean tickCounts() {
    ticks++;
    timeouts.removeIf(at -> ticks - at >= MEMORY_TICKS);
    pauses.removeIf(at -> ticks - at >= MEMORY_TICKS);
    int doublings = timeouts.size() + (pauses.size() >= PAUSES_OF_A_STARVED_NODE ? 1 : 0);
    return ticks % Math.min(1L << doublings, longestStretch) == 0;
  }

  void notePause(long nanos) {
    if (nanos >= leastPauseNanos) {
      pauses.add(ticks);
    }
  }

  void ranOut() {
    timeouts.add(ticks);
  }
}
