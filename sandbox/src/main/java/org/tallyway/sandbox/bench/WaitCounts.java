package org.tallyway.sandbox.bench;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** How many waits of each length fell due in each second, so that any span has its percentiles. */
final class WaitCounts {
  /** Waits are rounded up to this many leading bits, which adds a sixteenth at most. */
  private static final int BITS = 5;

  private final SortedMap<Long, BySecond> byMillis = new TreeMap<>();

  void note(long sinceStartNanos, long micros) {
    long millis = Math.ceilDiv(micros, 1000);
    long step = Math.max(1, Long.highestOneBit(millis) >> (BITS - 1));
    of(Math.ceilDiv(millis, step) * step).note(sinceStartNanos, 1);
  }

  void add(WaitCounts other) {
    other.byMillis.forEach((millis, counts) -> of(millis).add(counts));
  }

  SortedMap<Long, List<Long>> byMillis() {
    var lists = new TreeMap<Long, List<Long>>();
    byMillis.forEach((millis, counts) -> lists.put(millis, counts.stream().boxed().toList()));
    return lists;
  }

  private BySecond of(long millis) {
    return byMillis.computeIfAbsent(millis, _ -> new BySecond(Long::sum));
  }
}
