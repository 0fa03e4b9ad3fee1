package org.tallyway.replication.engine;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.consensus.Consensus;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.replication.world.World;

/**
 * This node's part in elections: MicroRaft, behind the filter of the safe restart. There is no
 * MicroRaft node while the log is blank, and a new one after each jump.
 */
final class Voter {
  /** A pre-vote that has waited longer for the disk says nothing of the present. */
  private static final int TRIAL_STALE_TICKS = 2;

  /**
   * The follower beside the leader misses it first, and distant ones refuse it while they still
   * hear the leader. MicroRaft would ask again only after 150 ms or more, when one of them has won.
   */
  private static final int TICKS_OF_ASKING_AGAIN = 3;

  private final String self;
  private final Map<String, Message.AskVote> lastTrials = new TreeMap<>();
  private int leaderlessTicks = TICKS_OF_ASKING_AGAIN;
  private final GroupLog log;
  private final World world;
  private final Outbox outbox;
  private final RestartRollCall restartRollCall;
  private final BooleanSupplier complete;
  private final BooleanSupplier stopping;
  private final Runnable changed;
  private final BidDelay bidDelay;
  private final ElectionBackoff electionBackoff;
  private final SlowVotes slowVotes;
  private @Nullable Consensus consensus;
  private Optional<String> hungUp = Optional.empty();

  Voter(
      String self,
      GroupLog log,
      World world,
      Outbox outbox,
      RestartRollCall restartRollCall,
      BooleanSupplier complete,
      BooleanSupplier stopping,
      Runnable changed) {
    this.self = self;
    this.log = log;
    this.world = world;
    this.outbox = outbox;
    this.restartRollCall = restartRollCall;
    this.complete = complete;
    this.stopping = stopping;
    this.changed = changed;
    slowVotes = new SlowVotes(this::toOtherVoters, world.tuning().tick());
    bidDelay = new BidDelay(self);
    electionBackoff = new ElectionBackoff(world.tuning().electionTimeout());
  }

  /** The MicroRaft node, unless the log is blank. */
  @Nullable Consensus consensus() {
    return consensus;
  }

  Optional<String> leader() {
    return consensus == null ? Optional.empty() : consensus.leader();
  }

  /** Starts MicroRaft on the log as it is. */
  void start() {
    lastTrials.clear();
    consensus = new Consensus(self, log, world, this::send, slowVotes::awaited, changed);
  }

  /** Gives up the log for a committed prefix, keeping the ballot. */
  void restartAt(Anchor anchor) {
    stop();
    log.jumpTo(anchor);
    start();
  }

  /** Gives up entries that MicroRaft would take for the leader's, since it compares only terms. */
  void cutAfter(long index) {
    stop();
    log.cutAfter(index);
    start();
  }

  /** Appends entries that follow the log's end, and that no leader has sent. */
  void extend(Run run) {
    seeTerm(run.entries().getLast().term());
    stop();
    run.entries().forEach(log::append);
    log.commitThrough(Math.min(run.commit(), log.last().index()));
    start();
  }

  void stop() {
    if (consensus != null) {
      consensus.stop();
    }
  }

  /** Takes the time for which this process has just waited for a processor. */
  void notePause(long nanos) {
    electionBackoff.notePause(nanos);
  }

  /**
   * @param standsAside whether another voter should have the first bid if the leader is lost now
   * @param awaitsHomeSite whether the group has restarted, and the site that last led could win
   */
  void tick(boolean standsAside, boolean awaitsHomeSite) {
    bidDelay.tick(log.ballot().term(), leader().isPresent(), standsAside);
    if (awaitsHomeSite && mayStand()) {
      bidDelay.awaitHomeSite();
    }
    slowVotes.tick(leader().isPresent());
    askAgainIfEarly();
    if (consensus != null) {
      boolean counts = electionBackoff.tickCounts();
      if (consensus.leader().isEmpty()) {
        consensus.tick();
      } else if (hungUp.equals(consensus.leader())) {
        consensus.doubtLeader();
        consensus.tick();
      } else if (counts) {
        consensus.tick();
        if (consensus.leader().isEmpty()) {
          electionBackoff.ranOut();
        }
      }
    }
    hungUp = Optional.empty();
  }

