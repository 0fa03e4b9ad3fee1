package org.tallyway.log.windows;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.recovery.Recovery;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Schedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Minds a lane's windows on one replica, on its loop. It remembers nothing that matters: each
 * review compares the board's status with the replicated schedule and acts on the difference, so a
 * new leader or a restarted node carries on where another left off.
 */
public final class WindowKeeper implements Lane.Guard, AutoCloseable {
  private static final Duration REVIEW_PERIOD = Duration.ofMillis(50);
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long CENSUS_NANOS = Duration.ofMillis(400).toNanos();

  /** After a start, payouts wait until enough peers have caught up and shown their heritage. */
  private static final long PRESSING_CENSUS_NANOS = Duration.ofMillis(20).toNanos();

  /** A leaving replica asks for a wind-down every 25 ms, so it has gone or frozen after this. */
  private static final long WIND_DOWN_NANOS = Duration.ofSeconds(2).toNanos();

  /** A deposed leader sees its successor as a rival, but has stepped down within this. */
  private static final long RIVALRY_NANOS = Duration.ofSeconds(3).toNanos();

  /** A peer computes a seal at about the same moment, so it is worth asking again soon. */
  private static final Duration AGREEMENT_PAUSE = Duration.ofMillis(10);

  private static final String LACKS_KEY =
      "It lacks a signing key that the board names, so it leads only if no other replica can. Copy the operator's keys/signing to it.";
  private static final String IMPAIRED =
      "One of its indexes is damaged, so it only seals, and will copy a peer whose files are sound. Check the disk. If every replica says this, see docs/operating/disasters.md.";
  private static final String UNLISTED =
      "Its trust file leaves it out, so callers may not find it, and it leads only if no other replica can. Give it the newest trust file.";

  /**
   * The keeper's world, besides its lane.
   *
   * @param peers the names of the lane's other voters
   * @param listed whether this node's trust file lists it
   * @param diskLow whether this node's disk is nearly full
   * @param accountLimit how many accounts this node's heap is sure to hold
   */
  public record Surroundings(
      Loop loop,
      Rpc rpc,
      BoardApi board,
      StatusFeed feed,
      Supplier<List<String>> peers,
      BooleanSupplier listed,
      BooleanSupplier diskLow,
      long accountLimit,
      RandomGenerator random,
      RebootProof reboot) {}

  private final Lane lane;
  private final Operator operator;
  private final Surroundings around;
  private final Loop loop;
  private final Peers peers;
  private final Relay relay;
  private final TenureCheck tenureCheck;
  private final Recovery recovery;
  private final RestoreGuard restores;
  private final Pledger pledger;
  private final Impairment impairment;
  private final OldDiskCheck oldDisks;
  private final SealRoom sealRoom;
  private volatile Loop.Timer reviews = () -> {};
  private boolean steering;
  private boolean askingAgain;
  private long filling = -1;
  private long fillingSinceNanos;
  private long askedAtNanos;
  private long saidReadyAtNanos;
  private boolean leaving;
  private boolean windingDown;
  private long windDownEndsAtNanos;
  private long rivalSinceNanos;
  private boolean rivalled;
  private boolean restsOnNewcomers;
  private volatile boolean whole;

  public WindowKeeper(Lane lane, Operator operator, Recovery recovery, Surroundings around) {
    this.recovery = recovery;
    this.lane = lane;
    this.operator = operator;
    this.around = around;
    loop = around.loop();
    peers = new Peers(loop, around.rpc(), operator.genesis(), around.peers(), this::heardFromPeer);
    relay =
        new Relay(lane.number(), loop, operator, peers, around.board()::write, lane::reportDamage);
    tenureCheck =
        new TenureCheck(lane, operator, loop, around.random(), around.reboot(), this::bid);
    restores = new RestoreGuard(loop, tenureCheck, recovery);
    pledger = new Pledger(lane.number(), operator, loop, around.board());
    impairment = new Impairment(lane, loop, peers);
    oldDisks = new OldDiskCheck(lane, loop, this::review);
    sealRoom = new SealRoom(loop.nanoTime());
    askedAtNanos = loop.nanoTime();
    saidReadyAtNanos = loop.nanoTime();
    windDownEndsAtNanos = loop.nanoTime();
  }

