package org.tallyway.watch;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallyway.archive.Answerer;
import org.tallyway.archive.board.AnswerTurns;
import org.tallyway.archive.board.Courier;
import org.tallyway.archive.board.DemandResponder;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.archive.board.RecordFollower;
import org.tallyway.archive.journal.JournalCopy;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;
import org.tallyway.watch.audit.ArchiveStore;
import org.tallyway.watch.audit.AuditWorld;
import org.tallyway.watch.audit.ForwardStore;
import org.tallyway.watch.audit.HistoryCheck;
import org.tallyway.watch.audit.LaneWatch;
import org.tallyway.watch.audit.SpentCheck;
import org.tallyway.watch.board.BoardAccount;
import org.tallyway.watch.board.Deadlines;
import org.tallyway.watch.board.DemandDesk;
import org.tallyway.watch.board.ForkAlarm;
import org.tallyway.watch.board.Prosecutor;
import org.tallyway.watch.mirror.LostLeaves;
import org.tallyway.watch.mirror.PartyCopies;
import org.tallyway.watch.mirror.Sources;

/** A whole watch, handed its world: every lane's audit, and all its dealings with the board. */
public final class Watch {
  private static final double MS_PER_SECOND = 1000;

  /** The log's replicas deliver first. */
  private static final int COURIERS_AHEAD = 3;

  /**
   * What a watch is handed.
   *
   * @param loop the one that {@code board} and {@code claims} run on
   * @param readers for reading the mirrors
   * @param claims empty for a watch that the ledger does not let in
   * @param alarmFile where conflicting certificates are kept
   * @param laneCount how many lanes the deployment has now, whose nodes are known
   * @param holds whether a lane is this process's to audit. Once open, a lane stays so.
   * @param lanes is called once for each such lane
   */
  public record World(
      Genesis genesis,
      SigningKey vouchKey,
      Optional<BoardAccount> account,
      Loop loop,
      RandomGenerator random,
      Executor readers,
      BoardApi board,
      Optional<ClaimAudit> claims,
      AppendFile alarmFile,
      IntSupplier laneCount,
      IntPredicate holds,
      IntFunction<Lane> lanes,
      Metrics metrics) {}

  /**
   * What a watch is handed for one lane.
   *
   * @param loop the lane's own, since writing the mirror keeps it busy
   * @param sources one for each node that may have the lane's entries
   * @param logs the lane's log nodes, whose journal is copied into {@code journal}
   * @param journalWriter may wait for the disk
   */
  public record Lane(
      Loop loop,
      ArchiveStore store,
      ForwardStore forward,
      Supplier<List<ArchiveApi>> sources,
      Supplier<List<HistoryApi>> logs,
      Directory journal,
      PackedPieces.Home oldJournal,
      Executor journalWriter) {}

  private final World world;
  private final StatusFeed feed;
  private final Prosecutor prosecutor;
  private final ForkAlarm alarm;
  private final DemandDesk desk;
  private final SortedMap<Integer, LaneWatch> lanes = new ConcurrentSkipListMap<>();
  private final SortedMap<Integer, JournalCopy> journals = new ConcurrentSkipListMap<>();
  private final List<HistoryCheck> histories = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>();

  /** Opens the mirrors, which blocks, and starts. */
  public Watch(World world) {
    this.world = world;
    feed = new StatusFeed(world.board(), world.loop(), StatusFeed.Pace.EVERY_BLOCK);
    prosecutor =
        new Prosecutor(
            world.genesis(), world.account(), world.board(), feed, world.loop(), world.metrics());
    desk = new DemandDesk(world.board(), feed, prosecutor, world.loop());
    alarm = new ForkAlarm(world.genesis(), world.alarmFile());
    alarm.onRaise(this::tellListeners);
    world.loop().execute(this::start);
    openNewLanes();
    world.loop().execute(() -> feed.onRise(_ -> openNewLanes()));
  }

  /** Empty for another process's lane, and for a moment after one is added. */
  public Optional<LaneWatch> lane(int number) {
    return Optional.ofNullable(lanes.get(number));
  }

