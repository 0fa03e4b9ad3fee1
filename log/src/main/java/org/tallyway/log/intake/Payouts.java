package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.control.BatchParking;
import org.tallyway.log.control.Cancellations;
import org.tallyway.log.control.ForgottenBatches;
import org.tallyway.log.control.Resuming;
import org.tallyway.log.dispatch.Courier;
import org.tallyway.log.dispatch.Dispatch;
import org.tallyway.log.dispatch.Frames;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.dispatch.PayoutCall;
import org.tallyway.log.dispatch.PayoutOrder;
import org.tallyway.log.dispatch.RepeatsInFlight;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.query.Attention;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.HeldNames;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.LanePages;
import org.tallyway.log.query.MarkingPass;
import org.tallyway.log.query.MistypedIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.query.Respellings;
import org.tallyway.log.query.UnmarkedEntries;
import org.tallyway.log.refs.EarlierFollowers;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.Followers;
import org.tallyway.log.refs.ListingDesk;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.refs.ReservationDesk;
import org.tallyway.log.refs.TurnDesk;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * A log node's side of the one-call API. The node that takes a payout has it logged, and carries
 * its receipt to a gateway. Whatever that leaves unfinished, the lane's leader finds in the book.
 */
public final class Payouts {

  private static final int MAX_BULK_WAITING = 20_000;
  private static final Duration BULK_PATIENCE = Duration.ofSeconds(10);

  private static final Duration LONGEST_FOLLOWING = Duration.ofSeconds(20);
  private static final Set<String> REPEATS = Set.of(Decisions.LOOK_UP, Decisions.LOOK_UP_FIRST);

  private final PayoutWorld world;
  private final WorkingLanes working;
  private final Genesis genesis;
  private final Function<Urgency, Decisions> logging;

  /** A file waits here, unlogged, rather than be left to the backlog for want of room. */
  private final Stage bulk;

  private final Courier courier;
  private final OpenPayouts open;
  private final BiConsumer<PayoutCall, List<Decision>> firstWay;
  private final Questions questions;
  private final Followers.Helpers following;
  private final FirstReceipts firstReceipts;
  private final Respellings respellings;
  private final Resuming resuming;
  private final LanePages pages;
  private final Attention attention;
  private final ForgottenBatches forgotten;
  private final SlowSteps slow;

  /**
   * @param logging gives a decision its receipt once the book has that it is to be paid
   */
  public Payouts(
      PayoutWorld world,
      Lane lane,
      Loop replicaLoop,
      Leaders leaders,
      WorkingLanes working,
      EarlierLanes earlier,
      Barring barring,
      Function<Urgency, Decisions> logging,
      Optional<PlainPath> plain,
      Metrics metrics) {
    this.world = world;
    this.working = working;
    this.logging = logging;
    slow = metrics.slowSteps();
    var room = new Stage.Limits(world.inHandLimit() / 2, MAX_BULK_WAITING);
    bulk = new Stage(world.loop()::nanoTime, BULK_PATIENCE, room, room);
    genesis = world.operator().genesis();
    var awaited = new AwaitedFacts();
    var notes = new Notes(lane, replicaLoop, leaders, world.rules().clock(), awaited);
    questions = new Questions(working, leaders);
    var refs =
        new RefLookUp(
            questions,
            world.operator(),
            lane,
            world.gateways(),
            notes,
            world.rules().clock(),
            leaders.loop());
    courier =
        new Courier(world.gateways(), notes, refs, world.rules().firstTry(), world.inHandLimit());
    firstWay =
        plain.isEmpty()
            ? this::startCarefully
            : new PlainPayouts(
                    plain.get(),
                    replicaLoop,
                    leaders,
                    new Frames(world, courier, plain.get().allowance(), slow),
                    this::startCarefully)
                ::pay;

    following = new Followers.Helpers(world, refs, notes);
    var dispatch =
        Dispatch.start(
            world,
            barring,
            notes,
            awaited,
            refs,
            () -> plain.map(path -> path.allowance().room()).orElse(Intake.PIECE),
            metrics);
    open = dispatch.open();
    forgotten = new ForgottenBatches(lane, world.loop());
    new BatchParking(world, lane, notes).serveOn(leaders);
    var answers = new LaneAnswers(world, lane, earlier, barring, awaited, dispatch.queues());
    answers.serveOn(leaders);
    pages = new LanePages(world, lane, leaders, barring, notes);
    new ReservationDesk(world, barring, notes, answers, leaders.loop()).serveOn(leaders);
    new TurnDesk(world, lane, notes, answers).serveOn(leaders);
    EarlierFollowers.serveOn(leaders, answers, world.operator());
    UnmarkedEntries.serveOn(leaders, answers, lane, world);
    HeldNames.serveOn(leaders, answers, lane);
    respellings =
        new Respellings(
            new HeldNames(questions, working, genesis),
            new UnmarkedEntries(questions),
            world.readers());
    new MarkingPass(world, lane, replicaLoop).start(metrics);
    new ListingDesk(world, notes, answers).serveOn(leaders);
    firstReceipts = new FirstReceipts(world, questions, notes);
    firstReceipts.serveOn(leaders, answers);
    resuming = new Resuming(world, lane.number(), notes, questions);
    resuming.serveOn(leaders, answers);
    Cancellations.serveOn(leaders, notes, answers);
    attention = new Attention(lane.number(), dispatch.queues()::sizes, metrics);
    metrics.gauge(
        "tallyway_log_payouts_in_hand",
        "Payouts on their way from this node to a bank.",
        () -> courier.inHand() + open.size());
  }

