package org.tallyway.archive.store;

/**
 * Java cannot ask for memory ahead of its use. But a short loop that only sums scattered words has
 * the processor fetch many at once, which takes a fraction of the time of fetching them in turn.
 */
public final class Prefetch {
  /** For so many items, what is fetched is still in the nearest caches when it is used. */
  public static final int AT_ONCE = 32;

  @SuppressWarnings("UnusedVariable")
  private static long kept;

  private Prefetch() {}

  /** Keeps the compiler from dropping the reads. It seldom writes, since all threads share it. */
  public static void keep(long sum) {
    if (sum == Integer.MIN_VALUE) {
      kept = sum;
    }
  }
}
