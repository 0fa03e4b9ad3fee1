package org.tallyway.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * One lane's sums for each second, minute, hour and day, so that any period takes a few hundred.
 */
record SumTable(KeyValue store, int lane, List<Long> spansMs) {
  private static final long SECOND_MS = 1000;

  SumTable(KeyValue store, int lane) {
    this(store, lane, List.of(SECOND_MS, 60_000L, 3_600_000L, 86_400_000L));
  }

  /** For few rows. It takes sums by the millisecond, and leaves no remainder. */
  static SumTable toTheMillisecond(KeyValue store, int lane) {
    return new SumTable(store, lane, List.of(1L, SECOND_MS, 60_000L, 3_600_000L, 86_400_000L));
  }

  /** Adds up the rows of less than a second. */
  interface Remainder {
    void add(long fromMs, long toMs);
  }

  static long secondOf(long utcMs) {
    return utcMs - utcMs % SECOND_MS;
  }

  /** Takes sums by {@link #secondOf}. */
  void add(Batch batch, Map<Long, Sums> bySecond) {
    Map<Long, Sums> finer = bySecond;
    for (int level = 0; level < spansMs.size(); level++) {
      long span = spansMs.get(level);
      Map<Long, Sums> added = new HashMap<>();
      finer.forEach((at, sums) -> added.computeIfAbsent(at - at % span, _ -> new Sums()).add(sums));
      for (Map.Entry<Long, Sums> each : added.entrySet()) {
        byte[] key = key(level, each.getKey());
        var all = new Sums();
        all.add(each.getValue());
        Optional.ofNullable(store.get(key)).ifPresent(all::addStored);
        batch.put(key, all.toBytes());
      }
      finer = added;
    }
  }

  void addUp(long fromMs, long toMs, Sums sums, Remainder remainder) {
    addUp(spansMs.size() - 1, fromMs, toMs, sums, remainder);
  }

  private void addUp(int level, long fromMs, long toMs, Sums sums, Remainder remainder) {
    if (level < 0) {
      remainder.add(fromMs, toMs);
      return;
    }
    long span = spansMs.get(level);
    long first = Math.ceilDiv(fromMs, span) * span;
    long end = toMs - toMs % span;
    if (first >= end) {
      addUp(level - 1, fromMs, toMs, sums, remainder);
      return;
    }
    addUp(level - 1, fromMs, first, sums, remainder);
    store.scan(
        key(level, first),
        key(level, end),
        (_, value) -> {
          sums.addStored(value);
          return true;
        });
    addUp(level - 1, end, toMs, sums, remainder);
  }

  /** The time must be the start of a day. */
  void dropBefore(Batch batch, long utcMs) {
    for (int level = 0; level < spansMs.size(); level++) {
      batch.deleteRange(key(level, 0), key(level, utcMs));
    }
  }

  private byte[] key(int level, long startMs) {
    return Table.SUMS.key(lane).u8(level).i64(startMs).toArray();
  }
}
