package org.tallyway.replication.engine;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;

/** Callers waiting for the machine to hold everything that was committed when they asked. */
final class Barriers {
  private static final int PATIENCE_TICKS = 4 * Tuning.TICKS_PER_TIMEOUT;

  /** All the callers of one turn of the loop, who share one question to the leader. */
  private static final class Barrier {
    final CompletableFuture<Boolean> passed = new CompletableFuture<>();
    long index = Long.MAX_VALUE;
    int ticks;
  }

  private final World world;
  private final LongConsumer askLeader;
  private final Map<Long, Barrier> waiting = new LinkedHashMap<>();
  private @Nullable Barrier unasked;

  /**
   * @param askLeader given a nonce, gets {@link #answered} called with it, or does not
   */
  Barriers(World world, LongConsumer askLeader) {
    this.world = world;
    this.askLeader = askLeader;
  }

  CompletableFuture<Boolean> await() {
    if (unasked == null) {
      long nonce = world.random().nextLong();
      unasked = new Barrier();
      waiting.put(nonce, unasked);
      world
          .loop()
          .execute(
              () -> {
                unasked = null;
                askLeader.accept(nonce);
              });
    }
    return unasked.passed.copy();
  }

  void answered(long nonce, long index) {
    Barrier barrier = waiting.get(nonce);
    if (barrier != null) {
      barrier.index = Math.min(barrier.index, index);
    }
  }

  void release(long applied) {
    end(barrier -> barrier.index <= applied, true);
  }

  /** Asks again, since the leader may have changed, and gives up on those that waited too long. */
  void tick() {
    if (waiting.isEmpty()) {
      return;
    }
    end(barrier -> ++barrier.ticks > PATIENCE_TICKS, false);
    waiting.entrySet().stream()
        .filter(entry -> entry.getValue().index == Long.MAX_VALUE && entry.getValue().ticks > 1)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(askLeader::accept);
  }

  void failAll() {
    end(_ -> true, false);
  }

  private void end(Predicate<Barrier> ends, boolean passed) {
    if (!waiting.isEmpty()) {
      List<Barrier> ended = waiting.values().stream().filter(ends).toList();
      waiting.values().removeAll(new HashSet<>(ended));
      ended.forEach(barrier -> barrier.passed.complete(passed));
    }
  }
}
