package org.tallyway.log.link;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Race;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.spend.OutcomeRule;

/** The way to the gateways from each of a log node's loops. It follows changes to their list. */
public final class Gateways {
  public static final Duration QUERY_PATIENCE = Duration.ofSeconds(3);

  public static final Duration FOLLOW_PATIENCE = Duration.ofSeconds(2);
  private static final Duration REVIEW = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofMillis(300);
  private static final int MOST_ASKED = 3;
  private static final String BINARY = "application/octet-stream";

  private final Supplier<Endpoints.Service> service;
  private final Function<Loop, GatewayLink.Clients> opening;
  private final Map<Loop, GatewayLink> links = new ConcurrentHashMap<>();

  /**
   * @param service gives {@link Endpoints.Service#UNUSED} while this node has no gateway token
   */
  public Gateways(
      Supplier<Endpoints.Service> service, Function<Loop, GatewayLink.Clients> opening) {
    this.service = service;
    this.opening = opening;
  }

  /** Makes the way from this loop before any payout needs it, and again when the list changes. */
  public void prepare(Loop loop) {
    Runnable review =
        () -> {
          if (areKnown()) {
            link(loop).followList();
          }
        };
    loop.execute(review);
    loop.every(REVIEW, review);
  }

  /**
   * Finds out which of a lane's gateways answer, before this loop gives them work. What took the
   * last leader has often taken gateways too. Any thread may call.
   */
  public void callRoll(Loop loop, int lane) {
    loop.execute(
        () -> {
          if (areKnown()) {
            link(loop).callRoll(lane);
          }
        });
  }

  public boolean areKnown() {
    return !service.get().urls().isEmpty();
  }

  /** Throws the 503 unless this node can call them. */
  public void require() {
    if (!areKnown()) {
      throw Problem.unavailable(
          "This log node cannot call the gateways. Put their token in its keys/gateway.token.");
    }
  }

  /**
   * Makes a repeatable call in binary: a POST if it has a body. It asks a few more gateways while
   * no answer is {@code enough}, and then gives the last. Any thread may call.
   */
  public <T> CompletableFuture<Optional<T>> exchange(
      Loop loop,
      String path,
      Optional<Wire> body,
      Function<Decoder, T> reader,
      Predicate<T> enough) {
    return race(loop, path, body, bytes -> Decoder.parse(bytes, reader), enough);
  }

  /** The same for a GET in JSON, where any answer is enough. */
  <T> CompletableFuture<Optional<T>> get(Loop loop, String path, Function<JsonValue, T> reader) {
    return race(loop, path, Optional.empty(), bytes -> reader.apply(Json.parse(bytes)), _ -> true);
  }

