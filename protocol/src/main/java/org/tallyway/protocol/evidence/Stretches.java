package org.tallyway.protocol.evidence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Reads from the convictions which windows a lost bond has paid for, as the board reckons it from
 * its sixth level: those of one lane that were sealed near the first range to be missed against it.
 */
public final class Stretches {
  private final Timing timing;

  /** By each bond that has a stretch, the window of that range. */
  private final Map<Long, WindowRecord> centres = new HashMap<>();

  private long lostBond;

  /**
   * @param convictions all of them, in order
   * @param seals gives the record of a range's window
   */
  public Stretches(
      List<Conviction> convictions, Function<Demand.Range, WindowRecord> seals, Timing timing) {
    this.timing = timing;
    for (Conviction each : convictions) {
      long bond = each.charge().bond();
      lostBond = each.forfeited() > 0 ? bond : lostBond;
      if (bond == lostBond && !centres.containsKey(bond)) {
        Misdeeds.missedRangeOf(each).map(seals).ifPresent(centre -> centres.put(bond, centre));
      }
    }
  }

  /** Whether a range that is missed in the second window pays for the first too. */
  public static boolean isNear(WindowRecord window, WindowRecord missed, Timing timing) {
    return window.lane() == missed.lane()
        && Math.abs(window.sealedAtMs() - missed.sealedAtMs()) <= timing.stretchMs();
  }

  public boolean paysFor(WindowRecord window) {
    return centres.entrySet().stream()
        .anyMatch(
            paid ->
                window.reserved().bond() <= paid.getKey()
                    && isNear(window, paid.getValue(), timing));
  }

  /** Whether this bond is forfeited, and has yet to pay for a stretch. */
  public boolean isOwedOne(long bond) {
    return bond == lostBond && !centres.containsKey(bond);
  }

  /**
   * The fewest windows in which a range must be missed, each against a bond of its own, before all
   * of these are paid for.
   */
  public List<WindowRecord> toMiss(Collection<WindowRecord> lost) {
    List<WindowRecord> unpaid =
        lost.stream()
            .filter(window -> !paysFor(window))
            .sorted(
                Comparator.comparingInt(WindowRecord::lane).thenComparingLong(WindowRecord::window))
            .toList();
    List<WindowRecord> chosen = new ArrayList<>();
    while (!unpaid.isEmpty()) {
      WindowRecord first = unpaid.getFirst();
      WindowRecord centre =
          unpaid.stream().takeWhile(each -> isNear(first, each, timing)).toList().getLast();
      chosen.add(centre);
      unpaid = unpaid.stream().dropWhile(each -> isNear(each, centre, timing)).toList();
    }
    return chosen;
  }
}
