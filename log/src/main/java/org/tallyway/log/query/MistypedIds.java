package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Respelt;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Slips;

/**
 * Checks the ids of a cancellation that no decision has. "Barred" lets the wage be paid another
 * way, so it is not said of an id that looks like a slip, or like a decision's in another spelling.
 */
public record MistypedIds(Respellings respellings, IdSearch search) {
  private static final long RETRY_MILLIS = 5000;
  private static final String WAY_ON =
      " If this is the id that you mean, send \"exact\": true, or give --exact-ids.";

  /** The answers for those that must not be barred. It fails as {@link Questions} does. */
  public CompletableFuture<Map<String, PaymentResult>> among(List<String> ids) {
    return ids.isEmpty()
        ? completedFuture(Map.of())
        : respellings
            .amongCancelled(ids)
            .thenCompose(
                respelt ->
                    search
                        .exactly(respelt.heldAs().values().stream().sorted().toList())
                        .thenApply(twins -> answers(ids, respelt, twins)));
  }

  private static Map<String, PaymentResult> answers(
      List<String> ids, Respelt respelt, FoundIds twins) {
    Map<String, PaymentResult> answers = new HashMap<>();
    for (String id : ids) {
      // The bar would be on the composed form, so another form is no slip here.
      Optional<String> slip = Slips.inId(IdForms.composed(id));
      if (respelt.found().contains(id)) {
        answers.put(
            id,
            refusal(
                logged(Optional.ofNullable(respelt.heldAs().get(id)).map(twins.payouts()::get))));
      } else if (slip.isPresent()) {
        answers.put(id, refusal("No new decision can have this id: " + slip.get() + "."));
      } else if (respelt.unchecked().contains(id)) {
        answers.put(
            id,
            new PaymentResult.Retry(
                PaymentResult.Delay.OVERLOADED,
                "The log cannot yet read whether a decision has this id in another spelling. After an upgrade, that lasts until every lane has run long enough to mark its old ids. Otherwise see `tallyway stores show`."
                    + WAY_ON,
                RETRY_MILLIS));
      }
    }
    return answers;
  }

  private static String logged(Optional<Payout> twin) {
    return twin.map(
            its ->
                "No decision has this id, but one has the id %s, and its outcome is %s. Cancel that one if you mean it."
                    .formatted(its.id(), its.outcome().code()))
        .orElse(
            "No decision has this id, but one has it with other capitals, accents, dashes or marks. Take the id from your own records or from `tallyway search`, and cancel that.");
  }

  private static PaymentResult refusal(String why) {
    return new PaymentResult.Refused(
        PaymentResult.Refusal.INVALID_RECEIPT,
        "Nothing was cancelled or barred. " + why + WAY_ON,
        true);
  }
}