  /** Call it on the loop, where each result is then given. */
  public void pay(
      Loop loop,
      List<Decision> decisions,
      Urgency urgency,
      Duration wait,
      ResultSink<PayoutResult> sink) {
    pay(loop, Origin.OPERATOR, decisions, urgency, wait, sink);
  }

  public void pay(
      Loop loop,
      Origin origin,
      List<Decision> decisions,
      Urgency urgency,
      Duration wait,
      ResultSink<PayoutResult> sink) {
    pay(
        new PayoutCall(
            loop, origin, true, true, urgency, loop.nanoTime() + wait.toNanos(), sink, () -> {}),
        decisions);
  }

  void pay(PayoutCall call, List<Decision> decisions) {
    requireGateways();
    Loop loop = call.loop();
    Urgency urgency = call.urgency();
    ResultSink<PayoutResult> sink = call.sink();
    if (urgency.instant()) {
      start(call, decisions);
      return;
    }
    Runnable start = () -> start(call.to(new MakingRoom(sink, bulk), call.leftDoor()), decisions);
    Runnable refuse =
        () -> {
          for (int i = 0; i < decisions.size(); i++) {
            sink.put(i, new PayoutResult.NotLogged(Decisions.overloaded(decisions.get(i))));
          }
        };
    bulk.offer(
        urgency,
        new Stage.Job(decisions.size(), () -> loop.execute(start), () -> loop.execute(refuse)));
  }

  private record MakingRoom(ResultSink<PayoutResult> sink, Stage stage)
      implements ResultSink<PayoutResult> {
    @Override
    public void put(int index, PayoutResult result) {
      sink.put(index, result);
      stage.finished(Urgency.BULK, 1);
    }

    @Override
    public boolean isStreamed() {
      return sink.isStreamed();
    }

    @Override
    public void taken() {
      sink.taken();
    }
  }

  void start(PayoutCall call, List<Decision> decisions) {
    firstWay.accept(call, decisions);
  }

  private void startCarefully(PayoutCall call, List<Decision> decisions) {
    Loop loop = call.loop();
    Urgency urgency = call.urgency();
    var plain =
        new Request(loop, urgency, loop.nanoTime(), call.deadline(), call.sink(), Optional.empty());
    Request request = RefDoor.anyFollows(decisions) ? withFollowers(plain, decisions) : plain;
    logging
        .apply(urgency)
        .decide(
            decisions,
            call.origin(),
            loop,
            results ->
                loop.dispatch(
                    () -> {
                      logged(request, results);
                      call.leftDoor().run();
                    }));
  }