  private void askAgainIfEarly() {
    if (leader().isPresent()) {
      leaderlessTicks = 0;
      lastTrials.clear();
    } else if (leaderlessTicks < TICKS_OF_ASKING_AGAIN) {
      leaderlessTicks++;
      for (Map.Entry<String, Message.AskVote> each : new TreeMap<>(lastTrials).entrySet()) {
        if (each.getValue().term() == log.ballot().term() + 1) {
          send(each.getKey(), each.getValue());
        }
      }
    }
  }

  void learnCommitted(Position position) {
    if (consensus != null) {
      consensus.learnCommitted(position);
      changed.run();
    }
  }

  void seeTerm(int term) {
    if (consensus != null) {
      consensus.seeTerm(term);
    } else if (term > log.ballot().term()) {
      log.save(Ballot.unspent(term));
    }
  }

  /**
   * A broken connection to the leader most likely means that its process has died. It is acted on
   * at the next tick, when the leader's last messages are in.
   */
  void disconnected(String node) {
    if (leader().equals(Optional.of(node))) {
      hungUp = leader();
    }
  }

  /** Only the leader of the present term is waited for, and only until it has been given up. */
  void isBusy(String node, int term) {
    if (consensus != null && term == log.ballot().term() && leader().equals(Optional.of(node))) {
      consensus.heardFromLeader();
    }
  }

  /** Whether an election is under way that only waits for disks. */
  boolean awaitsSlowVotes() {
    return slowVotes.awaited();
  }

  void voteComing(int term) {
    if (term >= log.ballot().term()) {
      slowVotes.promised(term);
    }
  }

  void receive(String from, Message.Election message) {
    if (consensus == null || (message.trial() && slowVotes.awaited())) {
      return;
    }
    if (message instanceof Message.AskVote ask) {
      restartRollCall.watchForTwin(ask);
    } else if (message instanceof Message.Vote vote) {
      vote.claim().ifPresent(restartRollCall::seeClaim);
    }
    if (allows(message)) {
      consensus.receive(from, message);
    } else if (message instanceof Message.AskVote ask
        && ask.term() <= restartRollCall.leastTerm()) {
      // The refusal carries this node's term, without which the candidate would ask for ever.
      send(from, new Message.Vote(log.ballot().term(), ask.trial(), false));
    }
  }

  private boolean allows(Message.Election message) {
    return switch (message) {
      case Message.AskVote ask -> complete.getAsBoolean() && restartRollCall.mayVoteFor(ask);
      case Message.Vote vote ->
          mayStand() && !(vote.trial() && bidDelay.yields(log.ballot().term()));
      case Message.TakeOver _ -> mayStand();
    };
  }

  private boolean mayStand() {
    return restartRollCall.caughtUp()
        && complete.getAsBoolean()
        && !stopping.getAsBoolean()
        && log.outline().members().voters().contains(self);
  }

  private void send(String node, Message.Election message) {
    if (message instanceof Message.Vote vote) {
      if (vote.trial() && vote.granted()) {
        bidDelay.backed(node, slowVotes.ownSyncTicks());
      }
    } else if (mayStand() && !(message.trial() && bidDelay.yields(log.ballot().term()))) {
      // A bid whose answers would be ignored must not go out, since it makes the others yield too.
      bidDelay.bid();
      if (message instanceof Message.AskVote ask && ask.trial()) {
        lastTrials.put(node, ask);
      }
    } else {
      return;
    }
    Message.Election sent =
        switch (message) {
          case Message.AskVote ask ->
              ask.showing(
                  restartRollCall.claimOf(node).or(() -> log.outline().lastJoinOf(node)),
                  log.outline().erasThrough(ask.last().index()));
          case Message.Vote vote -> vote.showing(restartRollCall.claimOf(node));
          case Message.TakeOver _ -> message;
        };
    sendAfterSync(node, sent);
  }

  private void toOtherVoters(Message message) {
    log.voters().stream()
        .filter(node -> !node.equals(self))
        .forEach(node -> outbox.send(node, message));
  }

  private void sendAfterSync(String node, Message.Election message) {
    if (message.trial()) {
      long made = slowVotes.ticks();
      log.afterSync(
          () -> {
            if (slowVotes.ticks() - made <= TRIAL_STALE_TICKS && !slowVotes.awaited()) {
              outbox.send(node, message);
            }
          });
      return;
    }
    if (!(message instanceof Message.Vote vote) || vote.granted()) {
      log.afterSync(slowVotes.hold(message));
    }
    log.afterSync(() -> outbox.send(node, message));
  }
}
