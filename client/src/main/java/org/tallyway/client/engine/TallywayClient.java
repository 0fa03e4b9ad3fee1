package org.tallyway.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.client.control.LogControls;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;

/**
 * The payout engine's client. It routes to each lane's leader, fails over, retries until each item
 * is final or time is up, and checks every receipt. Retrying is always safe, here or by the caller:
 * an id gets one receipt for ever, and a receipt is paid at most once.
 *
 * <p>Any thread may use it. Futures complete on its own threads, so do not block in their
 * callbacks. A future fails only with a {@link Problem}, when a server refuses the request as a
 * whole, as for a wrong token, and no item has taken effect; or by being cancelled, when the client
 * is closed, though some items may then have. A call made while {@link #MAX_UNFINISHED_ITEMS} are
 * unfinished ends at once, as {@link Outcome.NotSent}.
 */
public final class TallywayClient implements AutoCloseable {
  /** Long enough for a failover, or for a hold to be sealed and audited. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

  /** An item sent by itself takes about 3 KiB, so a full client leaves over half the heap free. */
  public static final int MAX_UNFINISHED_ITEMS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8192, 4000, 256_000);

  private static final String FULL =
      "The client has its limit of " + MAX_UNFINISHED_ITEMS + " unfinished items. Send this again.";
  private static final int MAX_THREADS = 4;

  private final EventLoops loops;
  private volatile List<Sender> senders;
  private final Optional<KnownStatus> status;
  private final boolean hasTrust;
  private final AtomicInteger turn = new AtomicInteger();
  private final Set<Runnable> unfinished = ConcurrentHashMap.newKeySet();
  private final AtomicInteger unfinishedItems = new AtomicInteger();
  private @Nullable HttpClient queries;
  private volatile boolean closed;
  private volatile boolean wantsReceipts = true;
  private volatile OptionalInt mostWaitingCashOuts = OptionalInt.empty();
  private volatile Endpoints endpoints;

  public TallywayClient(Endpoints endpoints) {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREADS);
    loops = new EventLoops();
    senders =
        IntStream.range(0, threads)
            .mapToObj(i -> Sender.open(loops.newLoop("tallyway-client-" + i), endpoints))
            .toList();
    hasTrust = endpoints.trust().isPresent();
    Loop first = senders.getFirst().loop();
    Optional<TrustFeed> trust = endpoints.trust().map(known -> new TrustFeed(known, first));
    status =
        endpoints.log().urls().isEmpty()
            ? Optional.empty()
            : Optional.of(new KnownStatus(first, trust));
    this.endpoints = endpoints;
    trust.ifPresent(feed -> feed.onChange(this::follow));
    trust.ifPresent(TrustFeed::follow);
  }

  /**
   * New calls go to the nodes that amendments have listed. Those under way end where they began.
   */
  private void follow(Trust amended) {
    Endpoints before = endpoints;
    endpoints = before.under(amended);
    if (!endpoints.log().equals(before.log()) || !endpoints.gateways().equals(before.gateways())) {
      senders = senders.stream().map(old -> Sender.open(old.loop(), endpoints)).toList();
      mostWaitingCashOuts.ifPresent(this::shareLimit);
    }
  }

  /**
   * Bounds each lane's queue of cash-outs, and of other instant items. One that finds it full ends
   * at once as {@link Outcome.NotSent}, so under lasting overload the others wait only as long as
   * the lane takes for this many.
   *
   * <p>By default a queue is bounded only once it has grown for 10 s or so, and then to 3 s of the
   * lane's work. This replaces that. A fixed bound also refuses part of a fault's backlog, which
   * would have been paid seconds later. Set it if a worker would rather be told to try again than
   * wait. See journal/above-capacity.md.
   */
  public void limitWaitingCashOuts(int most) {
    if (most < 1) {
      throw new IllegalArgumentException("the limit must be at least 1");
    }
    mostWaitingCashOuts = OptionalInt.of(most);
    shareLimit(most);
  }

  private void shareLimit(int most) {
    List<Sender> all = senders;
    for (Sender sender : all) {
      sender.loop().execute(() -> sender.limitWaitingCashOuts(Math.ceilDiv(most, all.size())));
    }
  }

  /**
   * From now on, a payout's result has an empty receipt. That spares a lane's leader 0.8 KB a
   * payout, which is a third of what it sends. It is off by default, since this client can then
   * check no receipt, and the engine has none to hand to its worker. Turn it on for a large file
   * whose receipts are not kept: a look-up still gives each. See
   * journal/what-outlives-a-collection.md.
   */
  public void declineReceipts() {
    wantsReceipts = false;
  }

  /** Logs one decision and has it paid, as a cash-out that someone waits for. */
  public CompletableFuture<Outcome<PayoutResult>> payOut(Decision decision) {
    return payOut(List.of(decision), DEFAULT_PATIENCE).thenApply(List::getFirst);
  }

  /**
   * Logs any number of decisions and has them paid, with one outcome for each, in order. One that
   * is logged and still pending needs no further call. A long list is bulk work.
   */
  public CompletableFuture<List<Outcome<PayoutResult>>> payOut(
      List<Decision> decisions, Duration patience) {
    return payOut(decisions, Priority.ofList(decisions.size()), patience, () -> {});
  }

  /** Also runs {@code underWay} once a node has taken the list, which paces a long file. */
  public CompletableFuture<List<Outcome<PayoutResult>>> payOut(
      List<Decision> decisions, Priority priority, Duration patience, Runnable underWay) {
    requireTrust();
    return toLog(
        decisions,
        underWay,
        (sender, sent, progress) -> forPayouts(sender).payOut(sent, priority, patience, progress));
  }

  /**
   * Logs decisions as part of a named batch. They are pending until another caller {@linkplain
   * org.tallyway.client.brakes.Brakes#approve approves} it.
   */
  public CompletableFuture<List<Outcome<PayoutResult>>> addToBatch(
      String batch, List<Decision> decisions, Duration patience, Runnable underWay) {
    requireTrust();
    String name = BatchReport.checkName(batch);
    return toLog(
        decisions,
        underWay,
        (sender, sent, progress) ->
            forPayouts(sender).payOut(sent, name, Priority.BULK, patience, progress));
  }

  /** On the sender's loop. */
  private Sender forPayouts(Sender sender) {
    if (!wantsReceipts) {
      sender.declineReceipts();
    }
    return sender;
  }

  /** Gets one decision's receipt. Nothing is paid until that is presented. */
  public CompletableFuture<Outcome<DecisionResult>> decide(Decision decision) {
    return decide(List.of(decision), DEFAULT_PATIENCE).thenApply(List::getFirst);
  }

  /** Gets receipts for any number of decisions, with one outcome for each, in order. */
  public CompletableFuture<List<Outcome<DecisionResult>>> decide(
      List<Decision> decisions, Duration patience) {
    return decide(decisions, patience, () -> {});
  }

  /** Also runs {@code underWay} once a node has taken the list, which paces a long file. */
  public CompletableFuture<List<Outcome<DecisionResult>>> decide(
      List<Decision> decisions, Duration patience, Runnable underWay) {
    return decide(decisions, Priority.ofList(decisions.size()), patience, underWay);
  }

  /** The same for a list whose length does not give its priority, such as the end of a file. */
  public CompletableFuture<List<Outcome<DecisionResult>>> decide(
      List<Decision> decisions, Priority priority, Duration patience, Runnable underWay) {
    requireTrust();
    return receiptsFor(decisions, priority, patience, underWay);
  }

  /** Search, totals and export. They block, so call them from no callback of this client. */
  public RecordQueries records() {
    return new RecordQueries(blockingHttp(), endpoints.log().urls(), endpoints.log().token());
  }

  /** Limits and batches. They block, as {@link #records} does. */
  public Brakes brakes() {
    return new Brakes(blockingHttp(), endpoints.log().urls(), endpoints.log().token());
  }

  /** Tokens, freezes and the audit feed. They block, as {@link #records} does. */
  public LogControls controls() {
    return new LogControls(blockingHttp(), endpoints.log().urls(), endpoints.log().token());
  }

  private synchronized HttpClient blockingHttp() {
    if (queries == null) {
      queries =
          new Queries(HttpClient.open(loops.newLoop("tallyway-queries"), endpoints.httpSettings()));
    }
    return queries;
  }

  /** A stopped loop answers nothing, so {@link #close} must end whoever waits for it. */
  private final class Queries implements HttpClient {
    private final HttpClient http;

    Queries(HttpClient http) {
      this.http = http;
    }

    @Override
    public CompletableFuture<HttpResult> send(Request request) {
      return tracked(http.send(request));
    }

    @Override
    public void send(Request request, Consumer<HttpResult> done) {
      http.send(request, done);
    }

    @Override
    public Loop loop() {
      return http.loop();
    }

    @Override
    public void close() {
      http.close();
    }
  }

  private void requireTrust() {
    if (!hasTrust) {
      throw new IllegalStateException(
          "no trust file was given, so no signature can be checked; give one, or call decideUnchecked");
    }
  }

  /**
   * For a client that may have no trust file. Without one, a receipt is matched to its decision,
   * and <em>nothing shows that the operator signed it</em>.
   */
  public CompletableFuture<List<Outcome<DecisionResult>>> decideUnchecked(
      List<Decision> decisions, Duration patience, Runnable underWay) {
    return receiptsFor(decisions, Priority.ofList(decisions.size()), patience, underWay);
  }

  private CompletableFuture<List<Outcome<DecisionResult>>> receiptsFor(
      List<Decision> decisions, Priority priority, Duration patience, Runnable underWay) {
    return toLog(
        decisions,
        underWay,
        (sender, sent, progress) -> sender.decide(sent, priority, patience, progress));
  }

  private <R> CompletableFuture<List<Outcome<R>>> toLog(
      List<Decision> decisions, Runnable underWay, Call<Decision, R> call) {
    KnownStatus known = status.orElseThrow(() -> new IllegalStateException("no log was given"));
    List<Decision> sent = List.copyOf(decisions);
    return this.<R>admitted(
        sent.size(),
        underWay,
        collector -> {
          Sender sender = nextSender();
          begin(call, sender, sent, collector);
          return collector
              .all()
              .thenCombine(known.firstRead(), (outcomes, _) -> outcomes)
              .thenCompose(outcomes -> verified(sent, outcomes, known));
        });
  }

  /** Pays one receipt. */
  public CompletableFuture<Outcome<PaymentResult>> pay(String receipt) {
    return pay(List.of(receipt), DEFAULT_PATIENCE).thenApply(List::getFirst);
  }

  /**
   * Pays any number of receipts, with one outcome for each, in order. If an answer was lost on the
   * way, a payment that this call made is reported as already spent: see {@link #payNoting}.
   */
  public CompletableFuture<List<Outcome<PaymentResult>>> pay(
      List<String> receipts, Duration patience) {
    return pay(receipts, patience, () -> {});
  }

  /** Also runs {@code underWay} once a node has taken the list, which paces a long file. */
  public CompletableFuture<List<Outcome<PaymentResult>>> pay(
      List<String> receipts, Duration patience, Runnable underWay) {
    return payNoting(receipts, Priority.ofList(receipts.size()), patience, underWay, _ -> {});
  }

  /**
   * Before it completes, also gives {@code perhapsOwn} the index of each already spent receipt that
   * this very call may have paid, in an attempt whose answer was lost.
   */
  public CompletableFuture<List<Outcome<PaymentResult>>> payNoting(
      List<String> receipts,
      Priority priority,
      Duration patience,
      Runnable underWay,
      IntConsumer perhapsOwn) {
    return toGateways(
        receipts,
        underWay,
        (sender, sent, progress) -> sender.pay(sent, priority, patience, progress),
        perhapsOwn);
  }

  /**
   * Spends receipts without paying them. Issue a payment anew only once it is reported cancelled.
   */
  public CompletableFuture<List<Outcome<PaymentResult>>> cancel(
      List<String> receipts, Duration patience, Runnable underWay) {
    return cancel(receipts, "", patience, underWay);
  }

  /** The same, with a reason for the audit feed. */
  public CompletableFuture<List<Outcome<PaymentResult>>> cancel(
      List<String> receipts, String reason, Duration patience, Runnable underWay) {
    return toGateways(
        receipts,
        underWay,
        (sender, sent, progress) -> sender.cancel(sent, reason, patience, progress),
        _ -> {});
  }

  private interface Call<T, R> {
    void start(Sender sender, List<T> items, Progress<R> progress);
  }

  private static <T, R> void begin(
      Call<T, R> call, Sender sender, List<T> items, Collector<R> collector) {
    var _ =
        CompletableFuture.runAsync(() -> call.start(sender, items, collector), sender.loop())
            .handle(
                (_, failure) -> failure != null && collector.all().completeExceptionally(failure));
  }

  private CompletableFuture<List<Outcome<PaymentResult>>> toGateways(
      List<String> receipts,
      Runnable underWay,
      Call<String, PaymentResult> call,
      IntConsumer perhapsOwn) {
    List<String> sent = List.copyOf(receipts);
    Sender sender = nextSender();
    if (!sender.canPay()) {
      throw new IllegalStateException("no gateway was given");
    }
    return admitted(
        sent.size(),
        underWay,
        collector -> {
          begin(call, sender, sent, collector);
          return collector
              .all()
              .thenApply(
                  outcomes -> {
                    IntStream.range(0, outcomes.size())
                        .filter(collector::wasDoubted)
                        .filter(
                            i ->
                                outcomes.get(i)
                                    instanceof
                                    Outcome.Answered<PaymentResult>(PaymentResult.AlreadySpent _))
                        .forEach(perhapsOwn);
                    return outcomes;
                  });
        });
  }

  /** A call is taken or refused whole, so one list may be longer than the limit. */
  private <R> CompletableFuture<List<Outcome<R>>> admitted(
      int items,
      Runnable underWay,
      Function<Collector<R>, CompletableFuture<List<Outcome<R>>>> start) {
    if (unfinishedItems.getAndAdd(items) >= MAX_UNFINISHED_ITEMS && items > 0) {
      unfinishedItems.addAndGet(-items);
      underWay.run();
      return CompletableFuture.completedFuture(
          Collections.nCopies(items, new Outcome.NotSent<>(FULL)));
    }
    // It runs in the middle of an answer that other calls share, so it must not throw there.
    Runnable guarded = () -> EventLoop.run(underWay);
    // The room is given back before the caller hears, and even if the caller has cancelled.
    return tracked(
        start
            .apply(new Collector<>(items, guarded))
            .whenComplete((_, _) -> unfinishedItems.addAndGet(-items))
            .copy());
  }

  @Override
  public void close() {
    closed = true;
    loops.close();
    unfinished.forEach(Runnable::run);
  }

  private Sender nextSender() {
    return senders.get(Math.floorMod(turn.getAndIncrement(), senders.size()));
  }

  private <T> CompletableFuture<T> tracked(CompletableFuture<T> future) {
    Runnable cancel = () -> future.cancel(false);
    unfinished.add(cancel);
    future.whenComplete((_, _) -> unfinished.remove(cancel));
    if (closed) {
      cancel.run();
    }
    return future;
  }

  private <R> CompletableFuture<List<Outcome<R>>> verified(
      List<Decision> sent, List<Outcome<R>> outcomes, KnownStatus known) {
    List<Outcome<R>> checked = checked(sent, outcomes, known.check());
    return checked.stream().anyMatch(outcome -> outcome instanceof Outcome.Unverified)
        ? known.refresh().thenApply(_ -> checked(sent, outcomes, known.check()))
        : CompletableFuture.completedFuture(checked);
  }

  private <R> List<Outcome<R>> checked(
      List<Decision> sent, List<Outcome<R>> outcomes, ReceiptCheck receipts) {
    var checked = new ArrayList<>(outcomes);
    for (int i = 0; i < sent.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Answered<R>(R result)) {
        Decision decision = sent.get(i);
        try {
          if (result instanceof DecisionResult.Issued issued) {
            receipts.check(decision, issued);
          } else if (result instanceof DecisionResult.Pending pending) {
            receipts.checkPlace(
                decision, pending.logged(), Receipt.publicPartOf(pending.logged().receipt()));
          } else if (result instanceof PayoutResult.Logged logged) {
            if (wantsReceipts || !logged.issued().receipt().isEmpty()) {
              receipts.check(decision, logged);
            } else {
              InvalidException.require(
                  logged.issued().id().equals(decision.id()), "the result is of another id");
            }
          }
        } catch (InvalidException wrong) {
          checked.set(i, new Outcome.Unverified<>(result, wrong.getMessage()));
        }
      }
    }
    return checked;
  }
}
