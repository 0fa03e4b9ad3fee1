package org.tallyway.log.payout;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/** Cancels by id: it spends the id's receipt without paying it, or bars an id that has none. */
record Cancellations(IdSearch search, Courier courier) {
  private static final long RETRY_MILLIS = 1000;

  /** Call it on the loop. */
  CompletableFuture<List<PaymentResult>> cancel(Loop loop, List<String> ids) {
    return search
        .orBar(ids)
        .thenComposeAsync(
            found -> {
              if (ids.stream().anyMatch(found::lacks)) {
                throw Questions.noLeader();
              }
              return spend(loop, found)
                  .thenApply(spent -> ids.stream().map(id -> result(id, found, spent)).toList());
            },
            loop);
  }

  private static PaymentResult result(String id, FoundIds found, Map<String, PaymentResult> spent) {
    Payout payout = found.payouts().get(id);
    return payout == null
        ? new PaymentResult.Barred()
        : spent.getOrDefault(payout.id(), new PaymentResult.InDoubt(payout.reference()));
  }

  /** The gateways' results, by each payout's own id. It omits any whose keys the leader lacks. */
  private CompletableFuture<Map<String, PaymentResult>> spend(Loop loop, FoundIds found) {
    List<Payout> signed =
        found.payouts().values().stream()
            .filter(payout -> !payout.receipt().isEmpty())
            .distinct()
            .sorted(Comparator.comparingInt(Payout::lane).thenComparingLong(Payout::slot))
            .toList();
    List<Courier.Load> loads =
        signed.stream()
            .map(
                payout ->
                    new Courier.Load(new SlotId(payout.lane(), payout.slot()), payout.receipt()))
            .toList();
    return courier
        .cancel(loop, loads)
        .thenApply(
            outcomes -> {
              Map<String, PaymentResult> results = new HashMap<>();
              for (int i = 0; i < signed.size(); i++) {
                results.put(
                    signed.get(i).id(),
                    switch (outcomes.get(i)) {
                      case Outcome.Answered<PaymentResult>(var result) -> result;
                      case Outcome.NotSent<PaymentResult>(String detail) ->
                          new PaymentResult.Retry(
                              PaymentResult.Delay.LEDGER_UNREACHABLE, detail, RETRY_MILLIS);
                      case Outcome.Unknown<PaymentResult> _, Outcome.Unverified<PaymentResult> _ ->
                          new PaymentResult.InDoubt(signed.get(i).reference());
                    });
              }
              return results;
            });
  }
}
