package org.tallyway.log.link;

import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;

/**
 * The one judge of whether a payout may leave past the stops, to a gateway or as a whole receipt.
 * The dispatcher asks it before each try, and every answer before it shows a private part. What has
 * passed it already, {@code StopSweep} takes back or names (journal/one-gate-for-stops.md). Any
 * thread may ask.
 */
public record Gate(Lane lane, Calendar clock) {
  /**
   * As they are now. A row that has passed them need not be compared again until their mark
   * changes.
   */
  public Stops stops() {
    return lane.newestStops().orElseThrow();
  }

  public boolean covers(Decision decision) {
    return stops().cover(decision, clock);
  }

  /**
   * The same, where reading the decision costs something.
   *
   * @param decision empty if it cannot be read, and so cannot be paid either
   */
  public boolean covers(Supplier<Optional<Decision>> decision) {
    return !stops().areNone() && decision.get().filter(this::covers).isPresent();
  }

  /** Whether it can tell a payout that is covered from one that it only cannot rule out. */
  public boolean isSure() {
    return stops().isWhole() && clock.reachedMillis() > 0;
  }

  /**
   * Whether a stop holds it back, or a limit does. One that a stop has caught outlasts the stop.
   */
  public boolean holds(Tracked payout, Supplier<Optional<Decision>> decision) {
    return !payout.isFinished() && (payout.heldBack() || payout.isOverLimit() || covers(decision));
  }
}
