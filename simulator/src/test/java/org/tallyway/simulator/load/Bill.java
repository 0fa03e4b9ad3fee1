package org.tallyway.simulator.load;

import java.util.Arrays;

/** How much of each kind of work has been done. */
final class Bill {
  private final long[] counts = new long[Work.values().length];

  void add(Work work, long count) {
    counts[work.ordinal()] += count;
  }

  long of(Work work) {
    return counts[work.ordinal()];
  }

  /** What it all costs on warm code. */
  long nanos() {
    return Arrays.stream(Work.values()).mapToLong(work -> of(work) * work.nanos).sum();
  }

  Bill plus(Bill other) {
    return with(other, 1);
  }

  Bill minus(Bill other) {
    return with(other, -1);
  }

  private Bill with(Bill other, int sign) {
    var sum = new Bill();
    Arrays.setAll(sum.counts, i -> counts[i] + sign * other.counts[i]);
    return sum;
  }
}
