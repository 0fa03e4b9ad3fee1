package org.tallyway.log.windows;

import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Timing;

/**
 * Tells from the board's statuses whether any group is working a lane. One that is seals or
 * reserves a window every second. Only board time counts, so a stalled board proves nothing.
 */
final class Stillness {
  /** The wait is this share of the seal deadline, 3 s, which outlasts an election in the lane. */
  private static final int WAITS_IN_A_DEADLINE = 10;

  private final int lane;
  private final Timing timing;
  private long steps = -1;
  private long sinceMs;

  Stillness(int lane, Timing timing) {
    this.lane = lane;
    this.timing = timing;
  }

  void see(Status status) {
    if (stepsIn(status) > steps) {
      steps = stepsIn(status);
      sinceMs = status.timeMs();
    }
  }

  /** No working lane lets its oldest window pass the margin, and by then a seal cannot wait. */
  boolean isIdle(Status status) {
    see(status);
    return status.timeMs() - sinceMs >= timing.sealMs() / WAITS_IN_A_DEADLINE
        || status.lane(lane).open().stream()
            .anyMatch(open -> status.timeMs() >= open.deadlineMs() - timing.marginMs());
  }

  private long stepsIn(Status status) {
    LaneStatus onBoard = status.lane(lane);
    return onBoard.sealedWindows() + onBoard.reservedWindows();
  }
}
