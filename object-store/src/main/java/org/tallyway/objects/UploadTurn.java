package org.tallyway.objects;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.tallyway.runtime.store.ObjectId;

/**
 * Says when this replica uploads an object that one store lacks. All replicas make an object at
 * about the same moment, so the first in line sends it, and each other waits for those before it.
 * They need not agree on the line: that costs only a second upload, or a wait.
 */
final class UploadTurn {
  /** A replica packs after it saves, and replicas save up to this far apart. */
  static final Duration LEAST_WAIT = Duration.ofSeconds(10);

  /** Each replica before this one is also given the time to upload at this rate. */
  private static final long BYTES_A_MILLI = 4_000;

  /**
   * Once those before it have failed, it stands in for this long, or until one is at work again.
   */
  private static final Duration STANDING_IN = Duration.ofMinutes(10);

  /** A walk waits at one object of each list, and an object may be given up meanwhile. */
  private static final int MOST_AWAITED = 64;

  private final IntSupplier replicasBefore;
  private final LongSupplier nanoTime;
  private final Map<ObjectId, Long> lackedSinceNanos = new HashMap<>();

  /** A small object may have to wait behind such a one. */
  private long largestBytes;

  private long standsInUntilNanos;

  UploadTurn(IntSupplier replicasBefore, LongSupplier nanoTime) {
    this.replicasBefore = replicasBefore;
    this.nanoTime = nanoTime;
    standsInUntilNanos = nanoTime.getAsLong();
  }

  /** Ask again until it is, or the store has the object. */
  synchronized boolean isDue(ObjectId lacked) {
    long now = nanoTime.getAsLong();
    int before = replicasBefore.getAsInt();
    largestBytes = Math.max(largestBytes, lacked.size());
    if (before == 0 || now - standsInUntilNanos < 0) {
      return true;
    }
    long since = lackedSinceNanos.computeIfAbsent(lacked, _ -> now);
    Duration each = LEAST_WAIT.plusMillis(largestBytes / BYTES_A_MILLI);
    if (now - since < each.multipliedBy(before).toNanos()
        && lackedSinceNanos.size() <= MOST_AWAITED) {
      return false;
    }
    lackedSinceNanos.clear();
    standsInUntilNanos = now + STANDING_IN.toNanos();
    return true;
  }

  /** A recent object that is there already shows that another replica is at work. */
  synchronized void noteFound(ObjectId id, boolean isRecent) {
    lackedSinceNanos.remove(id);
    if (isRecent) {
      standsInUntilNanos = nanoTime.getAsLong();
    }
  }
}
