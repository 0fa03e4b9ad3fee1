package org.tallyway.archive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs the parts of one request at once, so that their waits for the disk overlap. */
final class SideBySide {
  private SideBySide() {}

  /**
   * The parts' results in order, or a part's exception. Either way, no part is still running. The
   * caller works too, so it finishes even if the helpers are busy or closed.
   */
  static <T> List<T> run(List<Supplier<T>> parts, Executor helpers) {
    List<CompletableFuture<T>> results =
        parts.stream().map(_ -> new CompletableFuture<T>()).toList();
    var next = new AtomicInteger();
    Runnable work =
        () -> {
          for (int i = next.getAndIncrement(); i < parts.size(); i = next.getAndIncrement()) {
            results.get(i).completeAsync(parts.get(i), Runnable::run);
          }
        };
    for (int helper = 1; helper < parts.size(); helper++) {
      helpers.execute(work);
    }
    work.run();
    try {
      CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
    }
    return results.stream().map(CompletableFuture::join).toList();
  }
}
