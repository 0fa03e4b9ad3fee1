package org.tallyway.replication.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.tallyway.runtime.RecentTimes;

/**
 * Says when another voter is so much nearer to the callers and to a quorum that it should lead. It
 * goes by shortest round trips, which load hardly moves.
 */
final class DistanceRule {
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(5).toNanos();

  /** The gain must also be this part of the whole. */
  private static final int LEAST_PART = 6;

  /** Under a load that may be the cause, a gain takes this many times as long to be believed. */
  private static final int OVERLOAD_DOUBT = 40;

  /**
   * If the callers are not beside the other voter either, a gain takes this many times as long.
   * They may be in several sites, whose shares swing for seconds as backlogs drain.
   */
  private static final int SPREAD_DOUBT = 20;

  /** A minute's reviews. */
  private static final int DISTANCES_KEPT = 600;

  private final String self;
  private final Backoff patience = new Backoff(Duration.ofMillis(1500));
  private final Map<String, RecentTimes> distances = new HashMap<>();
  private long fartherNanos;

  DistanceRule(String self) {
    this.self = self;
  }

  /** Call it with each review, whether or not this node leads. */
  void measured(List<Reading.Trip> trips) {
    for (Reading.Trip trip : trips) {
      distances
          .computeIfAbsent(trip.node(), _ -> new RecentTimes(DISTANCES_KEPT))
          .add(trip.least());
    }
  }

  /**
   * Takes a review of a leader, and says whether to hand over.
   *
   * @param callers the callers' round trip to a voter
   * @param bearable whether the load is known not to be too much for a sound leader
   */
  boolean review(
      Survey survey,
      ToLongFunction<String> callers,
      String best,
      boolean bearable,
      long now,
      long elapsed) {
    long own = callers.applyAsLong(self) + survey.leastCommit(self);
    // Neither callers nor a quorum can be nearer by more than the way there. What callers last said
    // may be from a moment when this node was too busy to answer.
    long gain =
        Math.min(
            own - callers.applyAsLong(best) - survey.leastCommit(best),
            2 * survey.distance(self, best));
    long enough = Math.max(LEAST_GAIN_NANOS, own / LEAST_PART);
    long counted = callers.applyAsLong(best) < LEAST_GAIN_NANOS ? elapsed : elapsed / SPREAD_DOUBT;
    if (gain < enough) {
      fartherNanos = 0;
    } else if (sureGain(best, callers.applyAsLong(best)) >= enough
        && survey.strain(best) < gain + survey.strain(self)) {
      fartherNanos += counted;
    } else if (gain > survey.strain(self) + survey.strain(best)) {
      // A queue can lengthen even the shortest round trip, but is seldom as steady as distance.
      fartherNanos += bearable ? counted : elapsed / OVERLOAD_DOUBT;
    }
    return fartherNanos >= patience.nanos(now);
  }

  /** Whether a voter in another site is nearer to the callers than this node's site can be. */
  boolean isNearerCallers(String voter, ToLongFunction<String> callers) {
    return sureGain(voter, callers.applyAsLong(voter)) >= LEAST_GAIN_NANOS;
  }

  /** Callers that are near a distant voter are far from this one, and no load can feign that. */
  private long sureGain(String best, long callersToBest) {
    RecentTimes toBest = distances.get(best);
    return toBest == null ? 0 : toBest.least() - 2 * callersToBest;
  }

  void handedOver(long now) {
    fartherNanos = 0;
    patience.happened(now);
  }

  void forgetTerm() {
    fartherNanos = 0;
  }
}