  private <T> CompletableFuture<Optional<T>> race(
      Loop loop,
      String path,
      Optional<Wire> body,
      Function<byte[], T> reader,
      Predicate<T> enough) {
    if (!areKnown()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var last = new AtomicReference<Optional<T>>(Optional.empty());
    var question =
        new Race.Question<Optional<T>, T>() {
          @Override
          public void ask(int turn, Consumer<Optional<T>> done) {
            call(loop, path, body, QUERY_PATIENCE, reader, done);
          }

          @Override
          public Optional<T> read(Optional<T> answer) {
            last.updateAndGet(earlier -> answer.or(() -> earlier));
            return answer.filter(enough);
          }
        };
    int turns = Math.min(MOST_ASKED, service.get().urls().size());
    return CompletableFuture.supplyAsync(() -> Race.run(loop, turns, 0, SILENCE, question), loop)
        .thenCompose(race -> race)
        .thenApply(end -> end.map(Race.Won::reply).or(last::get));
  }

  /** Whether one takes this node's calls, whatever the state of the ledger. Call it on the loop. */
  public CompletableFuture<Boolean> anyAnswers(Loop loop) {
    if (!areKnown()) {
      return CompletableFuture.completedFuture(false);
    }
    var heard = new CompletableFuture<Optional<Boolean>>();
    call(loop, "/v1/banks", Optional.empty(), QUERY_PATIENCE, _ -> true, heard::complete);
    return heard.thenApply(Optional::isPresent);
  }

  /** Call it on that loop. */
  public GatewayLink link(Loop loop) {
    return links.computeIfAbsent(loop, _ -> new GatewayLink(loop, service, opening.apply(loop)));
  }

  /** The ledger's word on each slot, or {@code UNKNOWN}. It calls back on the loop. */
  public void reports(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    reports(loop, slots, QUERY_PATIENCE, done);
  }

  void reports(
      Loop loop, List<SlotId> slots, Duration patience, Consumer<List<PaymentReport>> done) {
    ask(loop, "outcomes", slots, patience, done);
  }

  /**
   * What may be told of each slot, given what the book has. A rollback that lost a payment may have
   * lost its return too, and the gateways then refuse to list the returns.
   */
  public void toTell(
      Loop loop,
      List<SlotId> slots,
      List<PaymentReport> known,
      Duration patience,
      Consumer<List<PaymentReport>> done) {
    reports(
        loop,
        slots,
        patience,
        present -> {
          List<PaymentReport> told = new ArrayList<>();
          List<Integer> onlyInBook = new ArrayList<>();
          for (int i = 0; i < slots.size(); i++) {
            told.add(OutcomeRule.toTell(known.get(i), present.get(i)));
            if (told.get(i).outcome() == PaymentOutcome.PAID
                && present.get(i).outcome() == PaymentOutcome.IN_DOUBT) {
              onlyInBook.add(i);
            }
          }
          if (onlyInBook.isEmpty()) {
            done.accept(told);
            return;
          }
          SlotId first = slots.get(onlyInBook.getFirst());
          call(
              loop,
              ReturnState.PATH + "?lane=" + first.lane() + "&slot=" + first.slot(),
              Optional.empty(),
              patience,
              _ -> true,
              listed -> {
                if (listed.isEmpty()) {
                  onlyInBook.forEach(i -> told.set(i, PaymentReport.UNKNOWN));
                }
                done.accept(told);
              });
        });
  }

  /**
   * As {@link #reports}, except that {@code AT_BANK} means that a gateway or a bank is at work on
   * it.
   */
  public void follow(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    ask(loop, "follow", slots, FOLLOW_PATIENCE, done);
  }

  /** The same, once the ledger has parked the slots, or has lifted that. */
  void park(Loop loop, List<SlotId> slots, boolean parked, Consumer<List<PaymentReport>> done) {
    order(loop, parked ? "park" : "unpark", slots, done);
  }

  /** The same, once these cancelled payouts are parked, and out of any file that has not left. */
  void recall(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    ask(loop, "recall", slots, QUERY_PATIENCE, done);
  }

  /** The same, once those that have not left are on their way back to being unsent. */
  public void takeBack(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    order(loop, "take-back", slots, done);
  }

  /** A lane's facts after a cursor, if a gateway gives any. It completes on the loop. */
  public CompletableFuture<Optional<FactPage>> facts(
      Loop loop, int lane, String after, boolean patient) {
    if (!areKnown()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var heard = new CompletableFuture<Optional<FactPage>>();
    call(
        loop,
        FactPage.PATH + "?lane=" + lane + "&patient=" + (patient ? 1 : 0) + "&after=" + after,
        Optional.empty(),
        QUERY_PATIENCE,
        body -> Decoder.parse(body, FactPage::decode),
        heard::complete);
    return heard;
  }

  /** Asks one gateway, once. Empty if it gives no answer that can be read. */
  private <T> void call(
      Loop loop,
      String path,
      Optional<Wire> body,
      Duration timeout,
      Function<byte[], T> reader,
      Consumer<Optional<T>> done) {
    link(loop)
        .ask(
            gateway ->
                body.map(Wire::toBytes)
                    .map(
                        bytes ->
                            Request.post(gateway, path, bytes, timeout).withBody(BINARY, bytes))
                    .orElse(Request.get(gateway, path, timeout)),
            _ -> {},
            result -> done.accept(bodyOf(result, reader)));
  }

  private static <T> Optional<T> bodyOf(HttpResult result, Function<byte[], T> reader) {
    try {
      return result instanceof HttpResult.Answered(Response reply) && reply.status() == 200
          ? Optional.of(reader.apply(reply.body()))
          : Optional.empty();
    } catch (InvalidException | JsonException garbled) {
      return Optional.empty();
    }
  }

  /**
   * Looks how far the ledger has got, and has every try of the order say that. One that is held up,
   * as behind a cut, then undoes none that this log has given since.
   */
  private void order(
      Loop loop, String route, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    if (slots.isEmpty() || !areKnown() || !SameRelease.isFinished()) {
      ask(loop, route, slots, QUERY_PATIENCE, done);
      return;
    }
    long began = loop.nanoTime();
    ListQuestion.ask(
        loop,
        link(loop),
        new HowFar(),
        slots,
        QUERY_PATIENCE.dividedBy(2),
        answers -> {
          List<Optional<String>> seen = answers.stream().map(HowFar::seenIn).toList();
          Duration left = QUERY_PATIENCE.minusNanos(loop.nanoTime() - began);
          int[] places =
              IntStream.range(0, slots.size())
                  .filter(i -> seen.get(i).isPresent() && left.isPositive())
                  .toArray();
          var all = new ArrayList<>(Collections.nCopies(slots.size(), PaymentReport.UNKNOWN));
          ask(
              loop,
              new AboutSlots(route, HowFar.distinct(seen)),
              Arrays.stream(places).mapToObj(slots::get).toList(),
              left,
              reports -> {
                IntStream.range(0, places.length).forEach(i -> all.set(places[i], reports.get(i)));
                done.accept(all);
              });
        });
  }

  private void ask(
      Loop loop,
      String route,
      List<SlotId> slots,
      Duration patience,
      Consumer<List<PaymentReport>> done) {
    ask(loop, new AboutSlots(route, List.of()), slots, patience, done);
  }

  private void ask(
      Loop loop,
      AboutSlots form,
      List<SlotId> slots,
      Duration patience,
      Consumer<List<PaymentReport>> done) {
    if (slots.isEmpty() || !areKnown()) {
      done.accept(Collections.nCopies(slots.size(), PaymentReport.UNKNOWN));
      return;
    }
    ListQuestion.ask(
        loop,
        link(loop),
        form,
        slots,
        patience,
        outcomes -> done.accept(outcomes.stream().map(Gateways::reportOf).toList()));
  }

  private static PaymentReport reportOf(Outcome<PaymentReport> outcome) {
    return outcome instanceof Outcome.Answered<PaymentReport>(var report)
        ? report
        : PaymentReport.UNKNOWN;
  }

  private record AboutSlots(String route, List<String> seen)
      implements ListQuestion.Form<SlotId, PaymentReport> {
    private static final long PAUSE_MILLIS = 250;

    @Override
    public Request request(URI gateway, List<SlotId> slots, Duration timeout) {
      byte[] body =
          Json.object(
              out -> {
                Json.writeList(out, "slots", slots, SlotList::write);
                if (!seen.isEmpty()) {
                  Json.writeList(out, Seen.FIELD, seen, JsonGenerator::writeString);
                }
              });
      return Request.post(gateway, "/v1/payments/" + route, body, timeout);
    }

    @Override
    public PaymentReport read(JsonValue result) {
      return ReportJson.read(result);
    }

    @Override
    public OptionalLong pauseMillisAfter(PaymentReport report) {
      return report.outcome() == PaymentOutcome.UNKNOWN
          ? OptionalLong.of(PAUSE_MILLIS)
          : OptionalLong.empty();
    }
  }
}
