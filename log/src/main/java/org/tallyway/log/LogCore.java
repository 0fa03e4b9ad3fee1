package org.tallyway.log;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.brakes.Batches;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.callers.Controls;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.intake.Front;
import org.tallyway.log.intake.Intake;
import org.tallyway.log.intake.Payouts;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.Copier;
import org.tallyway.log.lanes.Donor;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.Lasting;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.TermsExchange;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.LaneCalendar;
import org.tallyway.log.link.LedgerClaims;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.recovery.Helpers;
import org.tallyway.log.recovery.Recovery;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStores;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.log.windows.SafeStop;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.board.Status;
import org.tallyway.replication.Replication;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;

/** All of a log node's behaviour, put together from the world that it is handed. */
public final class LogCore {
  private static final Duration STEP_DOWN_PATIENCE = Duration.ofSeconds(2);

  /**
   * Where work runs. A simulation may give one loop for all of them.
   *
   * @param replica the loop of the state machine and the windows
   * @param board the board client's loop, where certificates are checked and demands are read
   * @param forwarding the loop for decisions to and from other log nodes
   * @param workers encrypt and sign for long requests
   * @param readers read the disk for decisions that are sent again
   * @param publisher mirrors the board's records and answers its demands
   */
  public record Threads(
      Loop replica,
      Loop board,
      Loop forwarding,
      Executor workers,
      Executor readers,
      Executor publisher) {}

  /**
   * @param nodesOfLane the replicas that the trust file lists for a lane
   * @param stores opens the lane's files in a directory
   * @param recentIds how many of the newest ids to keep in memory; a power of two
   * @param accountLimit how many accounts this node's heap is sure to hold
   * @param lenders the other copies of this lane's counts
   * @param watches the watches that hold this lane
   * @param random must differ between two copies of one disk
   */
  public record World(
      String name,
      int lane,
      Operator operator,
      Threads threads,
      Rpc rpc,
      IntFunction<List<String>> nodesOfLane,
      Replication replication,
      LaneStores stores,
      int recentIds,
      BoardApi board,
      BooleanSupplier diskLow,
      long accountLimit,
      Supplier<List<Borrowing.Lender>> lenders,
      Supplier<List<HistoryApi>> watches,
      RandomGenerator random,
      RebootProof reboot,
      PayoutWorld payouts,
      Metrics metrics) {}

  private final Loop loop;
  private final Lane lane;
  private final StatusFeed feed;
  private final WindowKeeper keeper;
  private final SafeStop safeStop;
  private final Payouts payouts;
  private final Batches batches;
  private final TermsExchange terms;
  private final Control control;
  private final Controls controls;
  private final Recovery recovery;

  public LogCore(World world) {
    this(world, UnaryOperator.identity());
  }

