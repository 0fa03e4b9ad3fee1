package org.tallyway.replication.engine;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Histogram;

/** The commands of the current leadership whose submitters are waiting, in log order. */
final class Submissions<R> {
  private record Waiting<R>(long index, long sinceNanos, CompletableFuture<Outcome<R>> outcome) {}

  private final Loop loop;
  private final Histogram commitTime;
  private final ArrayDeque<Waiting<R>> waiting = new ArrayDeque<>();

  Submissions(World world) {
    loop = world.loop();
    commitTime =
        world
            .metrics()
            .histogram(
                "tallyway_raft_commit_seconds", "Time from submitting a command to applying it");
  }

  CompletableFuture<Outcome<R>> add(long index) {
    var outcome = new CompletableFuture<Outcome<R>>();
    waiting.add(new Waiting<>(index, loop.nanoTime(), outcome));
    return outcome;
  }

  void applied(long index, R result) {
    if (!waiting.isEmpty() && waiting.getFirst().index() == index) {
      Waiting<R> first = waiting.remove();
      commitTime.recordNanos(loop.nanoTime() - first.sinceNanos());
      first.outcome().complete(new Outcome.Applied<>(result));
    }
  }

  /** Call it before anything more is applied, since another leader may reuse their indexes. */
  void abandon() {
    while (!waiting.isEmpty()) {
      waiting.remove().outcome().complete(new Outcome.Unknown<>());
    }
  }
}
