package org.tallyway.board.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.chain.Branches;
import org.tallyway.board.assembly.chain.Journal;
import org.tallyway.board.assembly.chain.Keeper;
import org.tallyway.board.assembly.message.Mandate;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.message.Tabling;
import org.tallyway.board.assembly.vote.MessageChecker;
import org.tallyway.board.assembly.vote.Rejoining;
import org.tallyway.board.assembly.vote.RestartMark;
import org.tallyway.board.assembly.vote.Roll;
import org.tallyway.board.assembly.vote.Tally;
import org.tallyway.board.assembly.vote.Voting;
import org.tallyway.board.assembly.vote.Watchdog;
import org.tallyway.board.seat.Ration;
import org.tallyway.board.seat.Roster;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.board.state.MissingRecordException;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.Administration;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.restart.MarkPage;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/**
 * One party's seat at the board. Every input (a message, a sync, a tick) changes one of its parts,
 * and is followed by {@link #settle}, which draws the consequences for all the others in a fixed
 * order.
 */
public final class Assembly implements Ordering {
  private static final System.Logger LOG = System.getLogger(Assembly.class.getName());
  private static final Duration HAND_OVER_LIMIT = Duration.ofMillis(600);
  private static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);

  private static final int QUICK_SYNC_TICKS = 4;

  /** More than can be between their making and their decision at once. */
  private static final int BLOCKS_IN_FLIGHT = 8;

  private final AssemblyWorld assemblyWorld;
  private final Loop loop;
  private final Roster roster;
  private final Member member;
  private final Map<Integer, RpcPeer> peers;
  private final Executor cleaner;
  private final Roll roll = new Roll();
  private final Keeper keeper;
  private final ByteBuffer markMemory;
  private final Voting voting;
  private final Rejoining rejoining;
  private final MessageChecker messageChecker;
  private final Upgrades upgrades;
  private final Examiner examiner;
  private final TermEndVote termEndVote;
  private final CatchUp catchUp;
  private final StanceSender stanceSender;
  private final Barrier barrier;
  private final Loop.Timer ticks;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private @Nullable Chair chair;
  private @Nullable CompletableFuture<Void> handOver;
  private Loop.@Nullable Timer ripening;
  private Mark decided;
  private Status applied;
  private boolean termRestsOnLeaver;
  private OptionalLong servesFromHeight = OptionalLong.empty();
  private long serial;
  private long blocksUnderGrievance;
  private long ticksSinceBlock;
  private boolean settling;
  private boolean stopping;
  private boolean stopped;
  private volatile Optional<String> leader = Optional.empty();
  private volatile Optional<String> unheardLeader = Optional.empty();
  private volatile boolean inTouch;
  private volatile boolean leading;
  private volatile boolean serving;

  /**
   * What came before this seat.
   *
   * @param rooted whether the disk founds the board, or holds its earlier history
   * @param ranRaft whether this process has run Raft on the same files
   * @param continuing whether it was admitted under Raft, and has applied Raft's last block
   */
  public record Past(boolean rooted, boolean ranRaft, boolean continuing) {}

  /** The seat of a node that has no Raft log. */
  public static Assembly open(AssemblyWorld world, Member member) {
    return new Assembly(
        world, member, new Past(Files.exists(GroupMarker.in(world.dataDir())), false, false));
  }

  /** Call it on the loop. */
  public Assembly(AssemblyWorld assemblyWorld, Member member, Past past) {
    this.assemblyWorld = assemblyWorld;
    this.member = member;
    loop = assemblyWorld.loop();
    roster = assemblyWorld.roster();
    peers = assemblyWorld.connect();
    cleaner = assemblyWorld.workers().apply("cleaner");
    keeper = new Keeper(assemblyWorld, !past.ranRaft(), member::opened, this::changed);
    Journal.Pledge pledge =
        keeper
            .journal()
            .pledge()
            .orElseGet(
                () ->
                    new Journal.Pledge(
                        past.rooted(),
                        Mandate.FIRST,
                        Optional.empty(),
                        Mark.of(Head.genesis(assemblyWorld.genesis()))));
    decided = keeper.branches().map(Branches::decided).orElse(pledge.decided());
    applied =
        keeper
            .branches()
            .map(all -> all.store().head())
            .orElseGet(() -> Head.genesis(assemblyWorld.genesis()))
            .status();
    // Under Raft the same process has a mark of its own. All marks are of one size.
    markMemory =
        assemblyWorld
            .storage()
            .disk()
            .lastingMemory("assembly", assemblyWorld.dataDir(), MarkPage.BYTES);
    Optional<RestartMark> mark =
        RestartMark.read(markMemory, pledge.lock())
            .filter(
                _ -> keeper.journal().pledge().isPresent() && pledge.rooted() && !past.ranRaft());
    mark.ifPresentOrElse(roll::inherit, () -> RestartMark.erase(markMemory));
    voting =
        new Voting(
            pledge.mandate(), pledge.lock(), mark.map(RestartMark::highestBacked).orElse(0L));
    rejoining =
        new Rejoining(
            assemblyWorld.party(),
            roster.backsAbove(Branches.DEPTH),
            assemblyWorld.random(),
            pledge.rooted(),
            past.continuing(),
            mark);
    messageChecker = new MessageChecker(assemblyWorld.genesis(), roster, voting, roll, this::enter);
    upgrades = new Upgrades(assemblyWorld, peers);
    examiner = new Examiner(assemblyWorld, voting, keeper, member, upgrades, this::changed);
    termEndVote = new TermEndVote(assemblyWorld, voting, roll);
    catchUp = new CatchUp(assemblyWorld, keeper, roll, this::changed);
    stanceSender =
        new StanceSender(
            keeper.journal(), peers.values(), this::keepMark, this::sent, this::changed);
    barrier =
        new Barrier(
            assemblyWorld,
            peers,
            () -> serving ? OptionalLong.of(decided.height()) : OptionalLong.empty());
    peers.forEach((party, peer) -> peer.onDisconnect(() -> roll.hungUp(party)));
    assemblyWorld.serve(
        Stance.METHOD,
        Ration.of(
            loop, (party, request) -> hear(party, Decoder.parse(request.body(), Stance::decode))));
    assemblyWorld.serve(
        Tabling.METHOD,
        Ration.of(
            loop, (party, request) -> hear(party, Decoder.parse(request.body(), Tabling::decode))));
    assemblyWorld.serve(
        Era.METHOD,
        (_, request) -> request.reply((decided.height() > 0 ? Era.ASSEMBLY : Era.NONE).toBytes()));
    new AssemblyGauges(assemblyWorld.metrics()).follow(this);
    deleteWhenPledged(GroupMarker.in(assemblyWorld.dataDir()));
    reviewSeats();
    ticks = loop.every(Watchdog.TICK, this::tick);
    changed();
  }

  long term() {
    return voting.term();
  }

  Rejoining rejoining() {
    return rejoining;
  }

  Mark decided() {
    return decided;
  }

  /** Deletes something that told this node of its past, once its first pledge is durable. */
  public void deleteWhenPledged(Path path) {
    Runnable delete = () -> FileWork.orHalt("delete " + path, () -> FileTrees.delete(path));
    loop.execute(() -> keeper.journal().sync(() -> cleaner.execute(delete)));
  }

  @Override
  public Optional<BoardStore> tip() {
    return keeper
        .branches()
        .flatMap(
            branches ->
                Optional.ofNullable(chair)
                    .flatMap(Chair::carried)
                    .filter(branches::reaches)
                    .map(branches::after));
  }

  @Override
  public void certified(Head head) {
    examiner.certified(head.status().timeMs());
    changed();
  }

  @Override
  public boolean raiseIsDue(Head head) {
    return upgrades.allWouldBack(head.level() + 1);
  }

  @Override
  public boolean isAssembled() {
    return true;
  }

  @Override
  public Optional<Administration> administration() {
    return Optional.of(new Recovery(assemblyWorld, this));
  }

  @Override
  public CompletableFuture<Outcome<Boolean>> submit(byte[] block) {
    return leading && chair != null
        ? chair.propose(block)
        : completedFuture(new Outcome.NotLeader<>(leader));
  }

  @Override
  public CompletableFuture<Boolean> awaitCurrent() {
    return stopped ? completedFuture(false) : barrier.await();
  }

  @Override
  public boolean leading() {
    return leading;
  }

  @Override
  public Optional<String> leader() {
    return leader;
  }

  @Override
  public boolean inTouch() {
    return inTouch;
  }

  @Override
  public String outOfTouch() {
    return unheardLeader
        .map(
            name ->
                ("its leader, %1$s, takes its calls but never calls it: check the peer address of"
                        + " %2$s in the trust file of %1$s")
                    .formatted(name, assemblyWorld.names().get(assemblyWorld.party())))
        .orElseGet(Ordering.super::outOfTouch);
  }

  @Override
  public List<String> voters() {
    return assemblyWorld.names();
  }

  @Override
  public boolean serving() {
    return serving;
  }

  @Override
  public void reportDamage(String detail) {
    loop.execute(() -> keeper.reportDamage(detail));
  }

  @Override
  public CompletableFuture<Void> handOver() {
    if (handOver == null && chair != null) {
      var done = new CompletableFuture<Void>();
      handOver = done;
      loop.schedule(HAND_OVER_LIMIT, () -> done.complete(null));
      changed();
    }
    return handOver == null ? completedFuture(null) : handOver;
  }

  @Override
  public CompletableFuture<Void> stop() {
    loop.execute(
        () -> {
          if (!stopping) {
            stopping = true;
            handOver().thenRunAsync(this::shutDown, loop);
          }
        });
    return closed;
  }

  @Override
  public void close() {
    stop().copy().orTimeout(CLOSE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private void shutDown() {
    stopped = true;
    ticks.cancel();
    leaveChair();
    setServing(false);
    barrier.failAll();
    catchUp.close();
    peers.values().forEach(RpcPeer::close);
    keeper.close(() -> closed.complete(null));
  }

  private void hear(int party, Stance stance) {
    if (!stopped && roll.isNews(party, stance)) {
      if (!canWaitForTick(party, stance)) {
        changed();
      }
      messageChecker.hear(party, stance);
      rejoining.hear(party, stance);
    }
  }

  /** Most stances are heartbeats, or late words on a block that is already applied. */
  private boolean canWaitForTick(int party, Stance stance) {
    return serving
        && stance.highestNamed() <= decided.height()
        && roll.of(party).filter(stance::standsAs).isPresent();
  }

  private void hear(int party, Tabling tabling) {
    if (!stopped && party == voting.leader()) {
      changed();
      messageChecker.hear(tabling);
      examiner.receive(tabling);
    }
  }

  private void table(Tabling own) {
    roll.of(assemblyWorld.party()).ifPresent(this::keepMark);
    stanceSender.toAll(Tabling.METHOD, own);
    examiner.receive(own);
    changed();
  }

  private void keepMark(Stance shown) {
    rejoining
        .mark(shown, voting, roll)
        .ifPresentOrElse(mark -> mark.write(markMemory), () -> RestartMark.erase(markMemory));
  }

  private void sent(Stance own) {
    roll.hear(assemblyWorld.party(), own);
    if (voting.shown(own, loop.nanoTime()) && awaitsDecision()) {
      ripening = loop.schedule(Voting.RIPENING, this::changed);
    }
    changed();
  }

  private void enter(Mandate mandate) {
    termEndVote.termEnded();
    termRestsOnLeaver = false;
    blocksUnderGrievance = 0;
    voting.enter(mandate);
    messageChecker.termBegan();
    examiner.termBegan();
    upgrades.termBegan();
    leaveChair();
    member.termBegan();
    if (handOver != null) {
      handOver.complete(null);
      handOver = null;
    }
  }

  private void tick() {
    reviewSeats();
    roll.tick();
    rejoining.tick();
    // A leader that voted against itself for the others' disks would be followed by all.
    termEndVote
        .watchdog()
        .tick(Math.max(stanceSender.syncTicks(), chair == null ? 0 : chair.carryTicks()));
    keeper.tick();
    catchUp.tick();
    barrier.tick();
    keeper.branches().ifPresent(all -> upgrades.tick(all.store().head().level()));
    if (chair != null) {
      chair.tick();
    }
    ticksSinceBlock++;
    boolean calm = isCalm();
    stanceSender.tick(calm);
    if (!calm) {
      changed();
    }
  }

  /** Whether this is a follower that has nothing to do until the next block, which is near. */
  private boolean isCalm() {
    return serving
        && voting.leader() != assemblyWorld.party()
        && ticksSinceBlock <= StanceSender.CALM_TICKS
        && !awaitsDecision()
        && examiner.wanted(decided).isEmpty()
        && termEndVote.allAreContent()
        && !votesToEndTerm();
  }

  private boolean awaitsDecision() {
    return voting.highestBacked() > decided.height();
  }

  private void reviewSeats() {
    roster.review(applied, roll::vacate);
    termRestsOnLeaver = roster.restsOnLeaver(voting.mandate());
  }

  /** Settles once, after all the input that has arrived. */
  private void changed() {
    if (!settling) {
      settling = true;
      loop.execute(this::settle);
    }
  }

  private void settle() {
    settling = false;
    if (stopped) {
      return;
    }
    Tally.election(roll.stances(), voting.term()).ifPresent(this::enter);
    Tally.motions(roll.stances().values(), voting.term()).stream()
        .filter(voting::wouldBeBest)
        .forEach(motion -> Tally.quorum(roll.stances(), motion).ifPresent(voting::see));
    if (rejoining.advance(voting.term(), decided.height())) {
      voting.lockOnBest();
    }
    try {
      keeper.branches().ifPresent(this::advance);
    } catch (DamagedException | MissingRecordException | InvalidException damage) {
      keeper.reportDamage(String.valueOf(damage.getMessage()));
    }
    catchUp.fill(voting, examiner.wanted(decided), termEndVote.inTouch(), decided.height());
    if (messageChecker.leaderIsTwoFaced()) {
      termEndVote.accuse("it signed two blocks for one height");
    }
    examiner.lie().ifPresent(termEndVote::accuse);
    grievance().ifPresent(termEndVote::complain);
    updateStanding();
    barrier.advance();
    stanceSender.announce(
        stance(),
        new Journal.Pledge(rejoining.rooted(), voting.mandate(), voting.support().lock(), decided));
  }

  private void advance(Branches branches) {
    long beforeMs = branches.store().head().status().timeMs();
    Optional<byte[]> next = catchUp.applyNext(voting, branches);
    Head head = branches.store().head();
    decided = Mark.of(head);
    if (head.height() != applied.height()) {
      applied = head.status();
      reviewSeats();
    }
    if (!serving) {
      examiner.certified(head.status().timeMs());
    }
    next.ifPresent(
        block -> {
          termEndVote.watchdog().advanced(head.status().timeMs() - beforeMs);
          blocksUnderGrievance = member.grievance().isPresent() ? blocksUnderGrievance + 1 : 0;
          ticksSinceBlock = 0;
          if (ripening != null && !awaitsDecision()) {
            ripening.cancel();
          }
          member.applied(head, block);
          changed();
        });
    boolean mayBack = rejoining.mayBack() && !roster.isRetired();
    examiner.examine(branches, mayBack);
    if (mayBack) {
      voting.hold(branches);
      voting.ripen(messageChecker.proposed(), branches, loop.nanoTime());
    }
    if (chair == null && isOwnTurn() && isFit()) {
      chair = new Chair(assemblyWorld, voting, this::table);
    }
    if (chair != null && isOwnTurn()) {
      chair.advance(termEndVote.present(), branches);
    }
  }

  private void updateStanding() {
    if (!rejoining.admitted() || keeper.branches().isEmpty() || roster.isRetired()) {
      servesFromHeight = OptionalLong.empty();
    } else if (servesFromHeight.isEmpty()) {
      voting.carried().ifPresent(mark -> servesFromHeight = OptionalLong.of(mark.height()));
    }
    boolean current = decided.height() >= servesFromHeight.orElse(Long.MAX_VALUE);
    leader =
        voting
            .carried()
            .filter(_ -> termEndVote.hearsLeader())
            .map(_ -> assemblyWorld.names().get(voting.leader()));
    unheardLeader =
        Optional.ofNullable(peers.get(voting.leader()))
            .filter(peer -> peer.connected() && !termEndVote.inTouch().contains(voting.leader()))
            .map(RpcPeer::node);
    inTouch =
        leader.isPresent()
            && roll.of(voting.leader())
                .filter(theirs -> theirs.sightings().get(assemblyWorld.party()).lately())
                .isPresent();
    if (current) {
      setServing(true);
    }
    setLeading(
        current
            && chair != null
            && isOwnTurn()
            && isFit()
            && chair.hasTakenOver(decided)
            && leader.isPresent());
    setServing(current);
  }

  private Stance stance() {
    boolean admitted = rejoining.admitted();
    return new Stance(
        rejoining.boot(),
        ++serial,
        isFit() ? Stance.Footing.FIT : admitted ? Stance.Footing.ADMITTED : Stance.Footing.SUSPECT,
        voting.mandate(),
        votesToEndTerm() ? Optional.of(termEndVote.vote()) : Optional.empty(),
        voting.support(),
        decided,
        roll.sightings(admitted, voting.highestBacked(), decided.height()));
  }

  private boolean votesToEndTerm() {
    if (!rejoining.admitted()) {
      return rejoining.needsEndOf(voting.term());
    }
    boolean declinesToLead = voting.leader() == assemblyWorld.party() && !(isOwnTurn() && isFit());
    return declinesToLead
        || termRestsOnLeaver
        || upgrades.isOverdue()
        || termEndVote.wantsAnotherLeader()
        || examiner.isObjecting()
        || grievance().isPresent();
  }

  /** On slow disks the blocks that are applied now were made long before the leader could know. */
  private Optional<String> grievance() {
    boolean slow = stanceSender.syncTicks() > QUICK_SYNC_TICKS;
    return member.grievance().filter(_ -> !slow || blocksUnderGrievance >= BLOCKS_IN_FLIGHT);
  }

  private boolean isOwnTurn() {
    return voting.leader() == assemblyWorld.party()
        && rejoining.mayLead(voting.term())
        && handOver == null;
  }

  private boolean isFit() {
    return rejoining.admitted()
        && !stopping
        && !roster.isRetired()
        && keeper.branches().isPresent()
        && voting.highestBacked() <= decided.height() + 2L * Branches.DEPTH;
  }

  private void leaveChair() {
    setLeading(false);
    if (chair != null) {
      chair.end();
      chair = null;
    }
  }

  private void setServing(boolean now) {
    if (serving != now) {
      serving = now;
      LOG.log(
          System.Logger.Level.INFO,
          now ? "The replica is serving" : "The replica has stopped serving");
      member.servingChanged(now);
    }
  }

  private void setLeading(boolean now) {
    if (leading != now) {
      leading = now;
      LOG.log(
          System.Logger.Level.INFO,
          now ? "This node leads its group" : "This node no longer leads");
      if (now) {
        member.leadershipGained();
      } else {
        member.leadershipLost();
      }
    }
  }
}
