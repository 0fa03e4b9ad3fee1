package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * When batches that are not full may leave. A round costs much the same however little it carries,
 * so without a pace every saving is spent on more rounds (journal/paced-rounds.md).
 *
 * <p>The instants are fixed on the machine's clock, so that they follow those at which busy
 * connections are read. A batch that finds its instant past leaves at once.
 *
 * @param beats how many beats lie between two instants
 * @param fullWeight a batch this heavy gains little by waiting, and does not
 */
public record Pace(IntSupplier beats, int fullWeight) {
  public static final Pace NONE = new Pace(() -> 1, 0);

  public static final Duration BEAT = Duration.ofMillis(5);

  /** Time for the loops to prepare what they have read on the beat. */
  private static final long AFTER_BEAT_NANOS = Duration.ofMillis(1).toNanos();

  /** The first instant after this time. */
  long nextAfter(long nanos) {
    long gap = beats.getAsInt() * BEAT.toNanos();
    return nanos + gap - Math.floorMod(nanos - AFTER_BEAT_NANOS, gap);
  }
}
