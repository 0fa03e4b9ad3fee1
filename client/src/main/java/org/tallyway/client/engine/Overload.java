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

  /** The queue has been empty until now. */
  void begin(long now) {
    stepBegan = now;
    steps = 0;
    pressed = false;
    left = 0;
    ceiling = NONE;
  }

  void left(int items) {
    left += items;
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
      if (steps >= STEPS_OF_GRACE) {
        double lower = pressed ? ceiling - pace / 2 : ceiling;
        ceiling =
            Math.max(STEPS_IN_LOWEST * pace, Math.min(lower, waiting + STEPS_OF_SLACK * pace));
      }
    }
    stepBegan = now;
    left = 0;
    pressed = false;
  }
}
