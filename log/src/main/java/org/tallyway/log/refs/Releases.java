package org.tallyway.log.refs;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.spend.OutcomeRule;

/**
 * What some holds have given to their workers, so that it may be held again.
 *
 * @param takers by each hold's id
 */
record Releases(Map<String, Reservations> takers, FoundIds found) {
  static final Releases NONE = new Releases(Map.of(), FoundIds.NONE);

  /**
   * What a hold keeps from its worker at most.
   *
   * @param leavingMinor how much of that is on its way there
   * @param unsureMinor how much more a lost entry may have released
   */
  record Kept(long minor, long leavingMinor, long unsureMinor) {}

  /** It fails as {@link Questions} does. */
  static CompletableFuture<Releases> of(Questions questions, List<Payout> holds) {
    return LostRefs.reservations(questions, holds, Link.REF)
        .thenCompose(
            takers ->
                questions
                    .search()
                    .exactly(
                        takers.values().stream()
                            .flatMap(each -> each.parts().stream())
                            .map(ReservedPart::id)
                            .toList())
                    .thenApply(found -> new Releases(takers, found)));
  }

  /** {@code isStale} says whether a part's id has had its time to be logged. */
  Kept keptBy(Decision hold, Payout payout, Predicate<ReservedPart> isStale) {
    Reservations known = takers.getOrDefault(hold.id(), Reservations.NONE);
    long kept = Link.REF.limitOf(hold, payout.remarks().returnedMinor());
    long leaving = 0;
    long unsure = known.mayLackParts() ? kept : 0;
    for (ReservedPart part : known.parts()) {
      Payout logged = found.payouts().get(part.id());
      if (logged == null) {
        leaving += found.lacks(part.id()) && !isStale.test(part) ? part.minor() : 0;
        continue;
      }
      Decision taker = logged.decision().orElse(null);
      if (found.isLost(part.id())
          && (logged.outcome().isCarriedOut() || !OutcomeRule.hasEnded(logged.outcome()))) {
        // It may have been a claw-back, which leaves the worker nothing to hold again.
        unsure = Math.min(kept, unsure + part.minor());
      }
      if (taker == null || !taker.kind().paysWorker() || !Link.REF.binds(taker, hold)) {
        continue;
      }
      if (logged.outcome().isCarriedOut()) {
        long given =
            taker.currency().equals(hold.currency())
                ? Link.REF.limitOf(taker, logged.remarks().returnedMinor())
                : kept;
        kept = Math.max(0, kept - given);
      } else if (!OutcomeRule.hasEnded(logged.outcome())) {
        leaving += part.minor();
      }
    }
    leaving = Math.min(kept, leaving);
    return new Kept(kept, leaving, Math.min(kept - leaving, unsure));
  }
}