  /** Call it before {@link #start}. */
  public void askLedgerThrough(Claims claims) {
    oldDisks.askThrough(claims);
  }

  /** What a person must put right, unless the lane is {@link #superseded}. */
  public List<String> concerns() {
    return contradictsBoard()
        ? List.of(Obstacle.OTHER_HISTORY.detail())
        : oldDisks.concern().stream().toList();
  }

  /** Begins the reviews, and the reports to peers. Any thread. */
  public void start() {
    around.rpc().serve(Peers.REPORT, loop, this::report);
    around.rpc().serve(Peers.BID, loop, this::bidForPeer);
    around.feed().onRise(_ -> loop.execute(this::review));
    lane.onSeal(this::review);
    lane.guardWith(this);
    lane.replica().recoverThrough(oldDisks::recover);
    reviews = loop.every(REVIEW_PERIOD, this::review);
  }

  /** Whether this node leads a lane that a copy has taken over. */
  public boolean superseded() {
    return rivalled && loop.nanoTime() - rivalSinceNanos >= RIVALRY_NANOS;
  }

  @Override
  public boolean isWhole() {
    return whole;
  }

  @Override
  public CompletableFuture<Boolean> whenLasting(LaneMachine machine) {
    return restores.whenLasting(machine);
  }

  /** What {@link Lane#isWhole} will say after the next review. */
  public boolean holdsWholeHistory() {
    return !rivalled
        && !oldDisks.isUnsure()
        && lane.machine().filter(this::holdsWholeHistory).isPresent();
  }

  private boolean holdsWholeHistory(LaneMachine machine) {
    return policy(machine.schedule())
        .map(policy -> !policy.behindBoard() && restores.holdsNewestTenure(machine))
        // A lane that is being added has no history until the board shows it.
        .orElseGet(
            () ->
                machine.schedule().known() == 0
                    && around
                        .feed()
                        .latest()
                        .filter(seen -> lane.number() >= seen.status().lanes().size())
                        .isPresent());
  }

  /**
   * Completes with whether the board will stop a lane that is restored from before the bars so far.
   */
  public CompletableFuture<Boolean> whenBarsOutlastBackups() {
    return lane.machine()
        .map(LaneMachine::tenureOwed)
        .map(owed -> restores.whenRecorded(() -> owed))
        .orElse(CompletableFuture.completedFuture(false));
  }

  /** Why this leader may give out no slot now, if so. */
  public Optional<Obstacle> obstacle(Schedule schedule) {
    return policy(schedule)
        .map(
            policy ->
                superseded()
                    ? Optional.of(Obstacle.SUPERSEDED)
                    : policy.obstacle().or(this::lackOfTenure))
        .orElse(Optional.of(schedule.paused() ? Obstacle.PAUSED : Obstacle.NO_WINDOW));
  }

  public SealRoom sealRoom() {
    return sealRoom;
  }

  /** The first window that may be filled now. */
  public long usableFrom(Schedule schedule) {
    return policy(schedule).map(WindowPolicy::usableFrom).orElse(schedule.known());
  }

  /** The freshest view of the board: this node's own, or a peer's if it is cut off. */
  public Optional<NewestCertificate> outlook() {
    Optional<NewestCertificate> own = ownOutlook();
    return own.filter(NewestCertificate::fresh).isPresent()
        ? own
        : Stream.concat(own.stream(), peers.outlooks().stream())
            .max(
                Comparator.comparingLong((NewestCertificate seen) -> seen.status().height())
                    .thenComparingLong(seen -> -seen.ageMs()));
  }

  /** Does whatever is due. */
  public void review() {
    Optional<Status> status = outlook().map(NewestCertificate::status);
    status.ifPresent(tenureCheck::observe);
    boolean pressed = status.filter(tenureCheck::isSealPressing).isPresent();
    oldDisks.review(
        pressed, oldDisks.isUnsure() && lane.machine().filter(recovery::isBehind).isPresent());
    lane.replica().allowOneAbsent(around.reboot().isSameMachine(), pressed);
    lane.replica().setUnfit(unfitness());
    lane.machine().ifPresent(this::review);
    whole = holdsWholeHistory();
    impairment.review(this::allSealed);
    // One that is starting connects now, since it may need its peers' word before its first payout.
    if ((lane.isImpaired() || lane.machine().isEmpty()) && isCensusDue()) {
      askPeers();
    }
  }

