package org.tallyway.replication.engine;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Histogram;

/** The commands of one leadership whose submitters are waiting, in log order. */
final class Submissions<R> {
  private record Waiting<R>(long index, long sinceNanos, CompletableFuture<Outcome<R>> outcome) {}

  private final Loop loop;
  private final GroupLog log;
  private final Histogram commitTime;
  private final ArrayDeque<Waiting<R>> waiting = new ArrayDeque<>();
  private Position newest = Position.START;

  Submissions(World world, GroupLog log) {
    this.log = log;
    loop = world.loop();
    commitTime =
        world
            .metrics()
            .histogram(
                "tallyway_raft_commit_seconds", "Time from submitting a command to applying it");
  }

  CompletableFuture<Outcome<R>> add(long index) {
    var outcome = new CompletableFuture<Outcome<R>>();
    newest = log.last();
    waiting.add(new Waiting<>(index, loop.nanoTime(), outcome));
    return outcome;
  }

  void applied(long index, R result) {
    if (waiting.isEmpty() || waiting.getFirst().index() != index) {
      return;
    }
    if (!log.outline().holds(new Position(newest.term(), index, newest.era()))) {
      abandon();
    } else {
      Waiting<R> first = waiting.remove();
      commitTime.recordNanos(loop.nanoTime() - first.sinceNanos());
      first.outcome().complete(new Outcome.Applied<>(result));
    }
  }

  void abandon() {
    while (!waiting.isEmpty()) {
      waiting.remove().outcome().complete(new Outcome.Unknown<>());
    }
  }
}