  /** See {@link HistoryRoutes.Pieces}. */
  public Optional<List<JournalPiece>> pieces(int lane, JournalPiece.Name first, int limit) {
    return Optional.ofNullable(journals.get(lane)).flatMap(copy -> copy.pieces(first, limit));
  }

  /** The lanes that this process holds. */
  public List<LaneWatch> lanes() {
    return List.copyOf(lanes.values());
  }

  /** How many lanes the deployment has, held here or not. */
  public int laneCount() {
    return world.laneCount().getAsInt();
  }

  /** The board's newest status, if it has been heard from. */
  public Optional<Status> boardStatus() {
    return feed.latest().map(StatusFeed.Reading::status);
  }

  /** The certificate of {@link #boardStatus}. It outlasts an outage of the board. */
  public Optional<Certificate> boardCertificate() {
    return feed.latest().map(StatusFeed.Reading::certificate);
  }

  /** The board's status, unless this watch has not heard it lately. */
  public Optional<Status> boardNow() {
    return feed.current();
  }

  /** Where workers' demands are filed. A watch with no board account has none. */
  public Optional<DemandDesk> desk() {
    return world.account().map(_ -> desk);
  }

  public ForkAlarm alarm() {
    return alarm;
  }

  /** Takes one board node's own certificate, on the loop. */
  public void observe(Certificate certificate) {
    alarm.observe(certificate);
    // The feed waits for a greater height, so it hears nothing of a board that has gone back.
    if (feed.current().isEmpty()) {
      checkHistories(certificate);
    }
  }

  /** The newest vouch of each lane that has one. */
  public List<Signed<Vouch>> vouches() {
    return lanes.values().stream().flatMap(lane -> lane.report().vouch().stream()).toList();
  }

  /**
   * Tells {@code listener}, on the loop, whenever a lane's report changes or the alarm is raised.
   */
  public void onReport(Runnable listener) {
    world.loop().execute(() -> listeners.add(listener));
  }

  /** A person's word that vouching may go on. Call it on the loop. Gives whether it was held up. */
  public CompletableFuture<Boolean> clear() {
    CompletableFuture<Boolean> stopped = CompletableFuture.completedFuture(alarm.isRaised());
    alarm.clear();
    for (LaneWatch lane : lanes.values()) {
      stopped = stopped.thenCombine(lane.clear(), Boolean::logicalOr);
    }
    return stopped;
  }

  /** Stops following the board, and completes once the mirrors are saved. */
  public CompletableFuture<Void> stop() {
    feed.close();
    journals.values().forEach(JournalCopy::close);
    return CompletableFuture.allOf(
        lanes.values().stream().map(LaneWatch::stop).toArray(CompletableFuture[]::new));
  }

  /** The mirror of a lane that was just added is empty, and opens at once. */
  private void openNewLanes() {
    IntStream.range(0, laneCount())
        .filter(number -> !lanes.containsKey(number) && world.holds().test(number))
        .forEach(
            number -> {
              Lane lane = world.lanes().apply(number);
              var reach =
                  new ReachFeed(world.board(), world.loop(), number, world.genesis().timing());
              lanes.put(number, open(lane, reach));
              journals.put(number, copyJournal(number, lane));
              world.loop().execute(() -> start(number, lane.loop(), reach));
            });
  }

  private LaneWatch open(Lane lane, ReachFeed reach) {
    var auditWorld =
        new AuditWorld(
            world.genesis(),
            world.vouchKey(),
            lane.loop(),
            new SplittableRandom(world.random().nextLong()),
            new Sources(
                lane.sources(), new PartyCopies(world.board(), reach, lane.loop()), lane.loop()),
            reach,
            prosecutor,
            new LostLeaves(lane.loop(), prosecutor, world.claims()),
            () -> !alarm.isRaised(),
            this::tellListeners,
            world.metrics());
    return new LaneWatch(auditWorld, lane.store(), lane.forward());
  }