  private record Request(
      Loop loop,
      Urgency urgency,
      long began,
      long deadline,
      ResultSink<PayoutResult> sink,
      Optional<Followers> followers) {
    Request through(Followers some) {
      return new Request(loop, urgency, began, deadline, some, Optional.of(some));
    }

    /** Leaves time for the last question, and then for the careful path. */
    long lastFollowing() {
      return began
          + Math.min(
              deadline - began - Gateways.FOLLOW_PATIENCE.plus(Gateways.QUERY_PATIENCE).toNanos(),
              LONGEST_FOLLOWING.toNanos());
    }

    boolean mayWaitForBanks() {
      return urgency.instant() && loop.nanoTime() - lastFollowing() < 0;
    }

    boolean follows(int index) {
      return followers.isPresent() && followers.get().has(index);
    }
  }

  private Request withFollowers(Request plain, List<Decision> decisions) {
    return plain.through(
        new Followers(
            following,
            plain.loop(),
            decisions,
            plain.deadline(),
            plain.sink(),
            (followers, ready) -> {
              var order = PayoutOrder.ofFollowers(genesis, followers);
              List<Courier.Load> loads = new ArrayList<>();
              ready.forEach(
                  (index, issued) -> loads.add(order.add(index, issued).of(decisions.get(index))));
              carry(plain, order, loads, world.rules().maxAge());
            }));
  }

  private void logged(Request request, List<DecisionResult> results) {
    slow.ended(SlowSteps.Stage.LOGGING, results.size(), request.loop(), request.began());
    var order = new PayoutOrder(genesis, request.sink());
    List<Courier.Load> loads = new ArrayList<>(results.size());
    Map<Integer, DecisionResult.Unknown> repeats = new TreeMap<>();
    SortedMap<Integer, DecisionResult.Issued> inFlight = new TreeMap<>();
    for (int i = 0; i < results.size(); i++) {
      switch (results.get(i)) {
        case DecisionResult.Issued issued -> {
          if (request.follows(i)) {
            request.followers().orElseThrow().add(i, issued);
          } else {
            loads.add(order.add(i, issued));
          }
        }
        case DecisionResult.Pending pending ->
            request.sink().put(i, PayoutOrder.uncleared(genesis, pending));
        case DecisionResult.Unknown unknown when REPEATS.contains(unknown.reason()) ->
            repeats.put(i, unknown);
        case DecisionResult.Unknown unknown when OnItsWay.is(unknown) -> {
          DecisionResult.Issued payout = OnItsWay.read(unknown);
          if (request.follows(i) || !request.mayWaitForBanks()) {
            repeats.put(i, OnItsWay.toLookUp(payout));
          } else {
            inFlight.put(i, payout);
          }
        }
        case DecisionResult other -> request.sink().put(i, new PayoutResult.NotLogged(other));
      }
    }
    carry(request, order, loads, world.rules().maxAge());
    lookUp(request, repeats);
    if (!inFlight.isEmpty()) {
      follow(request, inFlight);
    }
  }

  private void follow(Request request, SortedMap<Integer, DecisionResult.Issued> inFlight) {
    new RepeatsInFlight(
            world.gateways(),
            request.loop(),
            request.lastFollowing(),
            (place, payout) ->
                request.sink().put(place, PayoutOrder.logged(genesis, payout, PaymentOutcome.PAID)),
            others -> {
              Map<Integer, DecisionResult.Unknown> repeats = new TreeMap<>();
              others.forEach((place, payout) -> repeats.put(place, OnItsWay.toLookUp(payout)));
              lookUp(request, repeats);
            })
        .follow(inFlight);
  }

  private void lookUp(Request request, Map<Integer, DecisionResult.Unknown> repeats) {
    if (!repeats.isEmpty()) {
      boolean hurried =
          request.deadline() - request.loop().nanoTime() < Gateways.QUERY_PATIENCE.toNanos();
      long askedAt = request.loop().nanoTime();
      questions
          .search()
          .inAnyForm(
              hurried ? LaneAnswers.FIND_SOON : LaneAnswers.FIND_REPEATS,
              repeats.values().stream().map(DecisionResult.Unknown::id).toList())
          .thenApply(FoundIds::payouts)
          .exceptionally(_ -> Map.of())
          .thenAcceptAsync(
              found -> {
                slow.ended(SlowSteps.Stage.FINDING_REPEAT, repeats.size(), request.loop(), askedAt);
                repeated(request, repeats, found);
              },
              request.loop());
    }
  }

