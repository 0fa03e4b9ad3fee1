package org.tallyway.runtime;

import java.util.Arrays;

/** The last few measurements of one wait, in nanoseconds. */
public final class RecentTimes {
  private final long[] ring;
  private long added;

  public RecentTimes(int kept) {
    ring = new long[kept];
  }

  public void add(long nanos) {
    ring[(int) (added++ % ring.length)] = nanos;
  }

  public int count() {
    return (int) Math.min(added, ring.length);
  }

  /** The shortest, which shows distance rather than load. There must be one. */
  public long least() {
    return Arrays.stream(ring, 0, count()).min().orElseThrow();
  }

  /** The upper quartile, which shows lasting trouble but not one hiccup. There must be one. */
  public long usual() {
    return sorted()[count() * 3 / 4];
  }

  private long[] sorted() {
    long[] times = Arrays.copyOf(ring, count());
    Arrays.sort(times);
    return times;
  }
}
