package org.tallyway.board.certify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** The newest {@link Tip}, and those who wait for a later one. Any thread may read or wait. */
public final class Tips {
  /** An idle board certifies four blocks a second, so a tip this old means being cut off. */
  private static final Duration STALE = Duration.ofMillis(1500);

  private final Loop loop;
  private final Map<Waiter, Loop.Timer> waiters = new LinkedHashMap<>();
  private volatile @Nullable Tip newest;

  private record Waiter(Predicate<Tip> enough, CompletableFuture<Optional<Tip>> done) {}

  public Tips(Loop loop) {
    this.loop = loop;
  }

  public Optional<Tip> newest() {
    return Optional.ofNullable(newest);
  }

  public Duration age(Tip tip) {
    return Duration.ofNanos(loop.nanoTime() - tip.certifiedAtNanos());
  }

  public boolean isFresh(Tip tip) {
    return age(tip).compareTo(STALE) < 0;
  }

  /** On the loop. */
  public void publish(Tip tip) {
    newest = tip;
    for (Waiter waiter : List.copyOf(waiters.keySet())) {
      if (waiter.enough().test(tip)) {
        answer(waiter, Optional.of(tip));
      }
    }
  }

  /** On the loop, when the state under the tip is about to be replaced. */
  public void withdraw() {
    newest = null;
  }

  /**
   * The first tip that is enough, or empty after the wait. The test runs first on the caller's
   * thread and then on the loop, so it must be quick. The caller bounds how many wait.
   */
  public CompletableFuture<Optional<Tip>> await(Predicate<Tip> enough, Duration wait) {
    Optional<Tip> already = newest().filter(enough);
    if (already.isPresent()) {
      return completedFuture(already);
    }
    Waiter waiter = new Waiter(enough, new CompletableFuture<>());
    loop.dispatch(
        () -> {
          waiters.put(waiter, loop.schedule(wait, () -> answer(waiter, Optional.empty())));
          newest().filter(enough).ifPresent(tip -> answer(waiter, Optional.of(tip)));
        });
    return waiter.done();
  }

  /** Not a stage of the future: a caller that adds its own stage may run ours, off the loop. */
  private void answer(Waiter waiter, Optional<Tip> tip) {
    Loop.Timer timeout = waiters.remove(waiter);
    if (timeout != null) {
      timeout.cancel();
      waiter.done().complete(tip);
    }
  }
}