  /** Notes that this replica has been told to stop. */
  void leave() {
    leaving = true;
  }

  /**
   * Has this replica, whenever it leads, seal everything and reserve nothing, until nobody has
   * asked for that for a while and a quorum is seen to stay.
   */
  void windDown() {
    windingDown = true;
    windDownEndsAtNanos = loop.nanoTime() + WIND_DOWN_NANOS;
  }

  /**
   * Whether no window is open and none is on its way. A lane that has not seen the board since it
   * started can go only by the windows in its hand.
   */
  boolean allSealed() {
    return !steering
        && lane.machine()
            .map(LaneMachine::schedule)
            .filter(
                schedule ->
                    outlook()
                        .map(seen -> schedule.allSealed(seen.status(), lane.number()))
                        .orElse(schedule.inHand().isEmpty()))
            .isPresent();
  }

  @Override
  public void close() {
    reviews.cancel();
  }

  private void review(LaneMachine machine) {
    boolean leading = lane.replica().leading();
    tenureCheck.observe(machine, recordedTenure());
    restsOnNewcomers = peers.restsOnNewcomers(tenureCheck.heritage(), recordedTenure());
    sayReadyIfBoardIsSilent();
    if (tenureCheck.hasWorked(machine)) {
      ownOutlook().ifPresent(seen -> pledger.review(seen.status()));
    }
    if (!rivalled) {
      rivalSinceNanos = loop.nanoTime();
    }
    rivalled =
        leading
            && (tenureCheck.isOusted(machine)
                || recovery.isBehind(machine)
                || policy(machine.schedule()).filter(WindowPolicy::overtaken).isPresent());
    // A stopping replica that froze may wake, complete the quorum for a reservation, and go.
    windingDown =
        windingDown
            && (loop.nanoTime() - windDownEndsAtNanos < 0
                || !peers.quorumStays(!leaving, windDownEndsAtNanos - WIND_DOWN_NANOS));
    if (leading) {
      sealRoom.review(machine.schedule().closed(), sealsWorkedOut(machine), loop.nanoTime());
      steer(machine);
    } else {
      sealRoom.forget();
    }
    if (relay(machine) || ((leading || windingDown) && isCensusDue())) {
      askPeers();
    }
  }

  private long sealsWorkedOut(LaneMachine machine) {
    return Math.max(
        peers.sealedTwice(machine.store().archive().sealedWindows()),
        outlook().map(seen -> firstUnsealed(seen.status())).orElse(0L));
  }

  /** A board that has had a full stop keeps its time still until the lane can seal again. */
  private void sayReadyIfBoardIsSilent() {
    if (loop.nanoTime() - saidReadyAtNanos >= CENSUS_NANOS
        && lane.replica().inTouch()
        && ownOutlook().filter(NewestCertificate::fresh).isEmpty()) {
      saidReadyAtNanos = loop.nanoTime();
      around.board().ready(lane.number());
    }
  }

  private boolean isCensusDue() {
    return loop.nanoTime() - askedAtNanos >= CENSUS_NANOS;
  }

  private void askPeers() {
    askedAtNanos = loop.nanoTime();
    long sealed = outlook().map(seen -> firstUnsealed(seen.status())).orElse(0L);
    Optional<Long> note =
        lane.machine()
            .filter(_ -> lane.replica().leading() && SameRelease.isFinished())
            .filter(machine -> !tenureCheck.hasWorked(machine))
            .map(machine -> machine.tenure().note());
    peers.ask(
        new Report.Ask(sealed, ownOutlook().filter(NewestCertificate::fresh).isEmpty(), note));
  }

  private void heardFromPeer() {
    peers.unsureFrom().ifPresent(oldDisks::share);
    if (lane.machine().filter(this::relay).isPresent() && !askingAgain) {
      askingAgain = true;
      loop.schedule(AGREEMENT_PAUSE, this::askAgain);
    }
  }

  private void askAgain() {
    askingAgain = false;
    review();
  }

