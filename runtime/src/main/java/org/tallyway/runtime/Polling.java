package org.tallyway.runtime;

import java.time.Duration;

/**
 * Tells one thread that has run out of work whether to look again or to sleep. A payment passes
 * between threads over twenty times, and waking one costs more than the work that it then does. So
 * a thread stays awake while its work comes close together and no other thread wants its processor.
 */
final class Polling {
  /** A look takes a microsecond. One that took this long was put aside for another thread. */
  private static final long CROWDED_NANOS = Duration.ofMillis(1).toNanos();

  private static final long BACK_OFF_NANOS = Duration.ofMillis(5).toNanos();

  /** The usual gap follows about this many of the latest. */
  private static final int GAPS_REMEMBERED = 16;

  /** One long silence counts for no more than this many limits, so that it is soon forgotten. */
  private static final int LONGEST_GAP_IN_LIMITS = 4;

  private final long limitNanos;
  private long usualGapNanos;
  private long idleSince;
  private long crowdedUntil;
  private boolean worked = true;
  private boolean begun;

  /** The thread sleeps after {@code limit} with no work, or at once if that is zero. */
  Polling(Duration limit) {
    limitNanos = limit.toNanos();
    usualGapNanos = LONGEST_GAP_IN_LIMITS * limitNanos;
    idleSince = System.nanoTime();
    crowdedUntil = idleSince;
  }

  void foundWork() {
    worked = true;
  }

  /** False means sleep, and whatever then wakes the thread counts as work. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  boolean lookAgain() {
    if (!begun && limitNanos > 0) {
      begun = true;
      ShortTurns.forThisThread();
      ProcessorSplit.notePaying();
    }
    long now = System.nanoTime();
    if (worked) {
      long gap = Math.min(now - idleSince, LONGEST_GAP_IN_LIMITS * limitNanos);
      usualGapNanos += (gap - usualGapNanos) / GAPS_REMEMBERED;
      idleSince = now;
    }
    worked = usualGapNanos >= limitNanos || now - idleSince >= limitNanos || now - crowdedUntil < 0;
    if (worked) {
      return false;
    }
    Thread.yield();
    long back = System.nanoTime();
    if (back - now > CROWDED_NANOS) {
      crowdedUntil = back + BACK_OFF_NANOS;
    }
    return true;
  }
}
