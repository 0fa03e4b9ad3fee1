package org.tallyway.log.payout;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.Note;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.spend.OutcomeRule;

/** Cancels by id: it spends the id's receipt without paying it, or bars an id that has none. */
record Cancellations(Questions questions, Courier courier, Gateways gateways) {
  private static final RpcMethod REMEMBER = RpcMethod.of("log.payouts.cancelling", Role.LOG);
  private static final long RETRY_MILLIS = 1000;
  private static final Duration NOTING_PATIENCE = Duration.ofSeconds(1);

  /** Call it on the loop. */
  CompletableFuture<List<PaymentResult>> cancel(Loop loop, List<String> ids) {
    return questions
        .search()
        .orBar(ids)
        .thenComposeAsync(
            found -> {
              if (ids.stream().anyMatch(found::lacks)) {
                throw Questions.noLeader();
              }
              return noteIfPrompt(loop, found, Cancellations::isNotedFirst)
                  .thenComposeAsync(_ -> spend(loop, found), loop)
                  .thenCompose(spent -> remember(loop, found, spent))
                  .thenComposeAsync(
                      spent ->
                          noteIfPrompt(
                                  loop,
                                  found,
                                  payout ->
                                      payout.outcome() == PaymentOutcome.UNKNOWN
                                          && result(payout, spent)
                                              instanceof PaymentResult.Cancelled)
                              .thenApply(_ -> spent),
                      loop)
                  .thenApply(spent -> ids.stream().map(id -> result(id, found, spent)).toList());
            },
            loop);
  }

  /**
   * The book has a cancellation before the ledger does, since a rollback may take it from that. If
   * the ledger is silent the answer may be "retry", which must leave nothing done.
   */
  private static boolean isNotedFirst(Payout payout) {
    return payout.outcome() != PaymentOutcome.UNKNOWN && !OutcomeRule.hasEnded(payout.outcome());
  }

  /** A lane that takes no notes, as while it catches up, must not hold up a cancellation. */
  private CompletableFuture<?> noteIfPrompt(Loop loop, FoundIds found, Predicate<Payout> which) {
    var over = new CompletableFuture<Boolean>();
    Loop.Timer timer = loop.schedule(NOTING_PATIENCE, () -> over.complete(true));
    var _ =
        Questions.all(
                byLane(found, which).entrySet().stream()
                    .map(each -> note(each.getKey(), each.getValue()))
                    .toList())
            .whenCompleteAsync(
                (_, _) -> {
                  timer.cancel();
                  over.complete(true);
                },
                loop);
    return over;
  }

  private CompletableFuture<JsonValue> note(int lane, List<Payout> payouts) {
    return questions.ask(
        lane, REMEMBER, out -> out.list(payouts, (to, each) -> to.number(each.slot())));
  }

  private static Map<Integer, List<Payout>> byLane(FoundIds found, Predicate<Payout> which) {
    return found.payouts().values().stream()
        .filter(which)
        .collect(groupingBy(Payout::lane, TreeMap::new, toList()));
  }

  /**
   * Has the lanes send none again whose cancellation is in doubt, and cancel each if they can.
   * Gives the results afterwards.
   */
  private CompletableFuture<Map<String, PaymentResult>> remember(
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
              throw new Problem(
                  503,
                  "unknown",
                  "The ids may be cancelled, but a lane or the ledger has not confirmed it. Send the request again.");
            });
  }

  /**
   * The book bars each new try. One that is under way, on any node, only the ledger can stop.
   *
   * @return those that the ledger has as cancelled afterwards
   */
  private CompletableFuture<List<Payout>> stop(Loop loop, int lane, List<Payout> payouts) {
    List<Long> slots = payouts.stream().map(Payout::slot).toList();
    return note(lane, payouts)
        .thenComposeAsync(_ -> new Parking(gateways, loop, lane).recall(slots), loop)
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
  static void serveOn(Leaders leaders, Notes notes, LaneAnswers answers) {
    leaders.serve(
        REMEMBER,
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
    if (heard == null && (known.isCarriedOut() || known == PaymentOutcome.RETURNED)) {
      return new PaymentResult.AlreadySpent(payout.reference(), known == PaymentOutcome.RECORDED);
    }
    return heard == null || (heard instanceof PaymentResult.Retry && isNotedFirst(payout))
        ? new PaymentResult.InDoubt(payout.reference())
        : heard;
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
