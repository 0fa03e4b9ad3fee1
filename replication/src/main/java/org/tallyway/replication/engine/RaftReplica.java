package org.tallyway.replication.engine;

import static java.util.Comparator.comparing;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replica.Holding;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.consensus.Consensus;
import org.tallyway.replication.copy.Donor;
import org.tallyway.replication.copy.Repair;
import org.tallyway.replication.copy.ReplicaSnapshot;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.log.LogTail;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.model.Run;
import org.tallyway.replication.placement.Placement;
import org.tallyway.replication.wire.Links;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.GroupStanding;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.store.BackupSnapshot;

/**
 * A replica on MicroRaft. Every input (a message, a sync, a tick) changes one of its parts, and is
 * followed by {@link #settle}, which draws the consequences for all the others in a fixed order.
 */
public final class RaftReplica<R> implements Replica<R> {
  private static final System.Logger LOG = System.getLogger(RaftReplica.class.getName());

  private static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);

  /** The nonce of a question to the leader on which no read waits. */
  private static final long ONLY_CONTACT = 0;

  private final Seat seat;
  private final World world;
  private final GroupLog log;
  private final Links links;
  private final Applier<R> applier;
  private final Repair repair;
  private final RestartRollCall restartRollCall;
  private final RosterCheck rosterCheck;
  private final Voter voter;
  private final Mending mending;
  private final Follower follower;
  private final Comparison comparison;
  private final Readiness readiness;
  private final Barriers barriers;
  private final LeaderContact leaderContact;
  private final Submissions<R> submissions;
  private final Standing standing;
  private final GroupAdmin admin;
  private final Placement placement;
  private final BusyNotices busyNotices;
  private final CompletableFuture<Void> filesClosed = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final List<Loop.Timer> timers = new ArrayList<>();
  private @Nullable Leadership leadership;
  private @Nullable HandOver handOver;
  private volatile Optional<String> successor = Optional.empty();
  private long tickDueAt;
  private boolean opened;
  private boolean hasServed;
  private boolean stopping;
  private boolean stopped;

  RaftReplica(
      Seat listed,
      World world,
      GroupLog log,
      StateMachine.Factory<R> machines,
      CopyCheck check,
      RosterRegister register,
      Listener listener) {
    // Only a change of members ends a vote, whatever the trust file leaves out.
    seat = listed.including(log::voters);
    this.world = world;
    this.log = log;
    var directories = new StateDirectories(seat.dataDir());
    standing = new Standing(listener, seat.isPractice() ? Level.DEBUG : Level.INFO);
    submissions = new Submissions<>(world, log);
    barriers = new Barriers(world, this::askCurrent);
    leaderContact = new LeaderContact(() -> askCurrent(ONLY_CONTACT));
    links = new Links(seat, world, this::disconnected);
    applier = new Applier<>(machines, directories, log, world, submissions::applied, this::settle);
    repair = new Repair(seat, world, directories, applier, check);
    rosterCheck = new RosterCheck(register, log, world);
    restartRollCall = new RestartRollCall(seat, log, links, world, rosterCheck, this::isCold);
    voter =
        new Voter(
            seat.name(),
            log,
            world,
            links,
            restartRollCall,
            applier::complete,
            () -> stopping,
            this::settle);
    mending = new Mending(seat, log, voter, restartRollCall, links);
    follower = new Follower(log, voter, restartRollCall, applier, links);
    comparison = new Comparison(seat, world, log, applier, check, links, () -> leadership);
    readiness =
        new Readiness(seat.name(), log, applier, restartRollCall, voter, follower, comparison);
    placement = new Placement(listed, world, log, links);
    busyNotices = new BusyNotices(seat, world, voter::notePause);
    admin =
        new GroupAdmin(
            seat,
            world,
            log,
            links,
            restartRollCall,
            rosterCheck,
            voter,
            () -> leadership,
            this::handOver,
            placement::lists);
  }

  /** Runs on the loop, once. {@code release} runs when the replica has let go of its files. */
  void start(Runnable release, CompletableFuture<?> machinePrepared) {
    filesClosed.thenRun(release).thenRun(() -> closed.complete(null));
    if (machinePrepared.isDone()) {
      openMachine();
      return;
    }
    links.listen(this::receiveWhileOpening);
    repeat(world.tuning().tick(), restartRollCall::tick);
    var _ = machinePrepared.whenComplete((_, _) -> world.loop().execute(this::openMachine));
  }

  /** Until the machine has been compared with the log, nothing may change the log. */
  private void receiveWhileOpening(String from, Message message) {
    if (message instanceof Message.RollCall
        || message instanceof Message.Report
        || message instanceof Message.Witnessing) {
      receive(from, message);
    }
  }

  private void openMachine() {
    if (opened) {
      return;
    }
    opened = true;
    timers.forEach(Loop.Timer::cancel);
    applier.start();
    if (!log.blank()) {
      LOG.log(
          seat.isPractice() ? Level.DEBUG : Level.INFO,
          "Its state is open, with {0} entries to apply again",
          Math.max(0, log.commitIndex() - applier.applied()));
      voter.start();
    }
    log.onSync(this::synced);
    links.listen(this::receive);
    admin.listen();
    new Donor(seat, world, new StateDirectories(seat.dataDir()), applier, this::sharesHistory)
        .start();
    ReplicaGauges.register(world.metrics(), log, applier, restartRollCall, standing);
    tickDueAt = world.loop().nanoTime();
    repeat(world.tuning().tick(), this::tick);
    busyNotices.start();
    // The board's parties do not trust each other's readings.
    if (seat.role() != Role.BOARD && !seat.isPractice()) {
      placement.listen();
      repeat(Placement.PERIOD, this::reviewPlacement);
    }
  }

  private void repeat(Duration period, Runnable task) {
    timers.add(world.loop().every(period, task));
    task.run();
  }

  BackupSnapshot.Maker snapshots() {
    return new ReplicaSnapshot(seat, world, log, applier);
  }

  public GroupAdmin admin() {
    return admin;
  }

  @Override
  public CompletableFuture<Outcome<R>> submit(byte[] command) {
    StateMachine<R> machine = applier.machine().orElse(null);
    if (machine == null
        || leadership == null
        || !standing.leading()
        || handOver != null
        || !leadership.hasRoom()) {
      return CompletableFuture.completedFuture(
          new Outcome.NotLeader<>(leader().filter(name -> !name.equals(seat.name()))));
    }
    Optional<Outcome.Refused<R>> refusal = Replica.refusalOf(command, machine);
    if (refusal.isPresent()) {
      LOG.log(
          Level.ERROR,
          "A command was refused, and nothing of it is logged: " + refusal.get().why());
      return CompletableFuture.completedFuture(refusal.get());
    }
    placement.noteCommand(command.length);
    return submissions.add(leadership.propose(new Payload.Command(command)));
  }

  @Override
  public CompletableFuture<Boolean> awaitCurrent() {
    return stopped ? CompletableFuture.completedFuture(false) : barriers.await();
  }

  @Override
  public boolean leading() {
    return standing.leading();
  }

  @Override
  public Optional<String> leader() {
    return standing.leader();
  }

  @Override
  public GroupStanding standing() {
    return standing.inGroup();
  }

  @Override
  public Optional<String> successor() {
    return successor;
  }

  @Override
  public List<String> voters() {
    return log.blank() ? List.of() : log.outline().members().voters();
  }

  @Override
  public List<String> members() {
    return log.blank() ? List.of() : log.outline().members().all();
  }

  @Override
  public long life() {
    return restartRollCall.boot();
  }

  @Override
  public long note() {
    return restartRollCall.page().note();
  }

  @Override
  public void keepNote(long note) {
    restartRollCall.page().keepNote(note);
  }

  @Override
  public List<Holding> holdings() {
    return leadership == null ? List.of() : leadership.holdings(life());
  }

  @Override
  public boolean serving() {
    return standing.serving();
  }

  @Override
  public boolean mayBeReplaced() {
    return rosterCheck.mayBeReplaced();
  }

  @Override
  public boolean inTouch() {
    return leaderContact.made();
  }

  @Override
  public void reportDamage(String detail) {
    world
        .loop()
        .execute(
            () -> {
              applier.reportDamage(detail);
              settle();
            });
  }

  @Override
  public void reportFlaw(String detail) {
    world
        .loop()
        .execute(
            () -> {
              // Only once, or a group in which every node has the flaw would keep changing leaders.
              if (applier.reportFlaw(detail) && !stopped) {
                handOver();
              }
            });
  }

  @Override
  public void reportMended() {
    world.loop().execute(applier::forgetFlaw);
  }

  @Override
  public void reopen() {
    if (!stopped) {
      applier.reopen();
    }
  }

  /** The damage that this replica works around, if any. */
  Optional<String> flaw() {
    return applier.flaw();
  }

  /** What keeps this replica from starting or from leading, if a person must see to it. */
  Optional<String> hindrance() {
    return restartRollCall
        .dispute()
        .or(restartRollCall::loss)
        .or(restartRollCall::hold)
        .or(comparison::dispute)
        .or(placement::unfitness);
  }

  @Override
  public void setUnfit(Optional<String> why) {
    placement.setUnfit(why);
  }

  @Override
  public void allowOneAbsent(boolean sameMachine, boolean pressed) {
    restartRollCall.allowOneAbsent(sameMachine, pressed);
  }

  @Override
  public Absence absence() {
    return restartRollCall.absence();
  }

  @Override
  public void recoverThrough(Function<Boolean, Optional<Progress>> role) {
    admin.recoverThrough(role);
  }

  @Override
  public void holdForAbsent(Optional<String> why) {
    restartRollCall.holdForAbsent(why);
  }

  @Override
  public CompletableFuture<Optional<List<byte[]>>> unapplied() {
    return opened && !stopped && applier.whole()
        ? LogTail.commandsAfter(applier.applied(), log)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public void noteCaller(String whereabouts, int bytes) {
    if (standing.leading()) {
      placement.noteCaller(whereabouts, bytes);
    }
  }

  @Override
  public Duration quorumDistance() {
    return placement.quorumDistance();
  }

  @Override
  public CompletableFuture<Void> handOver() {
    if (handOver == null && leadership != null && !leadership.successors().isEmpty()) {
      handOver = HandOver.afterFinishing(this::anySuccessor);
      world.loop().execute(this::settle);
    }
    return handOver == null ? CompletableFuture.completedFuture(null) : handOver.done();
  }

  @Override
  public boolean handOverTo(String voter) {
    boolean begins =
        handOver == null
            && leadership != null
            && leadership.promptSuccessors().contains(voter)
            && !placement.isUnfit(voter);
    if (begins) {
      handOver = HandOver.atOnce(voter);
      world.loop().execute(this::settle);
    }
    return begins;
  }

  @Override
  public CompletableFuture<Void> stop() {
    world
        .loop()
        .execute(
            () -> {
              if (!stopping) {
                stopping = true;
                handOver().thenRun(() -> world.loop().execute(this::shutDown));
              }
            });
    return closed;
  }

  @Override
  public void close() {
    stop().copy().orTimeout(CLOSE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private void shutDown() {
    // Only an open machine can let go of the files that were prepared for it.
    openMachine();
    stopped = true;
    timers.forEach(Loop.Timer::cancel);
    busyNotices.stop();
    voter.stop();
    endLeadership();
    standing.setServing(false);
    barriers.failAll();
    links.close();
    repair.stop();
    applier.close(() -> log.close(() -> filesClosed.complete(null)));
  }

  private void receive(String from, Message message) {

    restartRollCall.observe(from, message);
    switch (message) {
      case Message.Witnessing _ -> {}
      case Message.Append append -> follower.append(from, append);
      case Message.Jump jump -> follower.jump(from, jump);
      case Message.Election election -> voter.receive(from, election);
      case Message.VoteComing(int term) -> voter.voteComing(term);
      case Message.Busy(int term) -> {
        voter.isBusy(from, term);
        asLeader(leader -> leader.isBusy(from, term));
      }
      case Message.AskEntries(Position after) -> mending.answer(from, after);
      case Message.Entries(Run run) -> mending.hear(run);
      case Message.AskCompare _ -> asLeader(_ -> comparison.propose());
      case Message.AskDigest(long index) -> comparison.answer(from, index);
      case Message.Digest digest -> comparison.hear(from, digest);
      case Message.RollCall call -> {
        rosterCheck.noteRollCall(from);
        links.to(from).ifPresent(RpcPeer::redialNow);
        voter.seeTerm(restartRollCall.termToAnswer(call));
        restartRollCall.answer(from, call);
      }
      case Message.Report report -> restartRollCall.hear(from, report);
      case Message.Current(long nonce, long index) -> {
        leaderContact.answered();
        barriers.answered(nonce, index);
      }
      case Message.Ack ack -> asLeader(leader -> leader.acknowledged(from, ack));
      case Message.Reject reject -> {
        voter.seeTerm(reject.term());
        asLeader(leader -> leader.rejected(from, reject));
      }
      case Message.AskCurrent(long nonce) ->
          confirm(nonce, index -> links.send(from, new Message.Current(nonce, index)));
    }
    settle();
  }

  private boolean isCold() {
    return !hasServed && voter.leader().isEmpty();
  }

  private boolean sharesHistory(Anchor copiersPrefix) {
    // If the leader died before it told us, nobody else can: the group may need this copier for a
    // quorum.
    voter.learnCommitted(copiersPrefix.position());
    return restartRollCall.admitted() && !log.isOtherHistory(copiersPrefix);
  }

  private void synced() {
    follower.synced();
    asLeader(Leadership::count);
    settle();
  }

  private void disconnected(String node) {
    voter.disconnected(node);
  }

  private void askCurrent(long nonce) {
    if (leadership == null) {
      voter.leader().ifPresent(leader -> links.send(leader, new Message.AskCurrent(nonce)));
    } else {
      confirm(nonce, index -> barriers.answered(nonce, index));
      settle();
    }
  }

  /** A quorum of replaced replicas would confirm a state of the past. */
  private void confirm(long nonce, LongConsumer then) {
    if (nonce == ONLY_CONTACT) {
      asLeader(leader -> leader.confirmInTime(then));
    } else if (!mayBeReplaced()) {
      asLeader(leader -> leader.confirm(then));
    }
  }

  private Optional<String> anySuccessor() {
    Leadership own = leadership;
    if (own == null) {
      return Optional.empty();
    }
    return placement
        .best(own.promptSuccessors())
        .or(() -> own.successors().stream().max(comparing(own::isFinishedWith)));
  }

  private void reviewPlacement() {
    List<String> successors = leadership == null ? List.of() : leadership.promptSuccessors();
    OptionalLong toApply =
        standing.serving()
            ? OptionalLong.empty()
            : OptionalLong.of(Math.max(0, log.commitIndex() - applier.applied()));
    Optional<String> better = placement.review(leadership != null, successors, toApply);
    voter.leader().ifPresent(placement::noteLeader);
    if (better.isPresent() && handOver == null) {
      handOver = HandOver.atOnce(better.get());
      successor = better;
      settle();
    }
  }

  private void tick() {
    long now = world.loop().nanoTime();
    placement.notePause(now - tickDueAt);
    busyNotices.beat(log.ballot().term(), waiters());
    tickDueAt = now + world.tuning().tick().toNanos();
    restartRollCall.tick();
    voter.tick(
        voter.leader().filter(placement::hasBetterSuccessorTo).isPresent(),
        isCold() && placement.isAwayFromHome(restartRollCall::hasReportedLogAsNew));
    follower.tick();
    mending.tick();
    comparison.tick(voter.leader());
    asLeader(Leadership::tick);
    if (restartRollCall.caughtUp()) {
      asLeader(rosterCheck::tickLeading);
    }
    rosterCheck.tick();
    if (handOver != null) {
      handOver.tick(waitsForDisks(), world.tuning().tick());
    }
    settle();
    readiness.tick();
    barriers.tick();
    leaderContact.tick(standing.serving() && leadership == null);
    applier.tick();
    if (!log.blank()) {
      // A copy may be older than this node's own state, and will need the log from there.
      log.trimDisk(repair.copying() && applier.whole() ? 0 : applier.persisted(), heldByAll());
      if (applier.whole()) {
        log.notePersisted(applier.persisted());
      }
      if (!applier.complete()) {
        handOver();
      }
      repair.startIfDue(log.outline(), voter.leader());
    }
  }

  /** Those that wait for this node's word. A board's older nodes know no notices. */
  private List<String> waiters() {
    if (seat.role() == Role.BOARD) {
      return List.of();
    }
    List<String> waiting = leadership == null ? voter.leader().stream().toList() : log.voters();
    return waiting.stream().filter(links::isOpenTo).toList();
  }

  private void settle() {
    if (stopped || !opened) {
      return;
    }
    voter.seeTerm(restartRollCall.leastTerm());
    standing.setLeader(voter.leader(), log.ballot().term(), place());
    followElection();
    applier.advance();
    if (!applier.whole()) {
      submissions.abandon();
    }
    log.trimHeap(Math.min(applier.applied(), heldByAll()));
    advanceHandOver();
    boolean serving = readiness.update();
    hasServed |= serving;
    standing.setServing(serving);
    standing.setLeading(
        serving
            && handOver == null
            && !stopping
            && leadership != null
            && applier.applied() >= leadership.firstIndex());
    if (serving) {
      barriers.release(applier.applied());
    }
  }

  private GroupStanding.Place place() {
    if (voter.leader().isEmpty()) {
      return GroupStanding.Place.NONE;
    } else if (voter.leader().get().equals(seat.name())) {
      return GroupStanding.Place.ELECTED;
    }
    return follower.hearsLeader() ? GroupStanding.Place.FOLLOWING : GroupStanding.Place.NONE;
  }

  private void followElection() {
    if (leadership != null && !leadership.current()) {
      endLeadership();
    }
    Consensus consensus = voter.consensus();
    if (leadership == null && consensus != null && consensus.leads()) {
      Halt.check(
          applier.applied() < log.last().index(),
          "this node's state holds commands that its log has lost. Start it with an empty data directory");
      submissions.abandon();
      leadership = new Leadership(seat.name(), log, consensus, links, world.loop());
      world.metrics().counter("tallyway_raft_elections_won_total", "Elections won").increment();
    }
  }

  private void endLeadership() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
    standing.setLeading(false);
    // A successor holds the commands in flight, and is about to commit them.
    if (handOver == null || stopped) {
      submissions.abandon();
    }
  }

  /** Whether nothing but syncs stands between the group and its next commit. */
  private boolean waitsForDisks() {
    if (leadership != null) {
      return log.commitIndex() < log.last().index();
    }
    return voter.awaitsSlowVotes() || voter.leader().isPresent() || log.syncing();
  }

  private void advanceHandOver() {
    HandOver waiting = handOver;
    if (waiting != null && waiting.advance(leadership, readiness.termHasCommitted())) {
      handOver = null;
      successor = Optional.empty();
      if (leadership == null) {
        submissions.abandon();
      }
      waiting.done().complete(null);
    }
  }

  private long heldByAll() {
    return leadership == null ? follower.heldByAll() : leadership.heldByAll();
  }

  private void asLeader(Consumer<Leadership> action) {
    if (leadership != null && leadership.current()) {
      action.accept(leadership);
    }
  }
}
