package org.tallyway.replication.engine;

import java.util.ArrayDeque;
import org.tallyway.replication.world.Tuning;

/**
 * Doubles the election timeout for each recent change of leader. Overload makes a leader look lost,
 * and its successor starts with the same load and a backlog, so a fixed timeout would unseat one
 * after another.
 */
final class Patience {
  /** About 10 s. */
  private static final int MEMORY_TICKS = 32 * Tuning.TICKS_PER_TIMEOUT;

  private static final int MAX_DOUBLINGS = 3;

  private final ArrayDeque<Long> changes = new ArrayDeque<>();
  private long ticks;
  private int ledTerm;

  /** Takes a tick at which the term has a leader, and says whether it counts towards a timeout. */
  boolean counts(int term) {
    ticks++;
    if (term != ledTerm && ledTerm != 0) {
      changes.add(ticks);
    }
    ledTerm = term;
    changes.removeIf(change -> ticks - change >= MEMORY_TICKS);
    return ticks % (1 << Math.min(changes.size(), MAX_DOUBLINGS)) == 0;
  }
}
