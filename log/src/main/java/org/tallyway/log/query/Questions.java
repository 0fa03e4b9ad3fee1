package org.tallyway.log.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.ref.RefRule;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Puts questions about payouts to the leaders of their lanes. Any thread may ask. A future fails
 * only with a {@link Problem}.
 */
public final class Questions {
  /** Marks a leader's answer to a search for which the ledger's word could not be had. */
  static final String NO_LEDGER = "no_ledger";

  /** Marks a leader's answer to a cursor that counts more events than its lane has had. */
  static final String BEYOND_END = "beyond_end";

  /** The slots in a leader's page whose entries are lost for good, so that they have no id. */
  static final String GIVEN_UP = "given_up";

  /** In every answer, so that a node that cannot hear the board leaves no lane out of a list. */
  static final String CEDED_BELOW = "ceded_below";

  private static final Pattern LIST_CURSOR = Pattern.compile("([0-9]{1,4})-([0-9]{1,15})");

  private static final Duration EVENT_PAUSE = Duration.ofMillis(100);

  /** A gateway's news, and a log node's, each leave 50 ms after the answer that told it. */
  public static final Duration NEWS_ON_ITS_WAY = Duration.ofMillis(250);

  private final WorkingLanes working;
  private final Leaders leaders;

  public Questions(WorkingLanes working, Leaders leaders) {
    this.working = working;
    this.leaders = leaders;
  }

  /**
   * One decision, for a caller who may just have been told its outcome. If it seems to be under
   * way, it is read again once that news has had time to be recorded.
   */
  public CompletableFuture<Optional<Payout>> lookUp(String id) {
    Supplier<CompletableFuture<Optional<Payout>>> read =
        () ->
            search()
                .inAnyForm(LaneAnswers.LOOK_UP, List.of(id))
                .thenApply(FoundIds::payouts)
                .thenApply(found -> Optional.ofNullable(found.get(id)).map(Questions::forEngine));
    return read.get()
        .thenCompose(
            first -> {
              PaymentOutcome outcome = first.map(Payout::outcome).orElse(PaymentOutcome.UNKNOWN);
              if (outcome != PaymentOutcome.AT_BANK && outcome != PaymentOutcome.IN_DOUBT) {
                return CompletableFuture.completedFuture(first);
              }
              var later = new CompletableFuture<Boolean>();
              leaders.loop().schedule(NEWS_ON_ITS_WAY, () -> later.complete(true));
              return later.thenCompose(_ -> read.get());
            });
  }

  /**
   * The decisions with these ids, in any Unicode form, leaving out any that has no slot. Their
   * receipts are whole, and so not for an engine to see.
   */
  public CompletableFuture<Map<String, Payout>> find(List<String> ids) {
    return search().inAnyForm(ids).thenApply(FoundIds::payouts);
  }

  private static Payout forEngine(Payout payout) {
    boolean withheld =
        payout.asked()
            && payout
                .decision()
                .filter(decision -> RefRule.withholdsReceipt(decision, payout.outcome()))
                .isPresent();
    return withheld ? payout.withoutPrivatePart() : payout;
  }

  public IdSearch search() {
    return new IdSearch(this, working);
  }

  static <T> List<T> listed(List<JsonValue> pages, String field, Function<JsonValue, T> read) {
    return pages.stream().flatMap(page -> page.list(field, read).stream()).toList();
  }

  /**
   * The next payouts that pass the filter. The page is empty only at the end of the list, or once
   * its caller has gone.
   */
  public CompletableFuture<PayoutPage> list(
      PayoutFilter filter, Optional<String> cursor, BooleanSupplier abandoned) {
    Matcher at = LIST_CURSOR.matcher(cursor.orElse("0-0"));
    if (!at.matches()) {
      throw badCursor();
    }
    int lane = Integer.parseInt(at.group(1));
    long slot = Long.parseLong(at.group(2));
    return lanesKnown(lane + 1)
        .thenCompose(
            lanes -> {
              if (lane < lanes) {
                return list(filter, lane, slot, abandoned);
              }
              if (lane > lanes || slot > 0) {
                throw badCursor();
              }
              // Another node may know of a lane that has taken no id yet.
              return CompletableFuture.completedFuture(new PayoutPage(List.of(), Optional.empty()));
            });
  }

  /**
   * How many lanes there are. Before a cursor is called false for naming more, the first lane is
   * asked: this node may have missed an amendment, but no lane takes an id until that one cedes.
   */
  private CompletableFuture<Integer> lanesKnown(int named) {
    return named <= working.added()
        ? CompletableFuture.completedFuture(working.added())
        : ask(0, LaneAnswers.EVENTS, FeedPlace.START).thenApply(_ -> working.added());
  }

