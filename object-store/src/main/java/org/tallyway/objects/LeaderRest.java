package org.tallyway.objects;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.tallyway.runtime.store.ObjectId;

/**
 * Lets a leader put off reading large objects back, and so dropping them, until a peak has passed.
 * Two stores send 400 bytes a decision, which is a sixth of all that a leader's network carries.
 */
final class LeaderRest {
  static final long LARGE_BYTES = 32 << 20;

  /** The largest objects come further apart than this below 8,000 decisions a second. */
  static final Duration LULL = Duration.ofMinutes(2);

  /** Longer than a payday. At 55,000 decisions a second the copies then take 80 GB. */
  static final Duration LONGEST = Duration.ofHours(2);

  /** With less than this to spare, freeing the disk comes first. */
  private static final long SPARE_BYTES = 32L << 30;

  private final StoredObjects.World world;
  private final BooleanSupplier leads;
  private long peakBeganNanos;
  private long peakEndsNanos;

  LeaderRest(StoredObjects.World world, BooleanSupplier leads) {
    this.world = world;
    this.leads = leads;
    peakEndsNanos = world.loop().nanoTime();
  }

  /** Says that the node has just made an object. */
  synchronized void noteNew(ObjectId id) {
    long now = world.loop().nanoTime();
    if (id.size() >= LARGE_BYTES) {
      peakBeganNanos = now - peakEndsNanos >= 0 ? now : peakBeganNanos;
      peakEndsNanos = now + LULL.toNanos();
    }
  }

  synchronized boolean putsOff(ObjectId id) {
    long now = world.loop().nanoTime();
    return id.size() >= LARGE_BYTES
        && now - peakEndsNanos < 0
        && now - peakBeganNanos < LONGEST.toNanos()
        && isSpared();
  }

  /** Whether it leads, and has the room to take its time. */
  boolean isSpared() {
    return leads.getAsBoolean() && world.hasRoomFor().test(SPARE_BYTES);
  }
}
