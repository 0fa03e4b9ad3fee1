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

  /** A queue may grow for 10 s in which the lane works. */
  private static final int STEPS_OF_GRACE = 20;

  /** Or for 30 s, if the lane has carried this load and is only slower, as a cold leader is. */
  private static final int STEPS_OF_GRACE_AT_USUAL_LOAD = 60;

  private static final double USUAL_LOAD = 1.2;

  /**
   * The grace ends sooner once it has grown by 8 s of the most that the lane is known to carry. A
   * fault brings no more than the usual load, so it cannot do that in less time.
   */
  private static final int STEPS_OF_GROWTH = 16;

  /** In a flood, a ceiling that is pressed against falls at once to 10 s of the lane's work. */
  private static final int STEPS_IN_HIGHEST = 20;

  private static final long CALM_SPAN_NANOS = Duration.ofSeconds(2).toNanos();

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

  /** Whether it has pressed against the ceiling while the lane worked. */
  private boolean overloaded;

  /** The items that have left in this step, less those that have come back. */
  private long left;

  /** The same for a usual step. */
  private double pace;

  /** The new items of a usual step, before any was refused. */
  private double offered;

  private double ceiling = NONE;

  /** By how much the queue has grown in steps in which the lane worked. */
  private long growth;

  private int waitingBefore;

  /** What has left in a step while the queue kept emptying. It is 0 until that has been seen. */
  private double carried;

  private double inLastSpan;
  private long spanBegan;
  private long leftInSpan;

  Overload(long now) {
    spanBegan = now;
  }

  /** The queue has been empty until now. */
  void begin(long now) {
    if (now - spanBegan >= CALM_SPAN_NANOS) {
      // Two spans must show it, since a window takes in the start of an overload too.
      double inStep = (double) leftInSpan * STEP_NANOS / (now - spanBegan);
      carried = Math.max(PACE_KEPT * carried, Math.min(inLastSpan, inStep));
      inLastSpan = inStep;
      spanBegan = now;
      leftInSpan = 0;
    }
    growth = 0;
    waitingBefore = 0;
    stepBegan = now;
    steps = 0;
    pressed = false;
    overloaded = false;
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
    double share = (double) STEP_NANOS / (now - stepBegan);
    // A lane that stands still has a fault, and no pace.
    if (left > 0) {
      // The step that ends a standstill may hold most of that too.
      int grown = steps == 0 ? 0 : waiting - waitingBefore;
      growth += grown;
      pace = usual(pace, left * share);
      offered = ceiling == NONE ? usual(offered, (left + grown) * share) : offered;
      steps++;
      overloaded |= pressed;
      moveCeiling(waiting);
    } else if (ceiling != NONE && !overloaded) {
      // The backlog was draining, so this fault gets a grace of its own.
      ceiling = NONE;
      steps = 0;
      growth = 0;
    }
    stepBegan = now;
    waitingBefore = waiting;
    left = 0;
    pressed = false;
  }

  private double usual(double before, double now) {
    return steps == 0 ? now : PACE_KEPT * before + (1 - PACE_KEPT) * now;
  }

  private void moveCeiling(int waiting) {
    boolean flood = offered > USUAL_LOAD * carried;
    if (ceiling != NONE
        || steps >= (flood ? STEPS_OF_GRACE : STEPS_OF_GRACE_AT_USUAL_LOAD)
        || (carried > 0 && growth > STEPS_OF_GROWTH * Math.max(carried, pace))) {
      double highest = flood ? STEPS_IN_HIGHEST * pace : NONE;
      double lower = pressed ? Math.min(ceiling - pace / 2, highest) : ceiling;
      ceiling = Math.max(STEPS_IN_LOWEST * pace, Math.min(lower, waiting + STEPS_OF_SLACK * pace));
    }
  }
}
