package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.Tuning;

/**
 * Whether an election is only waiting for disks, and so must be left to finish. No ballot may leave
 * before it is synced, so a voter whose sync is slow tells the others that its vote is coming. So
 * does a chosen successor. Any other slow candidate is silent, and a quicker one may overtake it.
 * See journal/slow-is-not-dead.md.
 */
final class SlowVotes {
  /** Time for a message that has just left to be answered. */
  private static final int ANSWER_TICKS = Tuning.TICKS_PER_TIMEOUT / 2;

  /** A sync of 2 s that was already running, then the ballot's own, and some slack. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(5);

  private static final int MOST_DOUBLINGS = 4;

  private final Consumer<Message> toAll;
  private final long firstPatienceTicks;

  /** This node's ballots that wait for its disk, oldest first. */
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  private long ticks;
  private long waitsUntil;
  private long ownSyncTicks;
  private int promisedTerm = -1;
  private long firstPromiseAt;
  private int doublings;
  private boolean outOfPatience;

  private record Held(Message.Election message, long since) {}

  SlowVotes(Consumer<Message> toAll, Duration tick) {
    this.toAll = toAll;
    firstPatienceTicks = FIRST_PATIENCE.dividedBy(tick);
  }

  void tick(boolean leaderKnown) {
    ticks++;
    if (leaderKnown) {
      held.clear();
      ownSyncTicks = 0;
      doublings = 0;
      return;
    }
    if (!held.isEmpty() && ticks - held.getFirst().since() > 1) {
      waitsUntil = ticks + ANSWER_TICKS;
      switch (held.getLast().message()) {
        case Message.Vote vote -> toAll.accept(new Message.VoteComing(vote.term()));
        case Message.AskVote ask when !ask.sticky() ->
            toAll.accept(new Message.VoteComing(ask.term()));
        default -> {}
      }
    }
  }

  /** Notes a request for a vote, or a vote given, until the returned task says that it has left. */
  Runnable hold(Message.Election message) {
    var ballot = new Held(message, ticks);
    held.add(ballot);
    return () -> {
      if (held.remove(ballot)) {
        ownSyncTicks = Math.max(0, ticks - ballot.since() - 1);
      }
    };
  }

  /** Takes a voter's promise. One whose disk never answers must not hold the election for ever. */
  void promised(int term) {
    if (term > promisedTerm) {
      promisedTerm = term;
      firstPromiseAt = ticks;
      doublings = Math.min(doublings + (outOfPatience ? 1 : 0), MOST_DOUBLINGS);
    }
    outOfPatience = ticks - firstPromiseAt > firstPatienceTicks << doublings;
    if (!outOfPatience) {
      waitsUntil = ticks + ANSWER_TICKS;
    }
  }

  /** While this holds, a candidate does not give up, and this node takes no part in a pre-vote. */
  boolean awaited() {
    return ticks < waitsUntil;
  }

  /** How long this node's last ballot took since it had a leader, in whole ticks. */
  int ownSyncTicks() {
    return (int) Math.min(ownSyncTicks, firstPatienceTicks);
  }

  long ticks() {
    return ticks;
  }
}
