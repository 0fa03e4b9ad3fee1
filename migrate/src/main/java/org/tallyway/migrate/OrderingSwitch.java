package org.tallyway.migrate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.Era;
import org.tallyway.board.assembly.Member;
import org.tallyway.board.assembly.Ordering;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.chain.Journal;
import org.tallyway.board.assembly.vote.Tally;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Level;
import org.tallyway.replication.Administration;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * Orders a board's blocks by Raft while it is at the first level, and by the {@link Assembly} from
 * the block that raises it. Raft believes whatever a peer says, so a node whose disk may be old
 * starts it only on the word of the others.
 */
final class OrderingSwitch implements Ordering {

  private static final System.Logger LOG = System.getLogger(OrderingSwitch.class.getName());
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);

  private final AssemblyWorld assemblyWorld;
  private final Member member;
  private final RaftReplication replication;
  private final LevelPoll levelPoll;
  private final Map<Integer, Era> eras = new HashMap<>();
  private final Set<Integer> asking = new HashSet<>();
  private final Path raftLog;
  private Map<Integer, RpcPeer> peers = Map.of();
  private Era era = Era.RAFT;
  private @Nullable BoardStore store;
  private boolean raiseIsCertified;
  private CompletableFuture<Void> leavingRaft = completedFuture(null);
  private boolean stopping;
  private @Nullable Assembly assembly;
  private volatile @Nullable Replica<Boolean> running;

  /** Make it before the node serves anything else, or a peer may take it for one that runs Raft. */
  OrderingSwitch(AssemblyWorld assemblyWorld, Member member, RaftReplication replication) {
    this.assemblyWorld = assemblyWorld;
    this.member = member;
    this.replication = replication;
    raftLog = RaftBoard.logIn(assemblyWorld.dataDir());
    String self = assemblyWorld.names().get(assemblyWorld.party());
    levelPoll = new LevelPoll(self, this, assemblyWorld.rpc(), assemblyWorld.loop());
    if (Files.exists(Journal.directoryIn(assemblyWorld.dataDir()))) {
      assemble(false);
    } else {
      assemblyWorld.serve(Era.METHOD, (_, request) -> request.reply(era.toBytes()));
      refuseForeignState();
      peers = assemblyWorld.connect();
      poll();
    }
  }

  @Override
  public Optional<Administration> administration() {
    return assembly != null
        ? assembly.administration()
        : replication.admin().map(Administration.class::cast);
  }

  @Override
  public boolean isAssembled() {
    return assembly != null;
  }

  @Override
  public Optional<BoardStore> tip() {
    return assembly != null ? assembly.tip() : Optional.ofNullable(store).filter(_ -> !isRaised());
  }

  @Override
  public void certified(Head head) {
    raiseIsCertified |= head.level() >= Level.SECOND;
    if (assembly != null) {
      assembly.certified(head);
    }
  }

  @Override
  public boolean raiseIsDue(Head head) {
    return assembly != null ? assembly.raiseIsDue(head) : levelPoll.isDue(head.level());
  }

  @Override
  public String outOfTouch() {
    return running().map(Replica::outOfTouch).orElseGet(Ordering.super::outOfTouch);
  }

  @Override
  public CompletableFuture<Outcome<Boolean>> submit(byte[] block) {
    return running()
        .map(replica -> replica.submit(block))
        .orElseGet(() -> completedFuture(new Outcome.NotLeader<>(Optional.empty())));
  }

  @Override
  public CompletableFuture<Boolean> awaitCurrent() {
    return running().map(Replica::awaitCurrent).orElseGet(() -> completedFuture(false));
  }

  @Override
  public boolean leading() {
    return running().filter(Replica::leading).isPresent();
  }

  @Override
  public Optional<String> leader() {
    return running().flatMap(Replica::leader);
  }

  @Override
  public boolean inTouch() {
    return running().filter(Replica::inTouch).isPresent();
  }

  @Override
  public List<String> voters() {
    return assemblyWorld.names();
  }

  @Override
  public boolean serving() {
    return running().filter(Replica::serving).isPresent();
  }

  @Override
  public void reportDamage(String detail) {
    running().ifPresent(replica -> replica.reportDamage(detail));
  }

  @Override
  public CompletableFuture<Void> handOver() {
    return running().map(Replica::handOver).orElseGet(() -> completedFuture(null));
  }

  @Override
  public CompletableFuture<Void> stop() {
    return CompletableFuture.supplyAsync(
            () -> {
              stopping = true;
              peers.values().forEach(RpcPeer::close);
              return era == Era.ASSEMBLY && assembly == null
                  ? leavingRaft
                  : running().map(Replica::stop).orElse(leavingRaft);
            },
            assemblyWorld.loop())
        .thenCompose(stopped -> stopped);
  }

  @Override
  public void close() {
    stop().orTimeout(CLOSE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private Optional<Replica<Boolean>> running() {
    return Optional.ofNullable(running);
  }

  /**
   * A store of a newer release or another deployment stops the node now, with no peer to hear from.
   */
  private void refuseForeignState() {
    Path live = new StateDirectories(assemblyWorld.dataDir()).live();
    if (Files.exists(live)) {
      try (KeyValue files = assemblyWorld.storage().open(live)) {
        var _ = new BoardStore(files, assemblyWorld.genesis());
      } catch (DamagedException damage) {
        LOG.log(System.Logger.Level.INFO, "The state is damaged, and awaits a peer's copy");
      }
    }
  }

  private boolean isRaised() {
    BoardStore open = store;
    return open != null && open.head().level() >= Level.SECOND;
  }

  private void poll() {
    if (stopping || era == Era.ASSEMBLY) {
      return;
    }
    assemblyWorld.loop().schedule(POLL, this::poll);
    peers.forEach(
        (party, peer) -> {
          if (asking.add(party)) {
            peer.call(Era.METHOD, era.toBytes(), TIMEOUT, result -> answered(party, result));
          }
        });
  }

  private void answered(int party, RpcResult result) {
    asking.remove(party);
    eras.remove(party);
    AssemblyWorld.read(result, in -> in.choice(Era.values()))
        .or(
            () ->
                Optional.of(Era.RAFT).filter(_ -> result.equals(RpcResult.NotDone.UNKNOWN_METHOD)))
        .ifPresent(theirs -> eras.put(party, theirs));
    if (stopping || era == Era.ASSEMBLY) {
      return;
    }
    Replica<Boolean> raft = running;
    if (raft == null) {
      choose();
    } else if (count(Era.ASSEMBLY) >= Tally.WITNESSES
        || (isRaised() && (raiseIsCertified || count(Era.ASSEMBLY) > 0))) {
      leave(raft);
    }
  }

  private void choose() {
    boolean heardEnough = eras.size() >= Genesis.QUORUM - 1;
    if (count(Era.ASSEMBLY) >= Tally.WITNESSES) {
      assemble(false);
    } else if (heardEnough && count(Era.RAFT) >= Tally.WITNESSES) {
      runRaft();
    } else if (heardEnough && count(Era.ASSEMBLY) > 0) {
      assemble(false);
    } else if (heardEnough) {
      runRaft();
    }
  }

  private int count(Era wanted) {
    return Collections.frequency(eras.values(), wanted);
  }

  private void runRaft() {
    Executor disk = assemblyWorld.workers().apply("disk");
    running =
        replication.open(
            directory -> {
              var machine =
                  new BoardMachine(
                      assemblyWorld.genesis(),
                      assemblyWorld.storage(),
                      directory,
                      disk,
                      member::applied);
              store = machine.store();
              member.opened(machine.store());
              return machine;
            },
            member);
  }

  private void leave(Replica<Boolean> raft) {
    LOG.log(System.Logger.Level.INFO, "The board has left Raft, and this node follows");
    boolean continuing = raft.serving() && isRaised();
    era = Era.ASSEMBLY;
    leavingRaft = raft.stop();
    leavingRaft.thenRunAsync(
        () -> {
          if (!stopping) {
            assemble(continuing);
          }
        },
        assemblyWorld.loop());
  }

  private void assemble(boolean continuing) {
    era = Era.ASSEMBLY;
    peers.values().forEach(RpcPeer::close);
    // Raft's workers may still be at its files, so those are left until the next start.
    boolean ranRaft = running != null;
    var seat = new Assembly(assemblyWorld, member, new Assembly.Past(true, ranRaft, continuing));
    assembly = seat;
    running = seat;
    if (!ranRaft) {
      seat.deleteWhenPledged(raftLog);
    }
  }
}
