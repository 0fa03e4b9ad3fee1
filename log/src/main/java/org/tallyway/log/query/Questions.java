package org.tallyway.log.query;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.ref.RefRule;
import org.tallyway.protocol.decision.PaymentOutcome;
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

  /** The slots in a leader's page whose entries are lost for good, so that they have no id. */
  static final String GIVEN_UP = "given_up";

  /** In every answer, so that a node that cannot hear the board leaves no lane out of a list. */
  static final String CEDED_BELOW = "ceded_below";

  private static final Pattern LIST_CURSOR = Pattern.compile("([0-9]{1,4})-([0-9]{1,15})");

  /** A gateway's news, and a log node's, each leave 50 ms after the answer that told it. */
  public static final Duration NEWS_ON_ITS_WAY = Duration.ofMillis(250);

  private final WorkingLanes working;
  private final Leaders leaders;
  private final IntConsumer count;

  public Questions(WorkingLanes working, Leaders leaders) {
    this(working, leaders, _ -> {});
  }

  private Questions(WorkingLanes working, Leaders leaders, IntConsumer count) {
    this.working = working;
    this.leaders = leaders;
    this.count = count;
  }

  /**
   * The same, but {@code count} is given 1 as each question leaves, and -1 once it has ended and
   * those that follow from its answer have left.
   */
  public Questions countedBy(IntConsumer count) {
    return new Questions(working, leaders, count);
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

  public Feed feed() {
    return new Feed(this, working, leaders);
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
    return feed()
        .lanesKnown(lane + 1)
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

  /** A leader cannot read an id without its bank's key, and no cursor may pass over one unread. */
  private static void requireNamed(JsonValue page, String items) {
    List<Long> givenUp = page.list(GIVEN_UP, JsonValue::number);
    if (page.get(items).list().stream()
        .anyMatch(item -> item.text("id").isEmpty() && !givenUp.contains(item.number("slot")))) {
      throw keyMissing();
    }
  }

  static Problem keyMissing() {
    return Problem.unavailable("A lane's leader lacks a bank's key. See `tallyway status`.");
  }

  public CompletableFuture<JsonValue> ask(int lane, RpcMethod method, Wire question) {
    return call(
        lane,
        method,
        question,
        body -> {
          JsonValue reply = Json.parse(body);
          working.atLeast(reply.count(CEDED_BELOW));
          return reply;
        });
  }

  <T> CompletableFuture<T> call(
      int lane, RpcMethod method, Wire question, Function<byte[], T> read) {
    var answer = new CompletableFuture<T>();
    count.accept(1);
    leaders.call(
        lane,
        method,
        question.toBytes(),
        (result, _) -> {
          if (result instanceof RpcResult.Reply(byte[] body) && BoundedReads.isRefusal(body)) {
            answer.completeExceptionally(Problem.overloaded());
          } else if (result instanceof RpcResult.Reply(byte[] body)) {
            answer.complete(read.apply(body));
          } else {
            answer.completeExceptionally(noLeader());
          }
          count.accept(-1);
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

  static Problem badCursor() {
    return Problem.badRequest("'after' must be the 'next' of an earlier answer.");
  }
}