  /** Returns whether a seal still waits for a peer. */
  private boolean relay(LaneMachine machine) {
    Optional<Status> status = outlook().map(NewestCertificate::status);
    return status.isPresent()
        && tenureCheck.hasWorked(machine)
        && relay.review(
            status.get(),
            machine.schedule(),
            machine.store().seals(firstUnsealed(status.get())),
            lane.replica().leading() || tenureCheck.isSealPressing(status.get()));
  }

  private void steer(LaneMachine machine) {
    Schedule schedule = machine.schedule();
    long current = schedule.inHand().isEmpty() ? -1 : schedule.closed();
    if (current != filling) {
      filling = current;
      fillingSinceNanos = loop.nanoTime();
    }
    if (steering) {
      return;
    }
    // The handshake keeps older replicas out, so there is nobody to wait for.
    if (machine.level() < Level.NEWEST) {
      submit(new Command.Raise(Level.NEWEST));
      return;
    }
    if (!machine.store().keepsJournal()) {
      submit(new Command.BeginJournal(Hash.random(around.random())));
      return;
    }
    boolean ripe = current >= 0 && loop.nanoTime() - fillingSinceNanos >= WINDOW_NANOS;
    policy(schedule)
        .filter(policy -> !policy.behindBoard() && !waitsToBegin(policy.outlook().status()))
        .filter(policy -> oldDisks.maySeal(tenureCheck.isSealPressing(policy.outlook().status())))
        .ifPresent(policy -> steer(machine, policy.steer(ripe), policy.outlook().status()));
  }

  /**
   * An operator who has paused the log may switch it off, so a lane added meanwhile opens nothing.
   */
  private boolean waitsToBegin(Status status) {
    return lane.number() >= operator.genesis().lanes()
        && status.lane(lane.number()).reservedWindows() == 0
        && status.lane(0).open().isEmpty();
  }

  private void steer(LaneMachine machine, Optional<Command.Steer> due, Status status) {
    boolean mayLead = tenureCheck.mayLead(machine);
    boolean owesSeals =
        !status.lane(lane.number()).open().isEmpty() && !tenureCheck.hasWorked(machine);
    if (mayLead && due.isPresent()) {
      submit(due.get());
    } else if (!mayLead
        && (due.isPresent() || owesSeals || !machine.schedule().inHand().isEmpty())) {
      boolean vouchedFor = peers.ruleOutCopy(tenureCheck.heritage());
      if (!vouchedFor && loop.nanoTime() - askedAtNanos >= PRESSING_CENSUS_NANOS) {
        askPeers();
      }
      tenureCheck.pursue(machine, status, vouchedFor, this::review);
    } else if (!machine.schedule().inHand().isEmpty()
        && peers.tenureForNewcomers(tenureCheck.heritage()) > recordedTenure()
        && (restsOnNewcomers || tenureCheck.hasSeenWork(machine.schedule()))) {
      // A lane that has moved its windows on goes on meanwhile. See journal/the-same-machine.md.
      tenureCheck.pursue(machine, status, true, this::review);
    } else if (!tenureCheck.hasRecorded(restores.tenureDue(machine))) {
      tenureCheck.mark(
          machine,
          status,
          peers.ruleOutCopy(tenureCheck.heritage()),
          tenure -> restores.mayBid(machine, tenure),
          this::review);
    }
  }

  private long recordedTenure() {
    return Math.max(tenureCheck.confirmed(), recovery.recordedTenure());
  }

  private Optional<Obstacle> lackOfTenure() {
    return !restsOnNewcomers && lane.machine().filter(tenureCheck::mayLead).isPresent()
        ? Optional.empty()
        : Optional.of(Obstacle.NO_WINDOW);
  }

  /** A leader that is cut off from the board bids through a peer. */
  private CompletableFuture<Progress> bid(Signed<TenureBid> bid) {
    return ownOutlook().filter(NewestCertificate::fresh).isPresent()
        ? around.board().tenure(bid)
        : peers.forward(bid).orElseGet(() -> around.board().tenure(bid));
  }

  private void bidForPeer(RpcRequest request) {
    around
        .board()
        .tenure(Decoder.parse(request.body(), in -> Signed.decode(in, TenureBid::decode)))
        .exceptionally(_ -> new Progress.Queued())
        .thenAccept(progress -> request.reply(progress.toBytes()));
  }

