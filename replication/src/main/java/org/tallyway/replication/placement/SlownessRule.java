package org.tallyway.replication.placement;

import java.time.Duration;
import org.tallyway.runtime.RecentTimes;

/**
 * Says when a leader is so much slower than another voter would be that it should hand over.
 *
 * <p>An overloaded leader looks slow too, and so would its successor. So slowness counts only under
 * a load that has been carried well before, and only while the other voter is calm.
 */
final class SlownessRule {
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(20).toNanos();

  /** Longer than one pause stays in the readings. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1200).toNanos();

  /**
   * A leader that is held up this much in so many reviews running has had no mere pause. Its
   * callers fall further behind all the while, so it does not wait for the readings to show that.
   */
  private static final long GRAVE_NANOS = Duration.ofMillis(50).toNanos();

  private static final int GRAVE_REVIEWS = 4;

  /** On a busy shared machine every node waits, and one always happens to wait least. */
  private static final int GAIN_OVER_STRAIN = 4;

  /** Bytes a second. Below this a group is only keeping house. */
  static final long LEAST_LOAD = 4096;

  private static final int LOADS_FOR_PROOF = 10;

  /** The end of a plain delay shows in the readings, so it needs no long rest. */
  private static final long SHORT_REST_NANOS = Duration.ofSeconds(3).toNanos();

  private final Backoff rest = new Backoff(Duration.ofSeconds(30));
  private RecentTimes wellLoads = new RecentTimes(LOADS_FOR_PROOF);
  private long provenLoad;
  private long provenThisTerm;
  private long slowNanos;
  private int graveReviews;
  private long restsUntil;
  private long plainDelayNanos = Long.MAX_VALUE;
  private long gaveUpUntil;

  SlownessRule(long now) {
    restsUntil = now;
    gaveUpUntil = now;
  }

  long provenLoad() {
    return provenLoad;
  }

  boolean gaveUpLately(long now) {
    return now - gaveUpUntil < 0;
  }

  /** Whether this load is known not to be too much for a sound leader. */
  boolean isBearable(long load, Survey survey) {
    return load < LEAST_LOAD || 2 * load <= 3 * bearableLoad(survey);
  }

  boolean isResting(long now) {
    return now - restsUntil < 0;
  }

  /** Before each review: how much longer the leader has just waited than its best rival would. */
  void noteHoldUp(long nanos) {
    graveReviews = nanos >= GRAVE_NANOS ? graveReviews + 1 : 0;
  }

  /**
   * Takes a leader's review, {@code elapsed} after the last, and says whether to hand over.
   *
   * @param further how much further the best other voter is from the callers than this one
   */
  boolean review(Survey survey, String self, String best, long further, long load, long elapsed) {
    long gain = survey.usualCommit(self) - survey.usualCommit(best) - Math.max(0, further);
    if (gain < LEAST_GAIN_NANOS) {
      ledWell(load, survey.strain(self));
    }
    boolean slow =
        gain >= Math.max(LEAST_GAIN_NANOS, GAIN_OVER_STRAIN * survey.strain(best))
            && load >= LEAST_LOAD
            && isBearable(load, survey);
    slowNanos = Math.clamp(slowNanos + (slow ? elapsed : -elapsed), 0, PATIENCE_NANOS);
    return slowNanos == PATIENCE_NANOS
        || (slow && graveReviews >= GRAVE_REVIEWS && survey.strain(best) < LEAST_GAIN_NANOS);
  }

  /** Keeps the lead from coming straight back, since a follower's slowness may not show. */
  void handedOver(Survey survey, String self, long now) {
    giveUp(now);
    if (survey.strain(self) < LEAST_GAIN_NANOS) {
      restsUntil = now + SHORT_REST_NANOS;
    } else {
      plainDelayNanos = survey.leastCommit(self) + LEAST_GAIN_NANOS;
    }
  }

  /** A plain delay passes for strain until it has lasted through all of the readings. */
  void reviewRest(Survey survey, String self, long now) {
    if (survey.leastCommit(self) >= plainDelayNanos && survey.strain(self) < LEAST_GAIN_NANOS) {
      plainDelayNanos = Long.MAX_VALUE;
      restsUntil = now + SHORT_REST_NANOS;
    }
  }

  /** A leader that was voted out while it was slow rests too. */
  void forgetTerm(long now) {
    if (slowNanos > 0 && !gaveUpLately(now)) {
      giveUp(now);
    }
    slowNanos = 0;
    graveReviews = 0;
    provenThisTerm = 0;
    wellLoads = new RecentTimes(LOADS_FOR_PROOF);
  }

  private void giveUp(long now) {
    slowNanos = 0;
    graveReviews = 0;
    gaveUpUntil = now + rest.nanos(now);
    restsUntil = gaveUpUntil;
    rest.happened(now);
  }

  private void ledWell(long load, long strain) {
    wellLoads.add(strain < LEAST_GAIN_NANOS ? load : 0);
    if (wellLoads.count() == LOADS_FOR_PROOF) {
      provenThisTerm = Math.max(provenThisTerm, wellLoads.least());
      provenLoad = Math.max(provenLoad, provenThisTerm);
    }
  }

  /** If the last leader was slow and this one has been from the start, the load is to blame. */
  private long bearableLoad(Survey survey) {
    return survey.readings().values().stream().anyMatch(Reading::gaveUp)
        ? provenThisTerm
        : survey.readings().values().stream().mapToLong(Reading::provenLoad).max().orElse(0);
  }
}
