package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Witness;

/**
 * Demands the first uses of reused ordinals. Each demand names a seal, and an account may have only
 * one such open in a lane, so they take turns. For the lane's loop.
 */
final class FirstUses {
  private static final int MAX_WAITING = 1024;

  private record Turn(Demand demand, CompletableFuture<Progress> outcome) {}

  private final AuditWorld world;
  private final Steps steps;
  private final Queue<Turn> waiting = new ArrayDeque<>();
  private boolean gaveWay;

  FirstUses(AuditWorld world, Steps steps) {
    this.world = world;
    this.steps = steps;
  }

  CompletableFuture<Progress> demand(Witness.SealedLeaf reuse) {
    if (waiting.size() == MAX_WAITING) {
      return completedFuture(new Progress.Refused("too many demands wait for their turn"));
    }
    var turn =
        new Turn(
            Demand.NthEntry.atSeal(
                reuse.lane(), reuse.leaf().tag(), reuse.leaf().ordinal(), reuse.window() - 1),
            new CompletableFuture<>());
    waiting.add(turn);
    if (waiting.size() == 1) {
      fileNext();
    }
    return turn.outcome();
  }

  /** Leaves every later turn to the search of a wrong root, which costs the same bond. */
  void giveWay() {
    gaveWay = true;
  }

  private void fileNext() {
    if (!gaveWay && !waiting.isEmpty()) {
      steps.after(
          world.prosecutor().demand(waiting.element().demand()), news -> take(news.value()));
    }
  }

  private void take(Progress outcome) {
    long seal = waiting.element().demand().namedSeal().orElseThrow();
    if (outcome instanceof Progress.Refused && seal >= world.reach().firstKept().orElse(0L)) {
      // To the back, since a seal from before the lane's pledge is refused for good.
      waiting.add(waiting.remove());
      steps.later(world.pauseAfterRefusal(), this::fileNext);
    } else {
      waiting.remove().outcome().complete(outcome);
      fileNext();
    }
  }
}
