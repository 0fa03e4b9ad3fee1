package org.tallyway.replication.consensus;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;

/**
 * A MicroRaft node over a log that is not blank. Each call runs to its end on the caller's loop.
 */
public final class Consensus {
  /** The most entries that a leader may have uncommitted, and the most in one append. */
  public static final int MAX_PENDING_ENTRIES = 1024;

  /** How often MicroRaft lets go of committed entries, which bounds the heap that it holds. */
  private static final int ENTRIES_PER_SNAPSHOT = 64;

  static {
    SwallowedFailures.haltOnThem();
  }

  private final GroupLog log;
  private final TickExecutor executor;
  private final BiConsumer<String, Message.Election> elections;
  private final RaftNodeImpl node;
  private OptionalLong matched = OptionalLong.empty();

  /**
   * @param elections takes each outgoing message of the election, possibly before its ballot is
   *     durable
   * @param votesAwaited whether a candidate whose time is up should wait on
   * @param afterTimer runs whenever a timer may have changed the state
   */
  public Consensus(
      String self,
      GroupLog log,
      World world,
      BiConsumer<String, Message.Election> elections,
      BooleanSupplier votesAwaited,
      Runnable afterTimer) {
    this.log = log;
    this.elections = elections;
    executor = new TickExecutor(world.loop(), this::electionTimer, votesAwaited, afterTimer);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(Tuning.TICKS_PER_TIMEOUT)
            .setLeaderElectionTimeoutMillis(world.tuning().electionTimeout().toMillis() / 2)
            .setCommitCountToTakeSnapshot(ENTRIES_PER_SNAPSHOT)
            .setMaxPendingLogEntryCount(4 * MAX_PENDING_ENTRIES)
            .setAppendEntriesRequestBatchSize(1)
            .build();
    long seed = world.random().nextLong();
    var names = new SplittableRandom(seed);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(Translation.GROUP)
                .setRestoredState(Translation.restoredState(self, log))
                .setConfig(config)
                .setExecutor(executor)
                .setClock(executor.withZone(ZoneOffset.UTC))
                .setRandom(new Random(seed))
                .setStore(new LogStore(log))
                .setStateMachine(
                    new NoMachine(() -> log.namesEras() ? names.nextInt() | 1 : Eras.UNNAMED))
                .setTransport(new Interceptor())
                .build();
    node.start().join();
    publishCommit();
  }

  public boolean leads() {
    return node.state().leaderState() != null;
  }

  public Optional<String> leader() {
    return Optional.ofNullable(node.state().leader()).map(Translation::name);
  }

  public void tick() {
    executor.tick();
    publishCommit();
  }

  /** Starts the wait for the leader afresh. */
  public void heardFromLeader() {
    node.leaderHeartbeatReceived();
  }

  /** Makes the next tick stop waiting for the leader. */
  public void doubtLeader() {
    executor.expire();
  }

  /** Becomes a follower in a term, if that is higher than the current one. */
  public void seeTerm(int term) {
    if (term > node.state().term()) {
      node.toFollower(term);
    }
  }

  public void receive(String from, Message.Election message) {
    // MicroRaft ignores a refused pre-vote's term, which can leave the newest log unable to stand.
    if (message instanceof Message.Vote vote
        && vote.trial()
        && vote.term() > node.state().term() + 1) {
      seeTerm(vote.term());
    }
    node.handle(Translation.inbound(from, message));
  }

  /** Returns how far the log now matches the leader's, or nothing if the entries do not connect. */
  public OptionalLong append(String from, Message.Append append) {
    matched = OptionalLong.empty();
    node.handle(Translation.inbound(from, append));
    publishCommit();
    return matched;
  }

  /** Appends to the log of a leader with room for it, and returns the index. */
  public long propose(Payload payload) {
    long index = log.last().index() + 1;
    node.replicate(Translation.operation(payload));
    Halt.check(log.last().index() == index, "the leader could not append");
    return index;
  }

  /** Keeps a leader from stepping down for want of this follower. */
  public void heardFrom(String follower) {
    FollowerState state =
        node.state().leaderState().getFollowerStateOrNull(Translation.endpoint(follower));
    if (state != null) {
      state.responseReceived(-1, executor.millis());
    }
  }

  /**
   * Tells a leader that a majority holds its log through an index. MicroRaft is not told of single
   * acknowledgements: with 4 or 6 voters it would commit on half of them, and could lose the entry
   * in a later change of members.
   */
  public void majorityHolds(long index) {
    LeaderState leader = node.state().leaderState();
    leader.flushedLogIndex(index);
    leader.getFollowerStates().values().forEach(follower -> follower.matchIndex(index));
    node.tryAdvanceCommitIndex();
    publishCommit();
  }

  /** Takes a peer's word that a position is committed. It counts only if this log holds it. */
  public void learnCommitted(Position position) {
    if (position.index() > log.commitIndex()
        && log.outline().holds(position)
        && node.state().role() != RaftRole.CANDIDATE) {
      node.state().commitIndex(position.index());
      node.applyLogEntries();
      publishCommit();
    }
  }

  public void stop() {
    node.terminate();
  }

  /**
   * A candidate that times out goes back to asking for pre-votes. MicroRaft would stand again at
   * once, so one that is cut off would raise its term without end and unseat the leader on return.
   */
  private Runnable electionTimer() {
    int term = node.state().term();
    return () -> {
      if (node.state().role() == RaftRole.CANDIDATE && node.state().term() == term) {
        node.toFollower(term);
        node.runPreVote();
      }
    };
  }

  private void publishCommit() {
    log.commitThrough(node.state().commitIndex());
  }

  /**
   * Lets elections out and notes answers. MicroRaft's own appends are not pipelined, so dropped.
   */
  private final class Interceptor implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (message instanceof AppendEntriesSuccessResponse success) {
        matched = OptionalLong.of(success.getLastLogIndex());
      } else {
        Translation.outbound(message)
            .ifPresent(out -> elections.accept(Translation.name(target), out));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
