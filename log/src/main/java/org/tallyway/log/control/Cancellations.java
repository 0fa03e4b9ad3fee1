package org.tallyway.log.control;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.Note;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.refs.Cancelling;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;
import org.tallyway.spend.OutcomeRule;

/** Cancels by id: it spends the id's receipt without paying it, or bars an id that has none. */
public record Cancellations(Questions questions, Gateways gateways) {

  private static final long RETRY_MILLIS = 1000;

  /**
   * Call it on the loop.
   *
   * @param unbarred gives the answers for those of the ids with no decision that are to stay free
   */
  public CompletableFuture<List<PaymentResult>> cancel(
      Loop loop,
      List<String> ids,
      Function<List<String>, CompletableFuture<Map<String, PaymentResult>>> unbarred) {
    return questions
        .search()
        .inAnyForm(ids)
        .thenCompose(
            found ->
                unbarred
                    .apply(ids.stream().filter(id -> !found.payouts().containsKey(id)).toList())
                    .thenCompose(answered -> cancelOthers(loop, ids, found, answered)));
  }

  private CompletableFuture<List<PaymentResult>> cancelOthers(
      Loop loop, List<String> ids, FoundIds found, Map<String, PaymentResult> answered) {
    return cancelOrBar(loop, ids.stream().filter(id -> !answered.containsKey(id)).toList(), found)
        .thenApply(List::iterator)
        .thenApply(
            rest ->
                ids.stream()
                    .map(id -> answered.containsKey(id) ? answered.get(id) : rest.next())
                    .toList());
  }

  private CompletableFuture<List<PaymentResult>> cancelOrBar(
      Loop loop, List<String> ids, FoundIds lookedUp) {
    return questions
        .search()
        .barRest(lookedUp, ids)
        .thenComposeAsync(
            found -> {
              if (ids.stream().anyMatch(found::lacks)) {
                throw Questions.noLeader();
              }
              return anyGatewayAnswers(loop, found)
                  .thenComposeAsync(
                      reachable ->
                          reachable
                              ? noteAndSpend(loop, found)
                              : CompletableFuture.completedFuture(allToRetry(found)),
                      loop)
                  .thenApply(spent -> ids.stream().map(id -> result(id, found, spent)).toList());
            },
            loop);
  }

  /** "Retry" must leave nothing done, so it has to be known before the book is told. */
  private CompletableFuture<Boolean> anyGatewayAnswers(Loop loop, FoundIds found) {
    return !found.payouts().isEmpty()
            && found.payouts().values().stream()
                .allMatch(each -> each.outcome() == PaymentOutcome.UNKNOWN)
        ? gateways.anyAnswers(loop)
        : CompletableFuture.completedFuture(true);
  }

  private static Map<String, PaymentResult> allToRetry(FoundIds found) {
    Map<String, PaymentResult> results = new HashMap<>();
    found
        .payouts()
        .values()
        .forEach(each -> results.put(each.id(), retry("No gateway answers this log node.")));
    return results;
  }

  private static PaymentResult retry(String detail) {
    return new PaymentResult.Retry(PaymentResult.Delay.LEDGER_UNREACHABLE, detail, RETRY_MILLIS);
  }

  private CompletableFuture<Map<String, PaymentResult>> noteAndSpend(Loop loop, FoundIds found) {
    List<SlotId> unpaid =
        found.payouts().values().stream()
            .filter(each -> !wasExecuted(each))
            .map(each -> new SlotId(each.lane(), each.slot()))
            .toList();
    return new Cancelling(questions, gateways)
        .note(unpaid)
        .exceptionally(
            _ -> {
              throw unconfirmed();
            })
        .thenComposeAsync(_ -> spend(loop, found), loop)
        .thenComposeAsync(spent -> stopDoubts(loop, found, spent), loop);
  }

  private static Problem unconfirmed() {
    return new Problem(
        503,
        "unknown",
        "The ids may be cancelled, but a lane or the ledger has not confirmed it. Send the request again.");
  }

  private static boolean wasExecuted(Payout payout) {
    return payout.outcome().isCarriedOut() || payout.outcome() == PaymentOutcome.RETURNED;
  }

  private static Map<Integer, List<Payout>> byLane(FoundIds found, Predicate<Payout> which) {
    return found.payouts().values().stream()
        .filter(which)
        .collect(groupingBy(Payout::lane, TreeMap::new, toList()));
  }

