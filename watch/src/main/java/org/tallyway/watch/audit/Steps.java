package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;

/**
 * Runs the steps that use one archive on the lane's loop. Once the archive is given up they do
 * nothing, and one that meets damage gives it up.
 */
final class Steps {
  private final Loop loop;
  private final Consumer<DamagedException> onDamage;
  private boolean ended;

  Steps(Loop loop, Consumer<DamagedException> onDamage) {
    this.loop = loop;
    this.onDamage = onDamage;
  }

  /** Runs a step now. The caller is on the loop. */
  void run(Runnable step) {
    try {
      if (!ended) {
        step.run();
      }
    } catch (DamagedException damage) {
      ended = true;
      onDamage.accept(damage);
    }
  }

  /**
   * Runs a step now, and again for as long as it meets old entries that are not fetched.
   *
   * @param ifLost runs in its place if it needs an entry that was given up
   */
  void fetching(Runnable step, Runnable ifLost) {
    try {
      run(step);
    } catch (NotFetched missing) {
      if (missing.isForGood()) {
        run(ifLost);
        return;
      }
      var _ =
          missing.retry(
              () -> {
                loop.execute(() -> fetching(step, ifLost));
                return completedFuture(true);
              },
              loop);
    }
  }

  void soon(Runnable step) {
    loop.execute(() -> run(step));
  }

  void later(Duration delay, Runnable step) {
    loop.schedule(delay, () -> run(step));
  }

  /** Goes on after a future that can fail only through damage or a bug. */
  <T> void after(CompletableFuture<T> future, Consumer<T> step) {
    var _ = future.whenComplete((_, _) -> soon(() -> step.accept(valueOf(future))));
  }

  void end() {
    ended = true;
  }

  private static <T> T valueOf(CompletableFuture<T> done) {
    try {
      return done.join();
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof DamagedException damage ? damage : failed;
    }
  }
}
