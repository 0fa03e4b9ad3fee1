package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * When one conveyor's batches may leave, unless they are full. A round costs much the same however
 * little it carries, so without a pace every saving is spent on more rounds
 * (journal/paced-rounds.md).
 *
 * <p>One batch leaves in each gap. Gaps begin on the beats at which busy connections are read, so a
 * busy conveyor first waits for the loops to bring what they have just read.
 */
public final class Pace {
  public static final Duration BEAT = Duration.ofMillis(5);

  /** How long the first loop's items wait for those of the others. */
  private static final long LINGER_NANOS = Duration.ofMillis(1).toNanos();

  /** How far into a gap the items of the last one wait for company. */
  private static final long LATEST_NANOS = BEAT.toNanos() / 2;

  /**
   * Connections that bring less than this part of a full batch are read at once, not on the beat.
   */
  private static final int LIGHT_PARTS = 64;

  private final IntSupplier beats;
  private final int fullWeight;
  private long opensAt;
  private long firstAt;
  private boolean busy;

  private int items;

  /** Those of the items that have come since the gap opened. */
  private int fresh;

  private int itemsBefore;

  /**
   * @param beats how many beats a gap has
   * @param fullWeight a batch this heavy gains little by waiting, and does not
   */
  public Pace(IntSupplier beats, int fullWeight) {
    this.beats = beats;
    this.fullWeight = fullWeight;
  }

  static Pace none() {
    return new Pace(() -> 1, 0);
  }

  void begin(long now) {
    opensAt = now;
  }

  void arrived(long now) {
    items++;
    if (now - opensAt >= 0 && fresh++ == 0) {
      firstAt = now;
    }
  }

  /** How long a batch of this weight has yet to wait, which may be less than nothing. */
  long waitNanos(long weight, long now) {
    if (weight >= fullWeight) {
      return 0;
    } else if (!busy) {
      return opensAt - now;
    } else if (fresh == 0) {
      return opensAt + LATEST_NANOS - now;
    }
    boolean othersComing = fresh < itemsBefore && firstAt - opensAt < BEAT.toNanos();
    return othersComing ? firstAt + LINGER_NANOS - now : 0;
  }

  void departed(long weight, long now) {
    long gap = beats.getAsInt() * BEAT.toNanos();
    opensAt = now + gap - Math.floorMod(now, gap);
    // A full batch left off the beat, and says nothing of how many loops bring items.
    busy = weight >= fullWeight / LIGHT_PARTS && weight < fullWeight;
    itemsBefore = items;
    items = 0;
    fresh = 0;
  }
}