  /**
   * Gathers each journal's files for a backup, and says whether it could. It waits for the disk.
   */
  public boolean exportJournals(IntFunction<Path> targets) {
    return journals.entrySet().stream()
        .allMatch(each -> each.getValue().export(targets.apply(each.getKey())));
  }

  private JournalCopy copyJournal(int number, Lane lane) {
    return new JournalCopy(
        new JournalCopy.World(
            number,
            lane.loop(),
            lane.journalWriter(),
            lane.journal(),
            lane.oldJournal(),
            lane.logs(),
            () ->
                boardStatus()
                    .filter(status -> number < status.lanes().size())
                    .map(status -> status.lane(number).sealedWindows())
                    .orElse(0L)));
  }

  private void tellListeners() {
    world.loop().execute(() -> listeners.forEach(Runnable::run));
  }

  private void checkHistories(Certificate certificate) {
    histories.forEach(history -> history.check(certificate));
  }

  private void start() {
    feed.onRise(
        reading -> {
          alarm.observe(reading.certificate());
          checkHistories(reading.certificate());
        });
    new Deadlines(world.board(), feed, prosecutor, world.loop()).start();
    var _ = new DemandResponder(world.board(), feed, world.loop(), world.readers(), this::answer);
    world
        .metrics()
        .gauge(
            "tallyway_watch_board_forked",
            "1 once two conflicting certificates have been seen.",
            () -> alarm.isRaised() ? 1 : 0);
  }

  private void start(int number, Loop ownLoop, ReachFeed reach) {
    LaneWatch lane = lane(number).orElseThrow();
    followComplaints(lane, reach);
    histories.add(new HistoryCheck(lane, ownLoop, world.board(), world.loop(), alarm));
    var _ =
        new RecordFollower(
            world.board(),
            feed,
            world.loop(),
            ownLoop,
            number,
            () -> Optional.of(lane.archive().mirroredWindows()),
            lane::mirror);
    gauge(
        number,
        "tallyway_watch_audit_lag_seconds",
        "How long the oldest sealed window has waited for a vouch.",
        () -> boardStatus().map(lane.report()::lagMs).orElse(0L) / MS_PER_SECOND);
    gauge(
        number,
        "tallyway_watch_audited_windows",
        "The windows that the newest vouch spans.",
        () -> lane.report().auditedWindows());
    gauge(
        number,
        "tallyway_watch_stopped",
        "1 while a wrong root stops the vouching.",
        () -> lane.report().stoppedAt().isPresent() ? 1 : 0);
    world.claims().ifPresent(claims -> checkClaims(number, claims));
  }

  private void followComplaints(LaneWatch lane, ReachFeed reach) {
    var courier =
        new Courier(
            world.genesis(),
            world.board(),
            world.loop(),
            world.readers(),
            use -> lane.read(use).flatMap(delivery -> delivery));
    reach.follow(
        feed,
        (report, status) -> {
          courier.review(report, status, COURIERS_AHEAD);
          lane.reachChanged(report, status);
        });
  }

  private void checkClaims(int number, ClaimAudit claims) {
    var check =
        new SpentCheck(
            number, lane(number).orElseThrow(), claims, prosecutor, world.loop(), world.readers());
    check.start();
    gauge(
        number,
        "tallyway_watch_spent_checked_windows",
        "The windows whose spent receipts have been compared with the seal.",
        check::checkedWindows);
  }

  private void gauge(int lane, String name, String help, DoubleSupplier value) {
    world.metrics().gauge(name, help, value, "lane", String.valueOf(lane));
  }

  private Optional<Answer> answer(OpenDemand open) {
    if (open.demand() instanceof Demand.Inclusion(PublicPart receipt)) {
      lane(receipt.lane()).ifPresent(lane -> lane.shown(receipt));
    }
    long demandMs = world.genesis().timing().demandMs();
    return boardStatus()
        .filter(status -> new AnswerTurns(demandMs, status).hasComeToWatch(open))
        .flatMap(_ -> lane(open.demand().lane()))
        .flatMap(lane -> lane.read(archive -> new Answerer(archive).answer(open)))
        .flatMap(answer -> answer);
  }
}
