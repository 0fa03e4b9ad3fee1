package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.world.Tuning;

/** A leader's wait for a successor, during which it takes no commands. */
final class HandOver {
  private static final int PATIENCE_TICKS = 2 * Tuning.TICKS_PER_TIMEOUT;

  /** With syncs of 2 s: two for the last commands, and two for each ballot and the first entry. */
  private static final Duration LONGEST_FOR_DISKS = Duration.ofSeconds(16);

  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final Supplier<Optional<String>> successor;
  private final boolean finishesFirst;
  private int ticks;
  private Duration spentOnDisks = Duration.ZERO;
  private boolean offered;
  private boolean steppedDown;

  private HandOver(Supplier<Optional<String>> successor, boolean finishesFirst) {
    this.successor = successor;
    this.finishesFirst = finishesFirst;
  }

  /** For a leader that may be about to go, and so finishes its commands first. */
  static HandOver afterFinishing(Supplier<Optional<String>> successor) {
    return new HandOver(successor, true);
  }

  /** For a leader that stays, and learns from its successor how its last commands ended. */
  static HandOver atOnce(String successor) {
    return new HandOver(() -> Optional.of(successor), false);
  }

  CompletableFuture<Void> done() {
    return done;
  }

  /** Time in which only disks are awaited uses up no patience, since no leader would be quicker. */
  void tick(boolean waitsForDisks, Duration tick) {
    if (waitsForDisks && spentOnDisks.compareTo(LONGEST_FOR_DISKS) < 0) {
      spentOnDisks = spentOnDisks.plus(tick);
    } else {
      ticks++;
    }
    offered = false;
  }

  /**
   * Moves things on, and returns whether the wait is over.
   *
   * @param succeeded whether a leader of the current term has committed, and so can do without us
   */
  boolean advance(@Nullable Leadership leadership, boolean succeeded) {
    if (leadership == null) {
      steppedDown = true;
      return succeeded || ticks > PATIENCE_TICKS;
    }
    if (steppedDown) {
      // Elected again, so its old followers could not do without it.
      return true;
    }
    if (offered) {
      return ticks > PATIENCE_TICKS;
    }
    Optional<String> wanted = successor.get();
    offered =
        wanted
            .filter(node -> !finishesFirst || isFinished(leadership, node))
            .filter(leadership::offerHandOver)
            .isPresent();
    return ticks > PATIENCE_TICKS || wanted.isEmpty();
  }

  /** A successor whose disk is slower than the quorum's is not waited for long. */
  private boolean isFinished(Leadership leadership, String node) {
    return leadership.isFinishedWith(node) || ticks > PATIENCE_TICKS / 4;
  }
}
