package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Ask;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;

/**
 * Records that the engine wants a decision paid that already has its slot, before the receipt is
 * given. So every payout that is acknowledged is in the book. No repeat gets the whole receipt of a
 * decision that is withheld.
 */
final class Asks {
  /** A ticket whose id has this place. */
  record Asking(Ticket ticket, Placement placement, DecisionResult.Issued whole) {
    /** The book may lag, so only the ledger can say that it is still unsent. */
    DecisionResult recorded() {
      return NoReceiptResults.lookUp(ticket.id(), Decisions.LOOK_UP_FIRST);
    }

    DecisionResult onlyReported() {
      return NoReceiptResults.lookUp(ticket.id(), Decisions.LOOK_UP);
    }
  }

  private final Lane lane;
  private final PayoutRules rules;
  private final Loop loop;
  private final Executor readers;

  Asks(Lane lane, PayoutRules rules, Loop loop, Executor readers) {
    this.readers = readers;
    this.lane = lane;
    this.rules = rules;
    this.loop = loop;
  }

  /** Finishes the tickets. Any thread. */
  void record(List<Asking> askings) {
    Map<Boolean, List<Asking>> byWish =
        askings.stream()
            .collect(Collectors.partitioningBy(asking -> asking.ticket().handling().asked()));
    look(byWish.getOrDefault(false, List.of()), () -> CompletableFuture.completedFuture(true));
    // An earlier request for the same payout may be in the book, and never have been answered.
    look(byWish.getOrDefault(true, List.of()), lane::whenLasting);
  }

  private void look(List<Asking> askings, Supplier<CompletableFuture<Boolean>> mayTell) {
    if (askings.isEmpty()) {
      return;
    }
    List<Long> slots = askings.stream().map(asking -> asking.placement().slot()).toList();
    lane.readBook(book -> book.get(slots), (_, known) -> known, readers)
        .thenCompose(known -> mayTell.get().thenApply(may -> known.filter(_ -> may)))
        .thenAcceptAsync(
            known ->
                known.ifPresentOrElse(
                    tracked -> sort(askings, tracked),
                    () ->
                        finish(askings, asking -> NoReceiptResults.noLeader(asking.ticket().id()))),
            loop);
  }

  private void sort(List<Asking> askings, List<Optional<Tracked>> known) {
    List<Asking> news = new ArrayList<>();
    List<Asking> barredNews = new ArrayList<>();
    for (int i = 0; i < askings.size(); i++) {
      Asking asking = askings.get(i);
      Optional<Tracked> tracked = known.get(i);
      if (!asking.ticket().handling().asked()) {
        asking
            .ticket()
            .finish(
                tracked
                    .filter(Tracked::withheld)
                    .map(had -> NoReceiptResults.withheld(asking.whole(), had))
                    .orElse(asking.whole()));
      } else if (!asking.ticket().handling().origin().batch().isEmpty()) {
        // A request that names a batch must send nothing, and an id joins none after it was logged.
        String id = asking.ticket().id();
        asking
            .ticket()
            .finish(
                tracked.filter(had -> had.asked() || had.isFinished()).isPresent()
                    ? asking.onlyReported()
                    : NoReceiptResults.outsideBatch(id));
      } else if (tracked.filter(this::isOnItsWay).isPresent()) {
        asking.ticket().finish(OnItsWay.of(asking.whole()));
      } else if (tracked
          .filter(had -> (had.asked() && rules.barsRepeat(had)) || had.hasGoneOut())
          .isPresent()) {
        asking.ticket().finish(asking.onlyReported());
      } else if (tracked.filter(Tracked::asked).isPresent()) {
        asking.ticket().finish(asking.recorded());
      } else {
        (tracked.filter(rules::isBarred).isPresent() ? barredNews : news).add(asking);
      }
    }
    if (!news.isEmpty()) {
      loop.execute(() -> submit(news, Asking::recorded));
    }
    if (!barredNews.isEmpty()) {
      loop.execute(() -> submit(barredNews, Asking::onlyReported));
    }
  }

  private boolean isOnItsWay(Tracked had) {
    return had.asked()
        && (had.outcome() == PaymentOutcome.AT_BANK || !(had.handedBack() || had.hasGoneOut()))
        && !rules.barsRepeat(had)
        && !had.awaitsRef()
        && !had.withheld()
        && !rules.isOlder(had, rules.firstTry());
  }

  private void submit(List<Asking> askings, Function<Asking, DecisionResult> onceRecorded) {
    List<Ask> asks =
        askings.stream()
            .map(asking -> new Ask(asking.placement(), asking.ticket().handling()))
            .toList();
    lane.submit(new Command.AskToPay(rules.clock().millis(), asks).toBytes())
        .thenCompose(this::onceLasting)
        .thenAccept(
            outcome ->
                finish(
                    askings,
                    asking ->
                        switch (outcome) {
                          case Outcome.Applied<?> _ -> onceRecorded.apply(asking);
                          case Outcome.NotLeader<?> _, Outcome.Refused<?> _ ->
                              NoReceiptResults.noLeader(asking.ticket().id());
                          case Outcome.Unknown<?> _ ->
                              NoReceiptResults.leaderChanged(asking.ticket().id());
                        }));
  }

  private <R> CompletableFuture<Outcome<R>> onceLasting(Outcome<R> outcome) {
    return outcome instanceof Outcome.Applied
        ? lane.whenLasting().thenApply(lasts -> lasts ? outcome : new Outcome.Unknown<>())
        : CompletableFuture.completedFuture(outcome);
  }

  private static void finish(List<Asking> askings, Function<Asking, DecisionResult> result) {
    askings.forEach(asking -> asking.ticket().finish(result.apply(asking)));
  }
}
