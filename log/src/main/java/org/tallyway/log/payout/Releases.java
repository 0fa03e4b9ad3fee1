package org.tallyway.log.payout;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.spend.OutcomeRule;

/**
 * What some holds have given to their workers, so that it may be held again.
 *
 * @param takers by each hold's id
 */
record Releases(Map<String, List<ReservedPart>> takers, FoundIds found) {
  static final Releases NONE = new Releases(Map.of(), FoundIds.NONE);

  /** What a hold keeps from its worker, and how much of that is on its way there. */
  record Kept(long minor, long leavingMinor) {}

  /** It fails as {@link Questions} does. */
  static CompletableFuture<Releases> of(Questions questions, List<Payout> holds) {
    return Reserving.parts(questions, holds, Link.REF)
        .thenCompose(
            takers ->
                questions
                    .search()
                    .exactly(
                        takers.values().stream()
                            .flatMap(List::stream)
                            .map(ReservedPart::id)
                            .toList())
                    .thenApply(found -> new Releases(takers, found)));
  }

  /** {@code isStale} says whether a part's id has had its time to be logged. */
  Kept keptBy(Payout payout, Predicate<ReservedPart> isStale) {
    Decision hold = payout.decision().orElseThrow();
    long kept = Link.REF.limitOf(hold, payout.remarks().returnedMinor());
    long leaving = 0;
    for (ReservedPart part : takers.getOrDefault(hold.id(), List.of())) {
      Payout logged = found.payouts().get(part.id());
      if (logged == null) {
        leaving += found.lacks(part.id()) && !isStale.test(part) ? part.minor() : 0;
        continue;
      }
      Decision taker = logged.decision().orElse(null);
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
    return new Kept(kept, Math.min(kept, leaving));
  }
}
