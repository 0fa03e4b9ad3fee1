package org.tallyway.log.intake;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.EarlierRefusals;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.InstantWindow;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * The way from a request to its answers, put together. A call passes {@link OpenBatches}, {@link
 * RefDoor} and {@link LeaderRelay} at the node that took it. At its lane's leader it passes {@link
 * Admission}, and becomes a {@link Round}.
 */
public final class Front {
  /**
   * What it is handed, besides the payouts' world.
   *
   * @param workers encrypt and sign for long requests
   * @param wrapper stands between every route and the lanes
   */
  public record Parts(
      WorkingLanes working,
      EarlierLanes earlier,
      LaneBatches batches,
      Executor workers,
      UnaryOperator<Intake> wrapper) {}

  /** What the lower rooms give it. */
  record Lower(
      Barring barring,
      Leaders leaders,
      LaneAnswers answers,
      RefLookUp refs,
      FirstReceipts firstReceipts,
      EarlierRefusals refusals,
      RowsToHold toHold,
      OpenPayouts open) {}

  private final PayoutWorld world;
  private final FileRoom fileRoom;
  private final ResultCounts counted;
  private final OpenBatches singles;
  private final InheritedWindow window;

  Front(PayoutWorld world, Parts parts, Lower lower, FileRoom fileRoom, Metrics metrics) {
    this.world = world;
    this.fileRoom = fileRoom;
    Lane lane = lower.barring().lane();
    Loop replicaLoop = lower.barring().replicaLoop();
    OpenPayouts open = lower.open();
    SlowSteps slow = metrics.slowSteps();
    var times = new RoundTimes(metrics);
    metrics.gauge(
        "tallyway_log_file_room_rows", "Rows of files that the door lets in.", fileRoom::newRows);
    var rounds =
        new Round.World(
            lane,
            world.operator(),
            new Gate(lane, world.rules().clock()),
            parts.earlier(),
            new Screening(parts.batches(), lower.refs().questions()),
            lower.refusals(),
            lower.toHold(),
            new Sequencer(
                lane,
                lower.barring().keeper(),
                parts.working(),
                fileRoom,
                times,
                world.rules().clock(),
                replicaLoop),
            new Departures(
                lane.number(), replicaLoop, world.dispatchLoop(), open, fileRoom, times, slow),
            new Repeats(
                lane,
                world,
                open,
                new RepeatedPayouts(
                    world, replicaLoop, lower.answers(), open, lower.refs(), slow)));
    var door =
        new Admission(
            parts.workers(),
            replicaLoop::nanoTime,
            fileRoom,
            world.inHandLimit(),
            (call, thread) -> new Round(rounds, call, thread).start());
    var relay =
        new LeaderRelay(parts.working(), lane, door, new RelayedRounds(lower.leaders(), door));
    counted =
        new ResultCounts(
            metrics,
            parts.wrapper().apply(new RefDoor(lower.refs(), lower.firstReceipts(), relay)));
    window = new InheritedWindow(lane, lower.leaders(), fileRoom);
    singles = new OpenBatches(parts.working(), counted);
  }

  /** Gives each decision its receipt. Call it on the loop, where {@code done} then runs. */
  public void decide(
      Loop loop,
      Origin origin,
      List<Decision> decisions,
      Urgency urgency,
      Consumer<List<DecisionResult>> done) {
    ResultSink<Answer> sink = Answer.decided(decisions.size(), done);
    counted.take(
        new Call(loop, Call.Step.RECEIPT, origin, urgency, true, loop.nanoTime(), decisions, sink));
  }

  /** Call it on the loop, where each result is then given. */
  void pay(
      Loop loop,
      Origin origin,
      List<Decision> decisions,
      Urgency urgency,
      Duration wait,
      boolean wantsReceipts,
      ResultSink<PayoutResult> results) {
    world.gateways().require();
    var sink =
        new ResultSink<Answer>() {
          @Override
          public void put(int row, Answer answer) {
            results.put(row, answer.forPayout(world.operator().genesis()));
          }

          @Override
          public void taken() {
            results.taken();
          }
        };
    long deadline = loop.nanoTime() + wait.toNanos();
    singles.take(
        new Call(loop, Call.Step.PAY, origin, urgency, wantsReceipts, deadline, decisions, sink),
        wait);
  }

  /** See {@link InheritedWindow#prepare}. */
  public void prepare(InstantWindow servers) {
    window.prepare(servers);
  }

  /** Takes whether so many cash-outs have queued at their caller. Any thread. */
  public void noteCashOuts(int rows, boolean heldBack) {
    fileRoom.noteArrivals(rows, heldBack);
  }

  /** Whether any caller has had a receipt from this node. Any thread may ask. */
  public boolean hasIssued() {
    return counted.hasIssued();
  }
}
