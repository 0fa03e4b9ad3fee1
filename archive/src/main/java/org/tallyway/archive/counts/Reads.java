package org.tallyway.archive.counts;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works on many pages at once, so that their waits for the disk overlap. */
final class Reads {
  /** Enough to keep a solid-state disk busy. Idle threads end by themselves. */
  private static final ForkJoinPool THREADS = new ForkJoinPool(16);

  /** Waking threads costs more than a few reads from the page cache. */
  private static final int LEAST_FOR_THREADS = 32;

  private Reads() {}

  /**
   * The results in order, which are the same on any number of threads.
   *
   * @throws MissingPages with all that any step lacked, once every step has run
   */
  static <T> List<T> each(int count, IntFunction<T> step) {
    Set<Page> missing = new ConcurrentSkipListSet<>();
    Stream<Optional<T>> steps =
        IntStream.range(0, count)
            .mapToObj(
                i -> {
                  try {
                    return Optional.of(step.apply(i));
                  } catch (MissingPages lacked) {
                    missing.addAll(lacked.pages());
                    return Optional.empty();
                  }
                });
    List<Optional<T>> results =
        count < LEAST_FOR_THREADS
            ? steps.toList()
            : THREADS.submit(() -> steps.parallel().toList()).join();
    if (!missing.isEmpty()) {
      throw new MissingPages(List.copyOf(missing), null);
    }
    return results.stream().map(Optional::orElseThrow).toList();
  }
}
