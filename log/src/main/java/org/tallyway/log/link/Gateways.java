package org.tallyway.log.link;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.client.engine.Collector;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.engine.Shunning;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Race;
import org.tallyway.runtime.http.Problem;
import org.tallyway.spend.OutcomeRule;

/** The way to the gateways from each of a log node's loops. It follows changes to their list. */
public final class Gateways {
  public static final Duration QUERY_PATIENCE = Duration.ofSeconds(3);

  public static final Duration FOLLOW_PATIENCE = Duration.ofSeconds(2);
  private static final Duration REVIEW = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofMillis(300);
  private static final int MOST_ASKED = 3;

  private record Opened(Endpoints.Service service, Sender sender) {}

  private final Supplier<Endpoints.Service> service;
  private final Function<Loop, GatewayLink.Clients> opening;
  private final Map<Loop, GatewayLink.Clients> clients = new ConcurrentHashMap<>();
  private final Map<Loop, GatewayLink> links = new ConcurrentHashMap<>();
  private final Map<URI, Shunning> shunnings = new ConcurrentHashMap<>();
  private final Map<Loop, Opened> byLoop = new ConcurrentHashMap<>();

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
    if (!areKnown()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var last = new AtomicReference<Optional<T>>(Optional.empty());
    var question =
        new Race.Question<Optional<T>, T>() {
          @Override
          public void ask(int turn, Consumer<Optional<T>> done) {
            from(loop)
                .callGateway(
                    path,
                    body.map(Wire::toBytes),
                    QUERY_PATIENCE,
                    bytes -> Decoder.parse(bytes, reader),
                    done);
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
    from(loop)
        .callGateway("/v1/banks", Optional.empty(), QUERY_PATIENCE, _ -> true, heard::complete);
    return heard.thenApply(Optional::isPresent);
  }

  /** Call it on that loop. */
  public GatewayLink link(Loop loop) {
    return links.computeIfAbsent(
        loop, _ -> new GatewayLink(loop, service, clients.computeIfAbsent(loop, opening)));
  }

  /** Call it on that loop, and only if {@link #areKnown}. */
  public Sender from(Loop loop) {
    Endpoints.Service now = service.get();
    Opened opened = byLoop.get(loop);
    if (opened == null || !opened.service().equals(now)) {
      GatewayLink.Clients http = clients.computeIfAbsent(loop, opening);
      var endpoints = new Endpoints(Optional.empty(), Endpoints.Service.UNUSED, now);
      var sender =
          new Sender(loop, endpoints, http.requests(), http.probes(), new SplittableRandom(0));
      opened = new Opened(now, sender);
      opened
          .sender()
          .actForLog(url -> shunnings.computeIfAbsent(url, _ -> new Shunning(loop.nanoTime())));
      byLoop.put(loop, opened);
    }
    return opened.sender();
  }

  /** The ledger's word on each slot, or {@code UNKNOWN}. It calls back on the loop. */
  public void reports(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    reports(loop, slots, QUERY_PATIENCE, done);
  }

  void reports(
      Loop loop, List<SlotId> slots, Duration patience, Consumer<List<PaymentReport>> done) {
    ask(loop, slots, patience, progress -> from(loop).outcomes(slots, patience, progress), done);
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
          from(loop)
              .callGateway(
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
    ask(
        loop,
        slots,
        FOLLOW_PATIENCE,
        progress -> from(loop).follow(slots, FOLLOW_PATIENCE, progress),
        done);
  }

  /** The same, once the ledger has parked the slots, or has lifted that. */
  void park(Loop loop, List<SlotId> slots, boolean parked, Consumer<List<PaymentReport>> done) {
    ask(
        loop,
        slots,
        QUERY_PATIENCE,
        progress -> from(loop).park(slots, parked, QUERY_PATIENCE, progress),
        done);
  }

  /** The same, once these cancelled payouts are parked, and out of any file that has not left. */
  void recall(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    ask(
        loop,
        slots,
        QUERY_PATIENCE,
        progress -> from(loop).recall(slots, QUERY_PATIENCE, progress),
        done);
  }

  /** The same, once those that have not left are on their way back to being unsent. */
  public void takeBack(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    ask(
        loop,
        slots,
        QUERY_PATIENCE,
        progress -> from(loop).takeBack(slots, QUERY_PATIENCE, progress),
        done);
  }

  /** A lane's facts after a cursor, if a gateway gives any. It completes on the loop. */
  public CompletableFuture<Optional<FactPage>> facts(
      Loop loop, int lane, String after, boolean patient) {
    if (!areKnown()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var heard = new CompletableFuture<Optional<FactPage>>();
    from(loop)
        .callGateway(
            FactPage.PATH + "?lane=" + lane + "&patient=" + (patient ? 1 : 0) + "&after=" + after,
            Optional.empty(),
            QUERY_PATIENCE,
            body -> Decoder.parse(body, FactPage::decode),
            heard::complete);
    return heard;
  }

  private void ask(
      Loop loop,
      List<SlotId> slots,
      Duration patience,
      Consumer<Progress<PaymentReport>> call,
      Consumer<List<PaymentReport>> done) {
    List<PaymentReport> unknown = Collections.nCopies(slots.size(), PaymentReport.UNKNOWN);
    if (slots.isEmpty() || !areKnown()) {
      done.accept(unknown);
      return;
    }
    var collector = new Collector<PaymentReport>(slots.size(), () -> {});
    call.accept(collector);
    var all = collector.all();
    if (patience.compareTo(QUERY_PATIENCE) < 0) {
      // The sender gives even a last attempt a second.
      loop.schedule(patience, () -> all.cancel(false));
    }
    all.whenCompleteAsync(
        (answers, _) ->
            done.accept(
                answers == null
                    ? unknown
                    : answers.stream()
                        .map(
                            answer ->
                                answer instanceof Outcome.Answered<PaymentReport>(var outcome)
                                    ? outcome
                                    : PaymentReport.UNKNOWN)
                        .toList()),
        loop);
  }
}
