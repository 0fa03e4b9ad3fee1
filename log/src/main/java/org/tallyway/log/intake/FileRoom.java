package org.tallyway.log.intake;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.runtime.flow.Pace;

/**
 * How much bulk work may be between the door and the banks. Cash-outs share every stage with it, so
 * it shrinks when their wait rises, and grows while it does not (journal/bulk-by-waits.md). Any
 * thread may use it.
 */
final class FileRoom {
  private static final int ALONE = 8192;

  /** Until a cash-out has been timed. */
  private static final int FIRST = 1024;

  /** A file moves on however slow cash-outs are. */
  private static final int LEAST = 512;

  /**
   * Those on their way between sites delay nobody. This is 40,000 a second more, over the round
   * trips to the lane's quorum, the ledger's and a witness.
   */
  private static final int IN_MILLISECOND_OF_DISTANCE = 3 * 40;

  /** With these two, one round of cash-outs in about twenty is late. */
  private static final int GAIN = 16;

  private static final int PARTS_IN_CUT = 7;

  /** A cut takes this long to show. */
  private static final long BETWEEN_CUTS_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * A wait this long may be a pause of some machine, which no cut would shorten. So it counts only
   * if its round began after the lateness was first seen, and after the last cut.
   */
  private static final long LONG_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  private static final int PARTS_IN_CUT_FOR_LONG_WAIT = 3;

  /** A wait is late if it is over twice the shortest of late, and this much more. */
  private static final long SLACK_NANOS = Pace.BEAT.toNanos();

  /**
   * Bulk work that has lasted lengthens the shortest wait too. So a wait is also late if it is over
   * this, beyond the round trips between sites (journal/bugs/file-outlasts-the-shortest-wait.md).
   */
  private static final long LONGEST_NANOS = Duration.ofMillis(100).toNanos();

  /** Those three, and one to the ledger's leader. */
  private static final int ROUND_TRIPS = 4;

  /** Cash-outs that are this many times as late have a backlog, and want all of the lane. */
  private static final int LATENESS_OF_BACKLOG = 3;

  private static final long INSTANT_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SHORTEST_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private final LongSupplier nanoTime;
  private final Supplier<Duration> quorumDistance;
  private volatile long lastInstantAt;
  private volatile int besideInstant = FIRST;

  /** After a backlog it starts at one round, and doubles with each pass through the lane. */
  private volatile int recovered = 1;

  private boolean backlog;
  private boolean late;
  private long lateSince;
  private long cutAt;
  private long spanBegan;
  private long shortestInSpan = Long.MAX_VALUE;
  private long shortestBefore = Long.MAX_VALUE;

  FileRoom(LongSupplier nanoTime, Supplier<Duration> quorumDistance) {
    this.nanoTime = nanoTime;
    this.quorumDistance = quorumDistance;
    spanBegan = nanoTime.getAsLong();
    cutAt = spanBegan;
    lastInstantAt = spanBegan - INSTANT_MEMORY_NANOS;
  }

  void noteCashOut() {
    if (!isBesideCashOuts()) {
      // The lane may have stood still, or had another leader, so a backlog may be on its way.
      recovered = 1;
    }
    lastInstantAt = nanoTime.getAsLong();
  }

  boolean isBesideCashOuts() {
    return nanoTime.getAsLong() - lastInstantAt < INSTANT_MEMORY_NANOS;
  }

  int rows() {
    if (!isBesideCashOuts()) {
      return most();
    }
    return Math.clamp(besideInstant + onTheWay(), LEAST, most());
  }

  /** The same for new rows, which come one round at a time while cash-outs have a backlog. */
  int newRows() {
    return Math.min(rows(), recovered);
  }

  /** These rows of a file have left the door. */
  synchronized void noteLeft(int rows) {
    if (!backlog || !isBesideCashOuts()) {
      recovered = Math.min(recovered + rows, most());
    }
  }

  private int most() {
    return (int) (ALONE + Math.min(onTheWay(), ALONE));
  }

  private long onTheWay() {
    return IN_MILLISECOND_OF_DISTANCE * quorumDistance.get().toMillis();
  }

  /** Takes how long a round of cash-outs took from the door until it left for its banks. */
  synchronized void noteWait(long nanos) {
    long now = nanoTime.getAsLong();
    if (now - spanBegan >= SHORTEST_MEMORY_NANOS) {
      spanBegan = now;
      shortestBefore = shortestInSpan;
      shortestInSpan = Long.MAX_VALUE;
    }
    shortestInSpan = Math.min(shortestInSpan, nanos);
    long longest = LONGEST_NANOS + ROUND_TRIPS * quorumDistance.get().toNanos();
    boolean veryLate = nanos > longest;
    boolean wasLate = late;
    late = veryLate || nanos > 2 * Math.min(shortestInSpan, shortestBefore) + SLACK_NANOS;
    lateSince = wasLate ? lateSince : now;
    boolean lasts = now - lateSince >= nanos;
    backlog = (backlog || lasts) && nanos > LATENESS_OF_BACKLOG * longest;
    recovered = backlog ? 1 : recovered;
    if (!late) {
      besideInstant = Math.min(besideInstant + GAIN, ALONE);
    } else if (nanos < LONG_WAIT_NANOS) {
      cut(now, BETWEEN_CUTS_NANOS, PARTS_IN_CUT, false);
    } else if (lasts) {
      cut(now, nanos, PARTS_IN_CUT_FOR_LONG_WAIT, veryLate);
    }
  }

  /** Only a very late round takes the room for distance too. */
  private void cut(long now, long sinceLastNanos, int parts, boolean veryLate) {
    if (now - cutAt >= sinceLastNanos) {
      cutAt = now;
      long least = veryLate ? LEAST - onTheWay() : Math.min(besideInstant, LEAST);
      int from = veryLate ? rows() : Math.max(0, besideInstant);
      besideInstant = (int) Math.max(besideInstant - from / parts, least);
    }
  }
}