  /** An engine's repeat is no person's word, so what waits for one is only reported. */
  private void repeated(
      Request request, Map<Integer, DecisionResult.Unknown> repeats, Map<String, Payout> found) {
    var order = new PayoutOrder(genesis, request.sink());
    List<Courier.Load> loads = new ArrayList<>();
    repeats.forEach(
        (index, unknown) -> {
          Payout payout = found.get(unknown.id());
          PayoutResult now =
              payout == null
                  ? new PayoutResult.NotLogged(Decisions.unanswered(unknown.id()))
                  : payout.asResult();
          if (unknown.reason().equals(Decisions.LOOK_UP_FIRST)
              && payout != null
              // Its batch may have been cancelled since the lane took the repeat.
              && payout.hasWholeReceipt()
              && now instanceof PayoutResult.Logged logged
              && logged.isPending()
              && !logged.needsPerson()) {
            if (request.follows(index)) {
              request.followers().orElseThrow().leave(index, logged);
            } else {
              loads.add(order.add(index, logged));
            }
          } else {
            request.sink().put(index, now);
          }
        });
    carry(request, order, loads, world.rules().repeatsTime());
  }

  /** None of the loads reaches its age limit within {@code allowed} of when the request began. */
  private void carry(
      Request request, PayoutOrder order, List<Courier.Load> loads, Duration allowed) {
    if (!loads.isEmpty()) {
      Loop loop = request.loop();
      order.waitAtMost(loop, Duration.ofNanos(request.deadline() - loop.nanoTime()));
      courier.carry(
          loop,
          loads,
          request.urgency().instant() ? Courier.Urgency.INSTANT : Courier.Urgency.BULK,
          allowed.minusNanos(loop.nanoTime() - request.began()),
          order);
    }
  }

  /** See {@link Cancellations}, and unless {@code exact}, {@link MistypedIds}. On the loop. */
  CompletableFuture<List<PaymentResult>> cancel(Loop loop, List<String> ids, boolean exact) {
    requireGateways();
    return new Cancellations(questions, world.gateways())
        .cancel(
            loop,
            ids,
            free ->
                new MistypedIds(respellings, questions.search()).among(exact ? List.of() : free));
  }

  /** Those of the ids that have slots, just as they are written. Any thread may ask. */
  public CompletableFuture<Set<String>> loggedAmong(List<String> ids) {
    return heldAmong(ids).thenApply(found -> found.payouts().keySet());
  }

  /** The same, with those that are barred. */
  CompletableFuture<FoundIds> heldAmong(List<String> ids) {
    return questions.search().exactly(ids);
  }

  /** See {@link Respellings}. Any thread may ask. */
  public CompletableFuture<Respelt> respeltAmong(List<Spelling> rows) {
    return respellings.amongRows(rows);
  }

  /** Puts the rule for a {@code ref} before a way to the lanes. */
  public Decisions behindRefs(Decisions lanes, Purpose purpose) {
    return new RefDoor(following.refs(), firstReceipts, purpose, lanes);
  }

  /** What a person must see to. */
  public List<String> concerns() {
    return Stream.of(obstacles().stream(), attention.concerns().stream(), forgotten.concerns())
        .flatMap(each -> each)
        .toList();
  }

  private List<String> obstacles() {
    if (world.operator().missesKey()) {
      return List.of(
          "The log lacks a signing key that it needs, so the payouts under that key wait. Copy every key in keys/signing, old ones too, to each log node.");
    }
    if (!world.gateways().areKnown()) {
      return List.of(
          "The log has no gateway token, so it cannot pay payouts. Copy the payment side's keys/gateway.token to each log node.");
    }
    return courier.isRefused() || open.isRefused()
        ? List.of(
            "The gateways refuse the log's token, so payouts wait. Copy their newest token to keys/gateway.token on each log node, and see that both run the same release.")
        : List.of();
  }

  /** A mistyped name would find nothing, which could pass for good news. */
  String knownBank(String name) {
    if (world.operator().bankKey(name).isEmpty()) {
      throw Problem.badRequest("This log node has the key of no bank with that name.");
    }
    return name;
  }

  long nowMs() {
    return world.rules().clock().millis();
  }

  public LanePages pages() {
    return pages;
  }

  Resuming resuming() {
    return resuming;
  }

  Questions questions() {
    return questions;
  }

  int laneOf(Decision decision) {
    return working.laneOf(decision);
  }

  void requireGateways() {
    world.gateways().require();
  }
}