  /** Stops those whose cancellation is in doubt, and gives the results afterwards. */
  private CompletableFuture<Map<String, PaymentResult>> stopDoubts(
      Loop loop, FoundIds found, Map<String, PaymentResult> spent) {
    Map<Integer, List<Payout>> byLane =
        byLane(found, payout -> result(payout, spent) instanceof PaymentResult.InDoubt);
    return Questions.all(
            byLane.entrySet().stream()
                .map(each -> stop(loop, each.getKey(), each.getValue()))
                .toList())
        .thenApply(
            recalled -> {
              Map<String, PaymentResult> results = new HashMap<>(spent);
              recalled.stream()
                  .flatMap(List::stream)
                  .forEach(
                      each ->
                          results.put(each.id(), new PaymentResult.Cancelled(each.reference())));
              return results;
            })
        .exceptionally(
            _ -> {
              throw unconfirmed();
            });
  }

  /**
   * The book bars each new try. One that is under way, on any node, only the ledger can stop.
   *
   * @return those that the ledger has as cancelled afterwards
   */
  private CompletableFuture<List<Payout>> stop(Loop loop, int lane, List<Payout> payouts) {
    List<Long> slots = payouts.stream().map(Payout::slot).toList();
    return new Parking(gateways, loop, lane)
        .recall(slots)
        .thenApply(
            parked -> {
              List<PaymentReport> reports =
                  parked.orElseThrow(() -> Problem.unavailable("No gateway reaches the ledger."));
              return IntStream.range(0, payouts.size())
                  .filter(i -> reports.get(i).outcome() == PaymentOutcome.CANCELLED)
                  .mapToObj(payouts::get)
                  .toList();
            });
  }

  /** The leader's side. */
  public static void serveOn(Leaders leaders, Notes notes, LaneAnswers answers) {
    leaders.serve(
        Cancelling.REMEMBER,
        request -> {
          List<Long> slots =
              Decoder.parse(request.body(), in -> in.list(in.remaining(), Decoder::number));
          notes
              .enter(slots.stream().map(slot -> new Note(slot, Note.Next.CANCEL)).toList())
              .thenAcceptAsync(
                  entered -> {
                    if (entered) {
                      answers.reply(request, _ -> {});
                    } else {
                      request.decline("the lane has another leader");
                    }
                  },
                  leaders.loop());
        });
  }

  private static PaymentResult result(String id, FoundIds found, Map<String, PaymentResult> spent) {
    Payout payout = found.payouts().get(id);
    return payout == null ? new PaymentResult.Barred() : result(payout, spent);
  }

  private static PaymentResult result(Payout payout, Map<String, PaymentResult> spent) {
    PaymentResult heard = spent.get(payout.id());
    PaymentOutcome known = payout.outcome();
    if (heard == null && wasExecuted(payout)) {
      return new PaymentResult.AlreadySpent(payout.reference(), known == PaymentOutcome.RECORDED);
    }
    return heard == null ? new PaymentResult.InDoubt(payout.reference()) : heard;
  }

  /** The gateways' results, by each payout's own id. It omits any whose keys the leader lacks. */
  private CompletableFuture<Map<String, PaymentResult>> spend(Loop loop, FoundIds found) {
    List<Payout> signed =
        found.payouts().values().stream()
            .filter(payout -> !payout.receipt().isEmpty())
            .distinct()
            .sorted(Comparator.comparingInt(Payout::lane).thenComparingLong(Payout::slot))
            .toList();
    List<String> receipts = signed.stream().map(Payout::receipt).toList();
    return CancelRequest.send(gateways, loop, receipts, CancelRequest.Effort.INSISTING)
        .thenApply(
            outcomes -> {
              Map<String, PaymentResult> results = new HashMap<>();
              for (int i = 0; i < signed.size(); i++) {
                results.put(signed.get(i).id(), onceNoted(signed.get(i), outcomes.get(i)));
              }
              return results;
            });
  }

  /** The book has the cancellation of one that has not ended, so "retry" would be false of it. */
  private static PaymentResult onceNoted(Payout payout, Outcome<PaymentResult> outcome) {
    var inDoubt = new PaymentResult.InDoubt(payout.reference());
    PaymentResult heard =
        switch (outcome) {
          case Outcome.Answered<PaymentResult>(var result) -> result;
          case Outcome.NotSent<PaymentResult>(String detail) -> retry(detail);
          case Outcome.Unknown<PaymentResult> _, Outcome.Unverified<PaymentResult> _ -> inDoubt;
        };
    return heard instanceof PaymentResult.Retry && !OutcomeRule.hasEnded(payout.outcome())
        ? inDoubt
        : heard;
  }
}
