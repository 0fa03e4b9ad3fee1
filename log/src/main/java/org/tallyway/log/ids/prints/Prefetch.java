package org.tallyway.log.ids.prints;

/**
 * Java cannot ask for memory ahead of its use. But a short loop that only sums scattered words has
 * the processor fetch many at once, which takes a fraction of the time of fetching them in turn.
 */
public final class Prefetch {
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
