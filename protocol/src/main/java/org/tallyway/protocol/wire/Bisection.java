package org.tallyway.protocol.wire;

import java.util.function.LongPredicate;

/** Binary search among numbered things on disk. */
public final class Bisection {
  private Bisection() {}

  /**
   * The first number below {@code count} that passes, or else {@code count}. All later ones pass.
   */
  public static long first(long count, LongPredicate passes) {
    long low = 0;
    long high = count;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