  private CompletableFuture<PayoutPage> list(
      PayoutFilter filter, int lane, long slot, BooleanSupplier abandoned) {
    return ask(lane, LaneAnswers.LIST, new PayoutFilter.From(filter, slot))
        .thenCompose(
            page -> {
              if (page.has(NO_LEDGER)) {
                throw Problem.unavailable("No gateway could say what became of these payments.");
              }
              List<Payout> payouts = page.list("payouts", json -> forEngine(Payout.read(json)));
              requireNamed(page, "payouts");
              int nextLane = page.has("next") ? lane : lane + 1;
              long nextSlot = page.has("next") ? page.number("next") : 0;
              boolean ended = nextLane >= working.count();
              return payouts.isEmpty() && !ended && !abandoned.getAsBoolean()
                  ? list(filter, nextLane, nextSlot, abandoned)
                  : CompletableFuture.completedFuture(
                      new PayoutPage(
                          payouts,
                          ended ? Optional.empty() : Optional.of(nextLane + "-" + nextSlot)));
            });
  }

  /** The events after a cursor, which has a place for each lane. It waits for the first. */
  public CompletableFuture<EventPage> events(
      Optional<String> cursor, Duration wait, BooleanSupplier abandoned) {
    String[] counts = cursor.filter(text -> !text.isEmpty()).orElse("0").split("\\.", -1);
    if (counts.length > Genesis.MAX_LANES) {
      throw badCursor();
    }
    List<FeedPlace> seen =
        Stream.of(counts)
            .map(text -> FeedPlace.parse(text).orElseThrow(Questions::badCursor))
            .toList();
    long deadline = leaders.loop().nanoTime() + wait.toNanos();
    BooleanSupplier mayWait =
        () -> leaders.loop().nanoTime() - deadline < 0 && !abandoned.getAsBoolean();
    return lanesKnown(seen.size())
        .thenCompose(
            lanes -> {
              if (seen.stream().skip(lanes).anyMatch(place -> place.seen() > 0)) {
                throw badCursor();
              }
              var page = new CompletableFuture<EventPage>();
              poll(seen.stream().limit(lanes).toList(), mayWait, page);
              return page;
            });
  }

  private void poll(
      List<FeedPlace> cursor, BooleanSupplier mayWait, CompletableFuture<EventPage> page) {
    List<FeedPlace> seen = new ArrayList<>(cursor);
    seen.addAll(Collections.nCopies(Math.max(0, working.count() - seen.size()), FeedPlace.START));
    // A lane with no leader holds up no other lane's events.
    List<CompletableFuture<JsonValue>> replies =
        IntStream.range(0, seen.size())
            .mapToObj(lane -> ask(lane, LaneAnswers.EVENTS, seen.get(lane)))
            .map(Questions::withNamedEvents)
            .toList();
    all(replies)
        .whenComplete(
            (_, failure) -> {
              List<JsonValue> pages =
                  replies.stream()
                      .filter(reply -> !reply.isCompletedExceptionally())
                      .map(CompletableFuture::join)
                      .toList();
              if (pages.stream().anyMatch(each -> each.has(BEYOND_END))) {
                page.completeExceptionally(badCursor());
                return;
              }
              List<PayoutEvent> events = listed(pages, "events", PayoutEvent::read);
              if (events.isEmpty() && mayWait.getAsBoolean()) {
                leaders.loop().schedule(EVENT_PAUSE, () -> poll(seen, mayWait, page));
              } else if (events.isEmpty() && failure != null) {
                page.completeExceptionally(failure);
              } else {
                pages.forEach(
                    each ->
                        seen.set(
                            each.count("lane"), FeedPlace.parse(each.text("next")).orElseThrow()));
                page.complete(
                    new EventPage(
                        events,
                        seen.stream().map(FeedPlace::text).collect(Collectors.joining("."))));
              }
            });
  }

  private static CompletableFuture<JsonValue> withNamedEvents(CompletableFuture<JsonValue> reply) {
    return reply.thenApply(
        page -> {
          if (!page.has(BEYOND_END)) {
            requireNamed(page, "events");
          }
          return page;
        });
  }

  /** A leader cannot read an id without its bank's key, and no cursor may pass over one unread. */
  private static void requireNamed(JsonValue page, String items) {
    List<Long> givenUp = page.list(GIVEN_UP, JsonValue::number);
    if (page.get(items).list().stream()
        .anyMatch(item -> item.text("id").isEmpty() && !givenUp.contains(item.number("slot")))) {
      throw Problem.unavailable("A lane's leader lacks a bank's key. See `tallyway status`.");
    }
  }

  public CompletableFuture<JsonValue> ask(int lane, RpcMethod method, Wire question) {
    var answer = new CompletableFuture<JsonValue>();
    leaders.call(
        lane,
        method,
        question.toBytes(),
        (result, _) -> {
          if (result instanceof RpcResult.Reply(byte[] body) && BoundedReads.isRefusal(body)) {
            answer.completeExceptionally(Problem.overloaded());
          } else if (result instanceof RpcResult.Reply(byte[] body)) {
            JsonValue reply = Json.parse(body);
            working.atLeast(reply.count(CEDED_BELOW));
            answer.complete(reply);
          } else {
            answer.completeExceptionally(noLeader());
          }
        });
    return answer;
  }

  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  public static Problem noLeader() {
    return Problem.unavailable(
        "A lane has no leader, has yet to hear from the board, or may lack some of its history. See `tallyway status`.");
  }

  private static Problem badCursor() {
    return Problem.badRequest("'after' must be the 'next' of an earlier answer.");
  }
}
