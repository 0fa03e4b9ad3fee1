package org.tallyway.archive.pack;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a read that may meet {@link NotFetched}, until it has all that it needs. No thread waits
 * meanwhile. The first try is on the caller's thread, so the result of a local read is complete on
 * return. A read is repeated from its start, and so must change nothing before its last use of the
 * archive.
 *
 * <p>The result is empty if no store or peer gives a block now. The future fails with whatever else
 * the read throws on a later try.
 */
public enum ColdRead {
  /** For anyone's request. A crowd is refused. */
  PUBLIC(8, 8192, 1 << 16),

  /** For old receipts, each of which needs its whole signed batch. They get about 100 MB. */
  RECEIPTS(256, 1 << 15, 1 << 17),

  /** For demands, evidence and repairs, whose callers bound them. No crowd delays them. */
  OWN(256, Integer.MAX_VALUE, Integer.MAX_VALUE);

  private static final ScopedValue<Tries> RUNNING = ScopedValue.newInstance();

  final int maxTries;
  final int maxWaitingBlocks;
  final int maxPinnedSlots;

  ColdRead(int maxTries, int maxWaitingBlocks, int maxPinnedSlots) {
    this.maxTries = maxTries;
    this.maxWaitingBlocks = maxWaitingBlocks;
    this.maxPinnedSlots = maxPinnedSlots;
  }

  /** {@code readers} may wait for the disk, and run the later tries. */
  public <T> CompletableFuture<Optional<T>> run(Supplier<Optional<T>> read, Executor readers) {
    var tries = new Tries(this);
    return attempt(read, readers, tries).whenComplete((_, _) -> tries.release());
  }

  /** The same, where a failure is a bug, and is thrown on one of the readers. */
  public <T> void run(Supplier<Optional<T>> read, Executor readers, Consumer<Optional<T>> then) {
    CompletableFuture<Optional<T>> result = run(read, readers);
    if (result.isDone()) {
      then.accept(result.join());
    } else {
      var _ = result.whenComplete((_, _) -> readers.execute(() -> then.accept(result.join())));
    }
  }

  /**
   * For a place that many reads pass, of which only some are run by this class. For those it
   * throws. For the others it starts the fetch, so that a caller who is told to try again then
   * succeeds.
   */
  public void passOnOrFetch(NotFetched missing) {
    if (RUNNING.isBound()) {
      throw missing;
    }
    var fetch = missing.fetcher.new Fetch(this, missing.fetcher.objects.workers());
    var _ = fetch.all(missing.wants).thenRun(fetch::release);
  }

  /** The same, for a fetch that has begun. */
  public static void passOn(BeingFetched missing) {
    if (RUNNING.isBound()) {
      throw missing;
    }
  }

  /** The tries of the read that this thread is running, if it is. */
  static Optional<Tries> running() {
    return RUNNING.isBound() ? Optional.of(RUNNING.get()) : Optional.empty();
  }

  private static <T> CompletableFuture<Optional<T>> attempt(
      Supplier<Optional<T>> read, Executor readers, Tries tries) {
    CompletableFuture<Boolean> fetching;
    try {
      return completedFuture(ScopedValue.where(RUNNING, tries).call(read::get));
    } catch (BeingFetched missing) {
      fetching = missing.arrived;
    } catch (NotFetched missing) {
      fetching = tries.fetch(missing, readers);
    }
    return fetching.thenComposeAsync(
        fetched ->
            fetched && tries.takeAnother()
                ? attempt(read, readers, tries)
                : completedFuture(Optional.empty()),
        readers);
  }
}
