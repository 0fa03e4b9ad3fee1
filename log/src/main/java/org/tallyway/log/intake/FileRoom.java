package org.tallyway.log.intake;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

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

  private static final int GAIN = 16;
  private static final int PARTS_IN_CUT = 7;

  /** A cut takes this long to show. */
  private static final long BETWEEN_CUTS_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * Late rounds may be a pause of some machine, which no cut would shorten. So they count only once
   * all have been late for this long, and for as long as the last one took.
   */
  private static final long LONG_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  private static final int PARTS_IN_CUT_FOR_LONG_WAIT = 3;

  /** A wait is late if it is over twice the shortest of late, and this much more. */
  private static final long SLACK_NANOS = Duration.ofMillis(15).toNanos();

  /**
   * Bulk work that has lasted lengthens the shortest wait too. So a wait is also late if it is over
   * this, beyond the round trips between sites (journal/bugs/file-outlasts-the-shortest-wait.md).
   */
  private static final long LONGEST_NANOS = Duration.ofMillis(100).toNanos();

  /** To the ledger's leader, its quorum and a witness. A claim needs at least the second. */
  private static final int MOST_ROUND_TRIPS_IN_CLAIM = 3;

  /** Cash-outs that are this many times as late have a backlog, and want all of the lane. */
  private static final int LATENESS_OF_BACKLOG = 3;

  /** Cash-outs also have a backlog if most that came in this long had queued at their callers. */
  private static final long ARRIVALS_SPAN_NANOS = Duration.ofMillis(200).toNanos();

  /** A new leader compiles its code for about 4 s, and cash-outs need all that it can do. */
  private static final long ONE_ROUND_AFTER_TAKEOVER_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long DOUBLING_AFTER_TAKEOVER_NANOS = Duration.ofMillis(750).toNanos();
  private static final int DOUBLINGS_AFTER_TAKEOVER = 6;

  private static final long INSTANT_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SHORTEST_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private final LongSupplier nanoTime;
  private final Supplier<Duration> quorumDistance;
  private volatile long lastInstantAt;
  private volatile long tookOverAt;
  private volatile int besideInstant = FIRST;

  /** After a backlog it starts at one round, and doubles with each pass through the lane. */
  private volatile int recovered = 1;

  private boolean backlog;
  private boolean backlogOutside;
  private long arrivalsSince;

  /** The rows that have been held back since then, less those that have not. */
  private long heldBackMajority;

  private boolean late;
  private long lateSince;
  private long cutAt;
  private final Shortest shortestWait = new Shortest();
  private final Shortest shortestClaim = new Shortest();

  /** The least of the last 5 to 10 s. */
  private static final class Shortest {
    private long span;
    private long inSpan = Long.MAX_VALUE;
    private long before = Long.MAX_VALUE;

    long with(long nanos, long now) {
      if (now / SHORTEST_MEMORY_NANOS != span) {
        span = now / SHORTEST_MEMORY_NANOS;
        before = inSpan;
        inSpan = Long.MAX_VALUE;
      }
      inSpan = Math.min(inSpan, nanos);
      return Math.min(inSpan, before);
    }
  }

  FileRoom(LongSupplier nanoTime, Supplier<Duration> quorumDistance) {
    this.nanoTime = nanoTime;
    this.quorumDistance = quorumDistance;
    cutAt = nanoTime.getAsLong();
    arrivalsSince = cutAt;
    lastInstantAt = cutAt - INSTANT_MEMORY_NANOS;
    tookOverAt = cutAt - Duration.ofDays(1).toNanos();
  }

  /** This node has just begun to lead a lane that had many cash-outs. */
  void noteTakeover() {
    tookOverAt = nanoTime.getAsLong();
  }

  void noteCashOut() {
    if (!isBesideCashOuts()) {
      // The lane may have stood still, or had another leader, so a backlog may be on its way.
      recovered = 1;
    }
    lastInstantAt = nanoTime.getAsLong();
  }

  /** The wait inside is bounded by pushing back, so it does not show a queue before the door. */
  synchronized void noteArrivals(int rows, boolean heldBack) {
    long now = nanoTime.getAsLong();
    heldBackMajority += heldBack ? rows : -rows;
    if (now - arrivalsSince >= ARRIVALS_SPAN_NANOS) {
      boolean had = backlogOutside;
      backlogOutside = heldBackMajority > 0;
      arrivalsSince = now;
      heldBackMajority = 0;
      recovered = backlogOutside ? 1 : recovered;
      if (backlogOutside && !had) {
        // Or the file would come back to the room that made the backlog.
        cut(now, 0, PARTS_IN_CUT_FOR_LONG_WAIT, false);
      }
    }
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
    return Math.min(rows(), Math.min(recovered, mostAfterTakeover()));
  }

  private int mostAfterTakeover() {
    long since = nanoTime.getAsLong() - tookOverAt - ONE_ROUND_AFTER_TAKEOVER_NANOS;
    long doublings = since < 0 ? 0 : 1 + since / DOUBLING_AFTER_TAKEOVER_NANOS;
    return isBesideCashOuts() && doublings < DOUBLINGS_AFTER_TAKEOVER
        ? 1 + Admission.ROUND * ((1 << doublings) - 1)
        : Integer.MAX_VALUE;
  }

  /** These rows of a file have left the door. */
  synchronized void noteLeft(int rows) {
    if (!(backlog || backlogOutside) || !isBesideCashOuts()) {
      recovered = Math.min(recovered + rows, most());
    }
  }

  private int most() {
    return (int) (ALONE + Math.min(onTheWay(), ALONE));
  }

  private long onTheWay() {
    return IN_MILLISECOND_OF_DISTANCE * quorumDistance.get().toMillis();
  }

  /**
   * Takes how long a round of cash-outs took from the door until it left for its banks, and how
   * much of that it spent at the payment side.
   */
  synchronized void noteWait(long nanos, long claimNanos) {
    long now = nanoTime.getAsLong();
    long shortest = shortestWait.with(nanos, now);
    long trip = quorumDistance.get().toNanos();
    long claim = shortestClaim.with(claimNanos, now);
    long longest = LONGEST_NANOS + trip + Math.clamp(claim, trip, MOST_ROUND_TRIPS_IN_CLAIM * trip);
    boolean veryLate = nanos > longest;
    boolean wasLate = late;
    late = veryLate || nanos > 2 * shortest + SLACK_NANOS;
    lateSince = wasLate ? lateSince : now;
    boolean lasts = now - lateSince >= Math.max(nanos, LONG_WAIT_NANOS);
    backlog = (backlog || lasts) && nanos > LATENESS_OF_BACKLOG * longest;
    recovered = backlog ? 1 : recovered;
    if (!late) {
      besideInstant = Math.min(besideInstant + GAIN, ALONE);
    } else if (lasts && nanos < LONG_WAIT_NANOS) {
      cut(now, BETWEEN_CUTS_NANOS, PARTS_IN_CUT, false);
    } else if (lasts) {
      cut(now, nanos, PARTS_IN_CUT_FOR_LONG_WAIT, veryLate);
    }
  }

  /** Only a very late round takes the room for distance too, and most of it if a cut has failed. */
  private void cut(long now, long sinceLastNanos, int parts, boolean veryLate) {
    if (now - cutAt >= sinceLastNanos) {
      boolean failed = veryLate && cutAt - lateSince > 0;
      cutAt = now;
      long least = veryLate ? LEAST - onTheWay() : Math.min(besideInstant, LEAST);
      int from = veryLate ? rows() : Math.max(0, besideInstant);
      besideInstant =
          (int) Math.max(besideInstant - (failed ? from - from / parts : from / parts), least);
    }
  }
}
