package org.tallyway.replication.engine;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.world.Tuning;

/** A leader's wait for a successor, during which it takes no commands. */
final class HandOver {
  private static final int PATIENCE_TICKS = 2 * Tuning.TICKS_PER_TIMEOUT;

  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int ticks;
  private boolean offered;

  CompletableFuture<Void> done() {
    return done;
  }

  void tick() {
    ticks++;
    offered = false;
  }

  /**
   * Moves things on, and returns whether the wait is over.
   *
   * @param succeeded whether a leader of the current term has committed, and so can do without us
   */
  boolean advance(@Nullable Leadership leadership, boolean succeeded) {
    if (leadership == null) {
      return succeeded || ticks > PATIENCE_TICKS;
    }
    offered = offered || leadership.offerHandOver();
    return ticks > PATIENCE_TICKS || !leadership.hasSuccessor();
  }
}
