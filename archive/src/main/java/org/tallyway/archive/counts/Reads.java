package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Works on many pages at once, so that their waits for the disk overlap. */
enum Reads {
  /** What a decision or a start waits for. It has the threads to keep a solid-state disk busy. */
  URGENT(16),

  /**
   * Seals and the sweep, which in a large map hash and copy for long. Their buckets were mostly
   * read a moment ago, so more threads would only take the processors from payments.
   */
  BACKGROUND(halfOfTheCores());

  /** So many pages are worth sharing out even if none waits. */
  private static final int ALWAYS_ON_THREADS = 1 << 14;

  /**
   * Waking threads costs more than reading from the page cache. So the caller works alone until it
   * has lost this long against pages that take {@link #QUICK_PAGE_NANOS}.
   */
  private static final long PATIENCE_NANOS = 2_000_000;

  private static final long QUICK_PAGE_NANOS = 20_000;

  /** Idle ones end by themselves. */
  @SuppressWarnings("ImmutableEnumChecker")
  final ForkJoinPool threads;

  Reads(int threads) {
    this.threads = new ForkJoinPool(threads);
  }

  /** The threads that work which seldom waits may take. */
  static int halfOfTheCores() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 4, 16);
  }

  /** Gives each share a thread. It throws as {@link #each} does. */
  <T> void sideBySide(List<T> shares, Consumer<T> work) {
    var _ =
        each(
            shares.size(),
            ALWAYS_ON_THREADS,
            i -> {
              work.accept(shares.get(i));
              return true;
            });
  }

  /**
   * The results in order, which are the same on any number of threads.
   *
   * @throws MissingPages with all that any step lacked, once every step has run
   */
  <T> List<T> each(int count, int pagesInStep, IntFunction<T> step) {
    Set<Page> missing = new ConcurrentSkipListSet<>();
    IntFunction<Optional<T>> attempt =
        i -> {
          try {
            return Optional.of(step.apply(i));
          } catch (MissingPages lacked) {
            missing.addAll(lacked.pages());
            return Optional.empty();
          }
        };
    var results = new ArrayList<Optional<T>>(count);
    long began = System.nanoTime();
    while (results.size() < count
        && (long) count * pagesInStep < ALWAYS_ON_THREADS
        && System.nanoTime() - began
            < PATIENCE_NANOS + QUICK_PAGE_NANOS * results.size() * pagesInStep) {
      results.add(attempt.apply(results.size()));
    }
    if (results.size() < count) {
      IntStream rest = IntStream.range(results.size(), count).parallel();
      results.addAll(threads.submit(() -> rest.mapToObj(attempt).toList()).join());
    }
    if (!missing.isEmpty()) {
      throw new MissingPages(List.copyOf(missing), null);
    }
    return results.stream().map(Optional::orElseThrow).toList();
  }
}
