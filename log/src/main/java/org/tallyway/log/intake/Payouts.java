package org.tallyway.log.intake;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.StopAnswers;
import org.tallyway.log.control.BatchParking;
import org.tallyway.log.control.Cancellations;
import org.tallyway.log.control.ForgottenBatches;
import org.tallyway.log.control.Resuming;
import org.tallyway.log.dispatch.Dispatch;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.EarlierRefusals;
import org.tallyway.log.link.HeldMarks;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.log.query.Attention;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.HeldNames;
import org.tallyway.log.query.KnownAccounts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.LanePages;
import org.tallyway.log.query.MarkingPass;
import org.tallyway.log.query.MistypedIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.query.Respellings;
import org.tallyway.log.query.TwinDesk;
import org.tallyway.log.query.TwinPayouts;
import org.tallyway.log.query.UnmarkedEntries;
import org.tallyway.log.refs.EarlierFollowers;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.ListingDesk;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.refs.ReservationDesk;
import org.tallyway.log.refs.TurnDesk;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.metrics.Metrics;

/** A log node's side of payouts: taking them, and finding, cancelling and resuming them. */
public final class Payouts {
  private final PayoutWorld world;
  private final OpenPayouts open;
  private final Front front;
  private final Questions questions;
  private final Respellings respellings;
  private final KnownAccounts accounts;
  private final Resuming resuming;
  private final LanePages pages;
  private final Attention attention;
  private final ForgottenBatches forgotten;

  public Payouts(
      PayoutWorld world, Barring barring, Leaders leaders, Front.Parts parts, Metrics metrics) {
    this.world = world;
    Lane lane = barring.lane();
    Loop replicaLoop = barring.replicaLoop();
    WorkingLanes working = parts.working();
    Genesis genesis = world.operator().genesis();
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
    var fileRoom = new FileRoom(replicaLoop::nanoTime, lane.replica()::quorumDistance);
    var marks = new HeldMarks(lane, parts.earlier());
    var refusals = new EarlierRefusals(marks, replicaLoop);
    var twins = new TwinDesk(marks, leaders.loop(), replicaLoop, world.readers());
    RowsToHold toHold =
        refusals.or(new TwinPayouts(marks, twins, questions, working, leaders.loop()));
    var dispatch =
        Dispatch.start(world, barring, notes, awaited, refs, toHold, fileRoom::rows, metrics);
    open = dispatch.open();
    forgotten = new ForgottenBatches(lane, world.loop());
    new BatchParking(world, lane, notes).serveOn(leaders);
    var answers =
        new LaneAnswers(world, lane, parts.earlier(), barring, awaited, dispatch.queues());
    answers.serveOn(leaders);
    PayoutWorld queries = world.forQueries();
    new LaneAnswers(queries, lane, parts.earlier(), barring, awaited, dispatch.queues())
        .serveQueriesOn(leaders);
    pages = new LanePages(queries, lane, leaders, barring, notes);
    new ReservationDesk(world, barring, notes, answers, leaders.loop()).serveOn(leaders);
    new TurnDesk(world, lane, notes, answers).serveOn(leaders);
    EarlierFollowers.serveOn(leaders, answers, world.operator());
    UnmarkedEntries.serveOn(leaders, answers, lane, world);
    KnownAccounts.serveOn(leaders, answers);
    accounts = new KnownAccounts(questions, working);
    HeldNames.serveOn(leaders, answers, lane);
    twins.serveOn(leaders, answers);
    respellings =
        new Respellings(
            new HeldNames(questions, working, genesis),
            new UnmarkedEntries(questions),
            world.readers());
    new MarkingPass(queries, lane, replicaLoop).start(metrics);
    new ListingDesk(world, notes, answers).serveOn(leaders);
    var firstReceipts = new FirstReceipts(world, questions, notes);
    firstReceipts.serveOn(leaders, answers);
    resuming = new Resuming(world, lane, notes, questions);
    resuming.serveOn(leaders, answers);
    Cancellations.serveOn(leaders, notes, answers);
    StopAnswers.serveOn(leaders, answers, dispatch.notHeldBackBy());
    attention = new Attention(lane.number(), dispatch.queues()::sizes, metrics);
    metrics.gauge(
        "tallyway_log_payouts_in_hand",
        "Payouts on their way from this node to a bank.",
        open::size);
    var lower =
        new Front.Lower(barring, leaders, answers, refs, firstReceipts, refusals, toHold, open);
    front = new Front(world, parts, lower, fileRoom, metrics);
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
    front.pay(loop, origin, decisions, urgency, wait, true, sink);
  }

  public Front front() {
    return front;
  }

  /** See {@link Cancellations}, and unless {@code exact}, {@link MistypedIds}. On the loop. */
  CompletableFuture<List<PaymentResult>> cancel(Loop loop, List<String> ids, boolean exact) {
    world.gateways().require();
    return new Cancellations(questions, world.gateways())
        .cancel(
            loop,
            ids,
            free ->
                new MistypedIds(respellings, questions.search()).among(exact ? List.of() : free));
  }

  /** Those of the ids that have slots or bars, just as they are written. Any thread may ask. */
  CompletableFuture<FoundIds> heldAmong(List<String> ids) {
    return questions.search().exactly(ids);
  }

  /** See {@link Respellings}. Any thread may ask. */
  public CompletableFuture<Respelt> respeltAmong(List<Spelling> rows) {
    return respellings.amongRows(rows);
  }

  public KnownAccounts accounts() {
    return accounts;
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
    return open.isRefused()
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

  public StopAnswers stopAnswers() {
    return new StopAnswers(questions, world.loop());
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
}
