package org.tallyway.runtime.http;

import java.util.OptionalLong;

/**
 * One spell in which an {@link InFlightLimit} falls since requests stay too long. A queue shortens
 * in step with what is in flight. If the stay does not, the path has grown longer, and a lower
 * limit would only cost throughput. Any thread may use it.
 */
final class Shrinking {
  private static final double LESS_HELD = 0.75;
  private static final double HARDLY_SHORTER = 0.9;

  /** Some reviews, and then the requests that entered once clearly less was in flight. */
  private static final class Step {
    long reviews;
    long heldBytes;
    long passedBytes;
    long spanNanos;
    OptionalLong fellAt = OptionalLong.empty();
    long later;
    long laterStaysNanos;
  }

  private Step step = new Step();
  private long mostHeldBytes;

  synchronized void left(long enteredAt, long now) {
    if (step.fellAt.isPresent() && enteredAt - step.fellAt.getAsLong() > 0) {
      step.later++;
      step.laterStaysNanos += now - enteredAt;
    }
  }

  /**
   * Takes what is in flight at a review, and what has left in the span since the last one. Gives
   * the path's length once that has proved to be the cause.
   */
  synchronized OptionalLong reviewed(long held, long passed, long span, long now) {
    mostHeldBytes = Math.max(mostHeldBytes, held);
    if (step.later > 0) {
      long stay = step.laterStaysNanos / step.later;
      // Not the stays that were seen, since the first to leave a growing queue have hardly stayed.
      double before =
          (double) step.heldBytes / step.reviews * step.spanNanos / Math.max(1, step.passedBytes);
      if (stay > HARDLY_SHORTER * before) {
        return OptionalLong.of(stay);
      }
      step = new Step();
    }
    if (step.fellAt.isEmpty()) {
      if (step.reviews > 0 && held <= LESS_HELD * step.heldBytes / step.reviews) {
        step.fellAt = OptionalLong.of(now);
      } else {
        step.reviews++;
        step.heldBytes += held;
        step.passedBytes += passed;
        step.spanNanos += span;
      }
    }
    return OptionalLong.empty();
  }

  synchronized long mostHeldBytes() {
    return mostHeldBytes;
  }
}
