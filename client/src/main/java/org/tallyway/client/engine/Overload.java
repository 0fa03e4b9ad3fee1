package org.tallyway.client.engine;

import java.time.Duration;

/**
 * Tells a lane that is offered more than it carries from one that is catching up after a fault.
 * Both have long queues, but only the first keeps growing. So a queue that has lasted gets a
 * ceiling, which follows it down. While it presses against that, the ceiling sinks to a short wait.
 * See journal/above-capacity.md.
 */
final class Overload {
  private static final long STEP_NANOS = Duration.ofMillis(500).toNanos();

  /** A queue may grow for 10 s in which the lane works. A cold leader is slow for half of that. */
  private static final int STEPS_OF_GRACE = 20;

  /**
   * The grace ends sooner once it has grown by 8 s of the most that the lane is known to carry. A
   * fault brings no more than the usual load, so it cannot do that in less time.
   */
  private static final int STEPS_OF_GROWTH = 16;

  /** A ceiling that is pressed against falls at once to 10 s of the lane's work. */
  private static final int STEPS_IN_HIGHEST = 20;

  private static final long CALM_SPAN_NANOS = Duration.ofSeconds(1).toNanos();

  /** The ceiling is never under 3 s of the lane's work. */
  private static final int STEPS_IN_LOWEST = 6;

  /** It is this many steps' work above the queue, which moves in lumps. */
  private static final int STEPS_OF_SLACK = 2;

  /** One slow step must not pass for the lane's pace. */
  private static final double PACE_KEPT = 0.75;

  private static final double NONE = Double.POSITIVE_INFINITY;

  private long stepBegan;
  private long steps;
  private boolean pressed;

  /** The items that have left in this step, less those that have come back. */
  private long left;

  /** The same for a usual step. */
  private double pace;

  private double ceiling = NONE;

  /** By how much the queue has grown in steps in which the lane worked. */
  private long growth;

  private int waitingBefore;

  /** What has left in a step while the queue kept emptying. It is 0 until that has been seen. */
  private double carried;

  private long spanBegan;
  private long leftInSpan;

  Overload(long now) {
    spanBegan = now;
  }

  /** The queue has been empty until now. */
  void begin(long now) {
    if (now - spanBegan >= CALM_SPAN_NANOS) {
      carried = Math.max(PACE_KEPT * carried, (double) leftInSpan * STEP_NANOS / (now - spanBegan));
      spanBegan = now;
      leftInSpan = 0;
    }
    growth = 0;
    waitingBefore = 0;
    stepBegan = now;
    steps = 0;
    pressed = false;
    left = 0;
    ceiling = NONE;
  }

  void left(int items) {
    left += items;
    leftInSpan += items;
  }

  void cameBack(int items) {
    left -= items;
  }

  /** Whether to refuse a new call, with this many items waiting. */
  boolean refuses(int waiting) {
    pressed |= waiting >= ceiling;
    return waiting >= ceiling;
  }

  /** Call it several times a second while any item waits. */
  void review(int waiting, long now) {
    if (now - stepBegan < STEP_NANOS) {
      return;
    }
    // A lane that stands still has a fault, and no pace.
    if (left > 0) {
      double inStep = (double) left * STEP_NANOS / (now - stepBegan);
      pace = steps++ == 0 ? inStep : PACE_KEPT * pace + (1 - PACE_KEPT) * inStep;
      // The step that ends a standstill may hold most of that too.
      growth += steps > 1 ? waiting - waitingBefore : 0;
      if (carried > 0 && growth > STEPS_OF_GROWTH * Math.max(carried, pace)) {
        steps = Math.max(steps, STEPS_OF_GRACE);
      }
      if (steps >= STEPS_OF_GRACE) {
        double lower = pressed ? Math.min(ceiling - pace / 2, STEPS_IN_HIGHEST * pace) : ceiling;
        ceiling =
            Math.max(STEPS_IN_LOWEST * pace, Math.min(lower, waiting + STEPS_OF_SLACK * pace));
      }
    }
    stepBegan = now;
    waitingBefore = waiting;
    left = 0;
    pressed = false;
  }
}
