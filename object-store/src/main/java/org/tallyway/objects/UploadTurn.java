package org.tallyway.objects;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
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

  private final IntSupplier replicasBefore;
  private final LongSupplier nanoTime;
  private final SequencedMap<ObjectId, Long> lackedSinceNanos = new LinkedHashMap<>();

  /** A small object may have to wait behind such a one. */
  private long largestBytes;

  private long standsInUntilNanos;

  UploadTurn(IntSupplier replicasBefore, LongSupplier nanoTime) {
    this.replicasBefore = replicasBefore;
    this.nanoTime = nanoTime;
    standsInUntilNanos = nanoTime.getAsLong();
  }

  /**
   * Ask again until it is, or the store has the object. The wait runs from the first object that is
   * still lacked, since a walk leaves the one that it awaits as newer ones come.
   */
  synchronized boolean isDue(ObjectId lacked) {
    long now = nanoTime.getAsLong();
    int before = replicasBefore.getAsInt();
    largestBytes = Math.max(largestBytes, lacked.size());
    if (before == 0 || now - standsInUntilNanos < 0) {
      return true;
    }
    lackedSinceNanos.putIfAbsent(lacked, now);
    long since = lackedSinceNanos.sequencedValues().getFirst();
    Duration each = LEAST_WAIT.plusMillis(largestBytes / BYTES_A_MILLI);
    if (now - since < each.multipliedBy(before).toNanos()) {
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