  /**
   * @param wrapper stands between every route and the lanes
   */
  public LogCore(World world, UnaryOperator<Intake> wrapper) {
    Threads threads = world.threads();
    Operator operator = world.operator();

    loop = threads.replica();
    lane =
        new Lane(
            world.lane(), operator, loop, world.replication(), world.stores(), world.recentIds());
    feed = new StatusFeed(world.board(), threads.board(), StatusFeed.Pace.EVERY_BLOCK);
    recovery =
        new Recovery(
            lane,
            operator,
            world.board(),
            feed,
            new Helpers(loop, threads.readers(), world.rpc(), () -> peers(world), world.watches()));
    keeper =
        new WindowKeeper(
            lane,
            operator,
            recovery,
            new WindowKeeper.Surroundings(
                loop,
                world.rpc(),
                world.board(),
                feed,
                () -> peers(world),
                () -> world.nodesOfLane().apply(world.lane()).contains(world.name()),
                world.diskLow(),
                world.accountLimit(),
                world.random(),
                world.reboot()));
    keeper.askLedgerThrough(new LedgerClaims(world.lane(), world.payouts()));
    safeStop = new SafeStop(world.name(), lane, keeper, loop, world.rpc(), () -> peers(world));

    var leaders =
        new Leaders(
            threads.forwarding(),
            world.rpc(),
            number -> nodesOf(world, number),
            () -> lane.replica().leading() && !lane.replica().mayBeReplaced());
    Lasting.serve(leaders, lane);
    var working = new WorkingLanes(operator.genesis());
    leaders.connect(working.count());
    feed.onRise(
        reading -> {
          working.observe(reading.status());
          leaders.connect(working.added());
        });
    var earlier = new EarlierLanes(operator.genesis(), lane, leaders, world.metrics());
    new Donor(operator.genesis(), lane, keeper, loop, threads.readers()).serveOn(leaders);
    if (earlier.exist()) {
      new Copier(lane, working, leaders, threads.readers()).start(world.metrics());
    }
    var calendar =
        new LaneCalendar(
            world.payouts().rules().clock(), threads.forwarding(), world.rpc(), () -> peers(world));
    feed.onRise(_ -> feed.current().ifPresent(calendar::observe));
    controls =
        new Controls(
            new Controls.Parts(
                lane,
                loop,
                leaders,
                working,
                world.rpc(),
                world.nodesOfLane(),
                () -> feed.latest().map(StatusFeed.Reading::status),
                feed::current,
                world.payouts().datedBy(calendar)));
    PayoutWorld paying = controls.payouts();
    var barring = new Barring(lane, keeper, recovery, loop);
    batches = Batches.start(barring, working, leaders, paying.rules().clock(), threads.readers());
    terms = new TermsExchange(lane, operator, leaders, loop);
    terms.start();
    LogMetrics.watch(world.metrics(), lane, keeper, world.accountLimit());
    payouts =
        new Payouts(
            paying,
            barring,
            leaders,
            new Front.Parts(working, earlier, batches.lanes(), threads.workers(), wrapper),
            world.metrics());

    control = new Control(world.name(), working, lane, keeper, recovery, leaders, loop);
    var reach =
        new ReachFeed(
            world.board(),
            world.threads().board(),
            lane.number(),
            world.operator().genesis().timing());
    Publishing.start(world, lane, feed, reach);
    recovery.start();
    CountsMending.start(world, lane, reach);
    keeper.start();
  }

  /** The board's status, unless this node has not heard it lately. Any thread may ask. */
  public Optional<Status> boardNow() {
    return feed.current();
  }

  /** What a person must put right. Ask on the replica's loop. */
  public List<String> concerns() {
    return keeper.superseded()
        ? List.of(Obstacle.SUPERSEDED.detail() + recovery.standing().map(" "::concat).orElse(""))
        : Stream.of(keeper.concerns(), controls.concerns(), payouts.concerns(), terms.concerns())
            .flatMap(List::stream)
            .toList();
  }

  /** Whether any caller has had a receipt from this node. Any thread may ask. */
  public boolean hasIssued() {
    return payouts.front().hasIssued();
  }

  public Payouts payouts() {
    return payouts;
  }

  public Batches batches() {
    return batches;
  }

  public Recovery recovery() {
    return recovery;
  }

  public Control control() {
    return control;
  }

  public Controls controls() {
    return controls;
  }

  public SettingsExchange settings() {
    return controls.settings();
  }

  public Acts acts() {
    return controls.acts();
  }

  public Lane lane() {
    return lane;
  }

  public SafeStop safeStop() {
    return safeStop;
  }

  /** See {@link SafeStop#awaitLeave}. Any thread. */
  public CompletableFuture<Boolean> awaitLeave() {
    return CompletableFuture.supplyAsync(safeStop::awaitLeave, loop).thenCompose(leave -> leave);
  }

  /**
   * Hands over, and goes on forwarding. Clients are then told of the new leader, and move straight
   * to it. Blocks, so not on the loop.
   */
  public void stepDown() {
    CompletableFuture.supplyAsync(lane.replica()::handOver, loop)
        .thenCompose(done -> done)
        .completeOnTimeout(null, STEP_DOWN_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Hands over, persists and stops. Blocks, so not on the loop. */
  public void close() {
    lane.giveUpIfImpaired();
    lane.replica().close();
    feed.close();
    loop.execute(keeper::close);
    loop.execute(safeStop::close);
  }

  /** The lane's other voters. A replica that has not caught up cannot be sure who they are. */
  private List<String> peers(World world) {
    List<String> voters =
        lane.replica().serving() ? lane.replica().voters() : nodesOf(world, world.lane());
    return voters.stream().filter(name -> !name.equals(world.name())).toList();
  }

  /** The nodes that may lead a lane: for this node's own, also voters that are not listed. */
  private List<String> nodesOf(World world, int number) {
    List<String> listed = world.nodesOfLane().apply(number);
    return number == world.lane()
        ? Stream.concat(listed.stream(), lane.replica().voters().stream()).distinct().toList()
        : listed;
  }
}
