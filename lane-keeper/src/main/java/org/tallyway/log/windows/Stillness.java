package org.tallyway.log.windows;

import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Timing;

/**
 * Tells from the board's statuses when any other group that works a lane must have stopped. One
 * that is cut off from the board fills its windows until their margin, so silence proves nothing
 * sooner. Only board time counts, so a stalled board proves nothing either.
 */
final class Stillness {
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
    return status.timeMs() - sinceMs >= timing.sealMs() - timing.marginMs()
        || isSealPressing(status);
  }

  boolean isSealPressing(Status status) {
    return status.lane(lane).open().stream()
        .anyMatch(open -> status.timeMs() >= open.deadlineMs() - timing.marginMs());
  }

  private long stepsIn(Status status) {
    LaneStatus onBoard = status.lane(lane);
    return onBoard.sealedWindows() + onBoard.reservedWindows();
  }
}
