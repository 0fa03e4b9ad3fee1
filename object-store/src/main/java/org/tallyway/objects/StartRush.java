package org.tallyway.objects;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.tallyway.runtime.Loop;

/**
 * The first seconds of a node that restarts under load. It applies its log again and meets the
 * payouts that have waited, all on cold code, so work that can wait should (see
 * journal/a-cold-leaders-cores.md). An idle node's rush is soon over.
 */
final class StartRush {
  static final Duration LONGEST = Duration.ofSeconds(15);

  /** Longer than the lulls in which a new leader waits for its peers or the board. */
  static final Duration CALM = Duration.ofSeconds(2);

  /** A node is calm while it uses less than one part in this many of its processors. */
  private static final int CALM_PARTS = 4;

  private static final Duration LOOK = Duration.ofMillis(500);

  private final Loop loop;
  private final LongSupplier usedNanos;
  private final int processors;
  private final long began;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private long calmSince;

  private StartRush(Loop loop, LongSupplier usedNanos, int processors) {
    this.loop = loop;
    this.usedNanos = usedNanos;
    this.processors = processors;
    began = loop.nanoTime();
    calmSince = began;
  }

  /** Completes on the loop when this process's rush is over. */
  static CompletableFuture<Void> end(Loop loop) {
    return end(
        loop,
        () -> ProcessHandle.current().info().totalCpuDuration().map(Duration::toNanos).orElse(0L),
        Runtime.getRuntime().availableProcessors());
  }

  static CompletableFuture<Void> end(Loop loop, LongSupplier usedNanos, int processors) {
    var rush = new StartRush(loop, usedNanos, processors);
    loop.execute(() -> rush.lookAgain(usedNanos.getAsLong()));
    return rush.over;
  }

  private void lookAgain(long used) {
    long from = loop.nanoTime();
    loop.schedule(
        LOOK,
        () -> {
          long now = loop.nanoTime();
          long usedNow = usedNanos.getAsLong();
          if ((usedNow - used) * CALM_PARTS >= (now - from) * processors) {
            calmSince = now;
          }
          if (now - calmSince >= CALM.toNanos() || now - began >= LONGEST.toNanos()) {
            over.complete(null);
          } else {
            lookAgain(usedNow);
          }
        });
  }
}
