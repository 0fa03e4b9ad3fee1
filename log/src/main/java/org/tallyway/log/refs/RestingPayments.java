package org.tallyway.log.refs;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * A {@code pay} rests while it is withheld, or listed as never sent. It cannot leave on a verdict
 * from before then.
 */
final class RestingPayments {
  private RestingPayments() {}

  static boolean isPay(Payout payout) {
    return payout.decision().filter(decision -> decision.kind() == Kind.PAY).isPresent();
  }

  /** Their ids. It fails as {@link Questions} does. */
  static CompletableFuture<Set<String>> among(Questions questions, FoundIds found) {
    List<String> unsent =
        found.payouts().values().stream()
            .filter(each -> each.outcome() == PaymentOutcome.NOT_SENT && isPay(each))
            .map(Payout::id)
            .distinct()
            .toList();
    if (unsent.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    // This look-up gives only the public part of a receipt that is withheld.
    return questions
        .search()
        .inAnyForm(LaneAnswers.FIND_AS_TOLD, unsent)
        .thenApply(
            now ->
                now.payouts().values().stream()
                    .filter(RestingPayments::rests)
                    .map(Payout::id)
                    .collect(Collectors.toSet()));
  }

  private static boolean rests(Payout payout) {
    return payout.outcome() == PaymentOutcome.NOT_SENT
        && (payout.remarks().reason().filter(WaitReason::isResumable).isPresent()
            || (!payout.receipt().isEmpty() && !payout.hasWholeReceipt()));
  }
}
