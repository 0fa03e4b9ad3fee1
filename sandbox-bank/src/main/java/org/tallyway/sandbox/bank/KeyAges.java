package org.tallyway.sandbox.bank;

import io.netty.util.collection.LongObjectHashMap;
import java.util.concurrent.TimeUnit;

/**
 * When each of a bank's recent keys was first used. It keeps no object for a key, since the
 * collector's pauses would count as the cluster's waits.
 */
final class KeyAges {
  static final long UNKNOWN = -1;

  private static final int KEYS_IN_GENERATION = 1 << 18;

  private LongObjectHashMap<Long> newer = new LongObjectHashMap<>();
  private LongObjectHashMap<Long> older = new LongObjectHashMap<>();
  private Long latestMs = 0L;

  /** In milliseconds, or {@link #UNKNOWN}. */
  long of(AttemptId key, long nowNanos) {
    long print = fingerprint(key);
    Long firstMs = newer.containsKey(print) ? newer.get(print) : older.get(print);
    return firstMs == null
        ? UNKNOWN
        : Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos) - firstMs);
  }

  void begin(AttemptId key, long nowNanos) {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (latestMs != nowMs) {
      latestMs = nowMs;
    }
    if (newer.size() == KEYS_IN_GENERATION) {
      LongObjectHashMap<Long> spare = older;
      spare.clear();
      older = newer;
      newer = spare;
    }
    newer.put(fingerprint(key), latestMs);
  }

  private static long fingerprint(AttemptId key) {
    return key.number() + 0x9e3779b97f4a7c15L * key.reference().hashCode();
  }
}
