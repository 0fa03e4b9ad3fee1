package org.tallyway.log.refs;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.spend.OutcomeRule;

/**
 * What a resumed decision may take of the lost one that its {@code ref} names. The reservations
 * have that one's amount if anything followed it before the loss. If not, a person's word shows
 * only that there was enough for one, so no other may have a part.
 *
 * @param held the lost decision's reservations
 * @param rivals the others that those name
 */
record LostShare(Decision follower, Payout lost, Reservations held, FoundIds rivals) {
  private static final RefVerdict AMOUNT_LOST =
      new RefVerdict.Never(
          DecisionResult.Refusal.OVER_REF,
          "the amount of the decision that ref names is lost, and another has taken from it; if more is due, send that without a ref",
          true);

  /** Of two that ask at once, the lane gives the part to one. */
  ReservationOrder order() {
    List<ReservedPart> corrected = new ArrayList<>();
    List<String> unlogged = new ArrayList<>();
    for (ReservedPart part : others(held)) {
      Payout rival = rivals.payouts().get(part.id());
      if (rival == null) {
        unlogged.add(part.id());
      } else if (rival.outcome() != PaymentOutcome.UNKNOWN) {
        long taken =
            hasFailed(rival) ? 0 : rival.decision().map(this::takenBy).orElse(part.minor());
        if (taken < part.minor() || (taken > part.minor() && rival.outcome().isCarriedOut())) {
          corrected.add(new ReservedPart(part.id(), taken));
        }
      }
    }
    return new ReservationOrder(
        lost.slot(),
        Link.REF,
        Optional.empty(),
        limit(),
        Optional.empty(),
        unlogged,
        corrected,
        List.of(new ReservedPart(follower.id(), takenBy(follower))));
  }

  /** It is refused only for what was executed, since any other part may yet be freed. */
  RefVerdict verdict(Reservations after) {
    long wanted = takenBy(follower);
    long executed = ReservedPart.sum(others(after).stream().filter(this::isExecuted).toList());
    if (wanted > 0 && executed + wanted > limit()) {
      return held.outline().isEmpty()
          ? AMOUNT_LOST
          : RefRule.overRef(Math.max(0, limit() - executed), true);
    }
    boolean hasItsPart =
        after.parts().stream()
            .anyMatch(part -> part.id().equals(follower.id()) && part.minor() >= wanted);
    return wanted == 0 || hasItsPart ? new RefVerdict.Go() : Reserving.CONTESTED;
  }

  private long limit() {
    return held.outline()
        .map(outline -> Link.REF.limitOf(outline, lost.remarks().returnedMinor()))
        .orElse(follower.amountMinor());
  }

  /** A payment takes only from a hold, and the whole of one in another currency. */
  private long takenBy(Decision taker) {
    Optional<Decision> source = held.outline();
    if (taker.kind() == Kind.HOLD
        || (taker.kind() == Kind.PAY
            && source.filter(its -> its.kind() != Kind.HOLD).isPresent())) {
      return 0;
    }
    return source
        .filter(its -> !its.currency().equals(taker.currency()))
        .orElse(taker)
        .amountMinor();
  }

  private List<ReservedPart> others(Reservations all) {
    return all.parts().stream().filter(part -> !part.id().equals(follower.id())).toList();
  }

  private boolean isExecuted(ReservedPart part) {
    Payout rival = rivals.payouts().get(part.id());
    return rival != null && rival.outcome().isCarriedOut();
  }

  private static boolean hasFailed(Payout rival) {
    return OutcomeRule.hasEnded(rival.outcome()) && !rival.outcome().isCarriedOut();
  }
}
