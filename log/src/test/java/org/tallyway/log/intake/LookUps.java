package org.tallyway.log.intake;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.client.payout.Resumed;
import org.tallyway.client.payout.WaitingPayouts;
import org.tallyway.log.book.Origin;
import org.tallyway.log.query.Feed;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Json;

/** A node's look-ups, for tests outside this package. */
public record LookUps(Payouts payouts) {
  public CompletableFuture<Map<String, Payout>> find(List<String> ids) {
    return payouts.questions().find(ids);
  }

  public CompletableFuture<List<PaymentResult>> cancel(Loop loop, List<String> ids) {
    return payouts.cancel(loop, ids, false);
  }

  public CompletableFuture<List<PaymentResult>> cancelExactly(Loop loop, List<String> ids) {
    return payouts.cancel(loop, ids, true);
  }

  public CompletableFuture<PayoutPage> list(PayoutFilter filter, Optional<String> cursor) {
    return payouts.questions().list(filter, cursor, () -> false);
  }

  public CompletableFuture<PayoutPage> firstPage(PayoutFilter filter, BooleanSupplier abandoned) {
    return payouts.questions().list(filter, Optional.empty(), abandoned);
  }

  public CompletableFuture<Resumed> resume(List<String> ids) {
    return resume(Origin.OPERATOR.caller(), ids);
  }

  public CompletableFuture<Resumed> resume(String caller, List<String> ids) {
    return payouts.resuming().ids(caller, ids, Map.of());
  }

  public CompletableFuture<Resumed> resumeAsSeen(Payout line) {
    return payouts
        .resuming()
        .ids(
            Origin.OPERATOR.caller(),
            List.of(line.id()),
            Map.of(line.id(), line.particulars().outcomeAtMs()));
  }

  public CompletableFuture<Resumed> resumeBank(String bank) {
    return resumeListed(Origin.OPERATOR.caller(), bank, false);
  }

  public CompletableFuture<Resumed> resumeOverLimit(String caller, String bank) {
    return resumeListed(caller, bank, true);
  }

  /** As {@code payout --resume --bank} does once it is confirmed. */
  private CompletableFuture<Resumed> resumeListed(String caller, String bank, boolean overLimit) {
    var filter = new PayoutFilter(Optional.empty(), true, Duration.ZERO, Optional.of(bank));
    return all(filter, Optional.empty())
        .thenApply(
            all -> WaitingPayouts.read(_ -> new PayoutPage(all, Optional.empty()), overLimit))
        .thenCompose(seen -> payouts.resuming().ids(caller, seen.ids(), seen.seenAtMs()));
  }

  private CompletableFuture<List<Payout>> all(PayoutFilter filter, Optional<String> cursor) {
    return list(filter, cursor)
        .thenCompose(
            page ->
                page.next().isEmpty()
                    ? CompletableFuture.completedFuture(page.payouts())
                    : all(filter, page.next())
                        .thenApply(
                            rest ->
                                Stream.concat(page.payouts().stream(), rest.stream()).toList()));
  }

  /** As {@code GET /v1/payouts?id=} does. */
  public CompletableFuture<Optional<Payout>> lookUp(String id) {
    return payouts.questions().lookUp(id);
  }

  public CompletableFuture<EventPage> poll(Duration wait, BooleanSupplier abandoned) {
    return page(
        new Feed.Wish(Optional.empty(), OptionalInt.empty(), Feed.MOST_EVENTS, wait), abandoned);
  }

  public CompletableFuture<EventPage> events(Optional<String> cursor) {
    return events(cursor, OptionalInt.empty(), Feed.MOST_EVENTS);
  }

  public CompletableFuture<EventPage> events(Optional<String> cursor, OptionalInt lane, int limit) {
    return page(new Feed.Wish(cursor, lane, limit, Duration.ZERO), () -> false);
  }

  private CompletableFuture<EventPage> page(Feed.Wish wish, BooleanSupplier abandoned) {
    return payouts
        .questions()
        .feed()
        .page(wish, abandoned)
        .thenApply(Json::parse)
        .thenApply(EventPage::read);
  }
}
