package org.tallyway.log.windows;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Whether a leader may log more rows and still seal in good time. A seal hashes its window's rows,
 * so it cannot pass them in any queue. Instead those queues are kept to a few seconds of work. See
 * journal/seals-before-payouts.md. Used on the replica's loop.
 */
public final class SealRoom {
  /** No cash-out is logged while a closed window has waited this long for its seal. */
  private static final long MOST_LAG_NANOS = Duration.ofSeconds(2).toNanos();

  /** A file stops sooner. A seal this late also shows how many rows the lane can seal. */
  private static final long LATE_NANOS = Duration.ofMillis(1500).toNanos();

  /** A window is filled for this long, and one whose seal takes less doubles the room. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** After a late seal, only this much work is let in at a time. */
  private static final long WORK_AHEAD_NANOS = Duration.ofSeconds(3).toNanos();

  /** A seal can be late for reasons that are not its rows. */
  private static final long LEAST_ROWS = 4096;

  private static final long UNLIMITED = Integer.MAX_VALUE;

  /** A lane that has stood still has not fallen behind. */
  private static final long LONGEST_STEP_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * The closing of all windows below one.
   *
   * @param rows how many had been logged by then
   * @param unsealed how many of those had no seal
   * @param first whether no earlier window was waiting
   */
  private record Closing(long below, long atNanos, long rows, long unsealed, boolean first) {}

  private final Deque<Closing> waiting = new ArrayDeque<>();
  private long closed;
  private long reviewedAt;
  private long runningNanos;

  /** A wait behind an earlier leader's windows, as after a restart, shows no rate. */
  private long othersSealedAt;

  private long rows;
  private long sealedRows;
  private long room = UNLIMITED;

  SealRoom(long now) {
    reviewedAt = now;
  }

  /** A file leaves a quarter of the room to cash-outs. */
  public boolean admits(boolean instant) {
    return lagNanos() <= (instant ? MOST_LAG_NANOS : LATE_NANOS)
        && rows - sealedRows < (instant ? room : room - room / 4);
  }

  /** Windows that hold none of this leader's rows are ahead of all that it logs. */
  private long lagNanos() {
    for (Closing closing : waiting) {
      if (closing.unsealed() > 0) {
        return runningNanos - closing.atNanos();
      }
    }
    return 0;
  }

  public void logged(int more) {
    rows += more;
  }

  /**
   * Call it often, while this replica leads.
   *
   * @param workedOut how many windows need no more work before the board can have their seals
   */
  void review(long closedNow, long workedOut, long now) {
    runningNanos += Math.min(now - reviewedAt, LONGEST_STEP_NANOS);
    reviewedAt = now;
    if (closedNow > closed) {
      closed = closedNow;
      waiting.add(new Closing(closed, runningNanos, rows, rows - sealedRows, waiting.isEmpty()));
    }
    while (!waiting.isEmpty() && waiting.element().below() <= workedOut) {
      sealed(waiting.remove());
    }
  }

  private void sealed(Closing closing) {
    sealedRows = closing.rows();
    long took = runningNanos - closing.atNanos();
    if (closing.unsealed() == 0) {
      othersSealedAt = runningNanos;
    }
    long forRows = Math.min(took, runningNanos - othersSealedAt);
    if (forRows > LATE_NANOS) {
      long fits = closing.unsealed() * WORK_AHEAD_NANOS / (WINDOW_NANOS + forRows);
      room = Math.clamp(fits, LEAST_ROWS, room);
    } else if (took < WINDOW_NANOS && closing.first()) {
      room = Math.min(2 * room, UNLIMITED);
    }
  }

  /** Another replica leads. */
  void forget() {
    waiting.clear();
    closed = 0;
    sealedRows = rows;
    room = UNLIMITED;
  }
}