  private void submit(Command command) {
    steering = true;
    lane.replica().submit(command.toBytes()).thenAcceptAsync(this::steered, loop);
  }

  /** A refusal comes at once, so trying again at once would keep the loop from all else. */
  private void steered(Outcome<?> outcome) {
    steering = false;
    if (outcome instanceof Outcome.Applied) {
      review();
    }
  }

  private Optional<String> unfitness() {
    if (lane.isImpaired()) {
      return Optional.of(IMPAIRED);
    }
    if (outlook().filter(seen -> !holdsKeys(seen.status())).isPresent()) {
      return Optional.of(LACKS_KEY);
    }
    return around.listed().getAsBoolean() ? Optional.empty() : Optional.of(UNLISTED);
  }

  /** Whether this node can seal every open window, and reserve the next. */
  private boolean holdsKeys(Status status) {
    LaneStatus onBoard = status.lane(lane.number());
    return LongStream.rangeClosed(onBoard.sealedWindows(), onBoard.reservedWindows())
        .allMatch(window -> operator.holds(status.keys().keyFor(lane.number(), window)));
  }

  private void report(RpcRequest request) {
    Report.Ask ask = Decoder.parse(request.body(), Report.Ask::decode);
    // A replica that has just caught up must not pass for an heir, nor hide that it is one.
    lane.machine().ifPresent(machine -> tenureCheck.observe(machine, recordedTenure()));
    // One that is still applying its log would come to its leader's tenure, seconds later.
    if (lane.machine().isEmpty() && lane.replica().leader().equals(Optional.of(request.caller()))) {
      ask.tenureNote().ifPresent(tenureCheck::recognise);
    }
    List<Seal> seals =
        lane.machine().map(machine -> machine.store().seals(ask.sealsFrom())).orElse(List.of());
    Optional<NewestCertificate> outlook = ask.wantsOutlook() ? ownOutlook() : Optional.empty();
    boolean hasWorked = lane.machine().filter(tenureCheck::hasWorked).isPresent();
    request.reply(
        new Report(
                shortage(),
                lane.machine().isPresent(),
                leaving,
                hasWorked,
                tenureCheck.heritage(),
                seals,
                outlook,
                oldDisks.doubt().filter(_ -> SameRelease.isFinished()))
            .toBytes());
  }

  private Optional<WindowPolicy> policy(Schedule schedule) {
    long mirrored = lane.archive().map(Archive::mirroredWindows).orElse(0L);
    return outlook()
        .map(
            seen -> new WindowPolicy(lane.number(), operator, schedule, seen, mirrored, trouble()));
  }

  private boolean contradictsBoard() {
    return lane.archive().filter(Archive::contradictsBoard).isPresent();
  }

  private Optional<Obstacle> trouble() {
    if (windingDown) {
      return Optional.of(Obstacle.STOPPING);
    }
    if (contradictsBoard()) {
      return Optional.of(Obstacle.OTHER_HISTORY);
    }
    if (oldDisks.isUnsure()) {
      return Optional.of(Obstacle.UNSURE);
    }
    return switch (peers.shortageOfQuorum(shortage())) {
      case NONE -> Optional.empty();
      case DISK -> Optional.of(Obstacle.DISK_LOW);
      case HEAP -> Optional.of(Obstacle.HEAP_LOW);
      case SOUND_FILES -> Optional.of(Obstacle.DAMAGED);
    };
  }

  private Shortage shortage() {
    if (lane.isImpaired()) {
      return Shortage.SOUND_FILES;
    }
    if (around.diskLow().getAsBoolean()) {
      return Shortage.DISK;
    }
    return lane.accounts() >= around.accountLimit() ? Shortage.HEAP : Shortage.NONE;
  }

  private Optional<NewestCertificate> ownOutlook() {
    StatusFeed feed = around.feed();
    // A lane that is being added has nothing to do until the board shows it.
    return feed.latest()
        .filter(seen -> lane.number() < seen.status().lanes().size())
        .map(seen -> new NewestCertificate(seen.certificate(), feed.age().toMillis()));
  }

  private long firstUnsealed(Status status) {
    return status.lane(lane.number()).sealedWindows();
  }
}
