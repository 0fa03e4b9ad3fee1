package org.tallyway.objects;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;

/** Background work that is repeated until the plan changes. */
final class Chores {
  private final Loop loop;
  private final Executor workers;
  private volatile boolean stopped;

  Chores(Loop loop, Executor workers) {
    this.loop = loop;
    this.workers = workers;
  }

  /** Each step begins on a worker, and says how long to wait before the next. */
  void repeat(Duration first, Supplier<CompletableFuture<Duration>> step) {
    loop.schedule(
        first,
        () -> {
          if (!stopped) {
            workers.execute(() -> run(step));
          }
        });
  }

  private void run(Supplier<CompletableFuture<Duration>> step) {
    step.get()
        .whenComplete(
            (pause, failure) ->
                loop.execute(
                    () -> {
                      if (failure != null) {
                        throw Halt.because("the upkeep of objects failed", failure);
                      }
                      repeat(pause, step);
                    }));
  }

  Executor workers() {
    return workers;
  }

  /** A step that is under way goes on to its end. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }
}
