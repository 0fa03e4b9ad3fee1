package org.tallyway.replication.engine;

import java.util.Iterator;
import java.util.OptionalLong;
import org.tallyway.replication.consensus.Consensus;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.log.Outline;
import org.tallyway.replication.log.UnnamedEnd;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Halt;

/** Takes the leader's entries, and acknowledges them once they are durable. */
final class Follower {
  private final GroupLog log;
  private final Voter voter;
  private final RestartRollCall restartRollCall;
  private final Applier<?> applier;
  private final Outbox outbox;
  private String leader = "";
  private int term = -1;
  private long serial;
  private long matched;
  private long acknowledged;
  private long heldByAll;
  private long leaderCommit;
  private int silentTicks = Tuning.TICKS_PER_TIMEOUT;

  Follower(
      GroupLog log,
      Voter voter,
      RestartRollCall restartRollCall,
      Applier<?> applier,
      Outbox outbox) {
    this.log = log;
    this.voter = voter;
    this.restartRollCall = restartRollCall;
    this.applier = applier;
    this.outbox = outbox;
  }

  /** The index through which, by the leader's word, no member needs the log any more. */
  long heldByAll() {
    return heldByAll;
  }

  /** The commit index that a leader last announced, which this log may not reach yet. */
  long leaderCommit() {
    return leaderCommit;
  }

  void tick() {
    silentTicks = Math.min(silentTicks + 1, Tuning.TICKS_PER_TIMEOUT);
  }

  /** Whether the leader's last message is no older than two of an idle leader's heartbeats. */
  boolean hearsLeader() {
    return silentTicks <= Tuning.TICKS_PER_TIMEOUT / 2;
  }

  void append(String from, Message.Append append) {
    if (!follow(from, append.term(), append.serial())) {
      return;
    }
    if (!log.blank()) {
      compareHistories(append);
      if (log.outline().holds(append.previous()) && !compareUnnamedEnd(append)) {
        outbox.send(from, new Message.Reject(term, append.serial(), log.unnamedEnd().first() - 1));
        return;
      }
    }
    Consensus consensus = voter.consensus();
    if (consensus == null) {
      outbox.send(from, new Message.Reject(term, append.serial(), Message.Reject.BLANK));
      return;
    }
    OptionalLong result = consensus.append(from, append);
    if (result.isEmpty()) {
      long last = log.last().index();
      long hint = append.previous().index() > last ? last : log.commitIndex();
      outbox.send(from, new Message.Reject(term, append.serial(), hint));
      return;
    }
    log.allowSyncOnLoop();
    matched = Math.max(matched, result.getAsLong());
    heldByAll = append.heldByAll();
    leaderCommit = append.commit();
    restartRollCall.watchForJoin();
    if (append.urgent() || durablyMatched() > acknowledged) {
      acknowledge();
    }
  }

  void jump(String from, Message.Jump jump) {
    Anchor anchor = jump.anchor();
    if (!follow(from, jump.term(), jump.serial())) {
      return;
    }
    requireSameHistory(!log.isOtherHistory(anchor));
    if (log.unnamedEnd().askForLess()) {
      return;
    }
    disownIfInDoubt();
    if (anchor.index() < log.commitIndex()) {
      return;
    }
    // A late jump must not throw away entries that this node has acknowledged since.
    if (log.blank() || !log.outline().holds(anchor.position())) {
      applier.beforeJumpTo(anchor);
      voter.restartAt(anchor);
      matched = anchor.index();
    }
  }

  void synced() {
    if (term == log.ballot().term() && durablyMatched() > acknowledged) {
      acknowledge();
    }
  }

  /** Returns false, having told the sender so, if its term is over. */
  private boolean follow(String from, int leaderTerm, long leaderSerial) {
    voter.seeTerm(leaderTerm);
    // Only a copy of the sender that has since been replaced can still lead in so early a term.
    restartRollCall
        .claimOf(from)
        .filter(claim -> claim.term() >= leaderTerm)
        .ifPresent(claim -> voter.seeTerm(claim.term() + 1));
    if (leaderTerm < log.ballot().term()) {
      outbox.send(from, new Message.Reject(log.ballot().term(), 0, 0));
      return false;
    }
    if (leaderTerm != term) {
      leader = from;
      term = leaderTerm;
      serial = 0;
      matched = 0;
      acknowledged = 0;
    }
    serial = Math.max(serial, leaderSerial);
    silentTicks = 0;
    return true;
  }

  /**
   * MicroRaft takes a committed prefix on trust, and an equal term for an equal entry. A group that
   * was restored or forced betrays both.
   */
  private void compareHistories(Message.Append append) {
    Outline own = log.outline();
    Position theirs = append.previous();
    Iterator<Entry> rest = append.entries().iterator();
    while (!own.contradicts(theirs)) {
      if (!rest.hasNext() || theirs.index() >= own.last().index()) {
        return;
      }
      theirs = theirs.then(rest.next());
    }
    requireSameHistory(!log.isOtherHistory(theirs));
    if (own.at(theirs.index()).term() == theirs.term()) {
      voter.cutAfter(Math.max(log.commitIndex(), own.eraStart(theirs.index()) - 1));
    }
  }

  /** Returns false if the leader must first send earlier entries. */
  private boolean compareUnnamedEnd(Message.Append append) {
    UnnamedEnd end = log.unnamedEnd();
    end.forgetThrough(log.outline().base().index());
    if (end.isSkippedBy(append.previous())) {
      return false;
    }
    append.entries().forEach(entry -> requireSameHistory(end.compare(entry, log.outline())));
    disownIfInDoubt();
    return true;
  }

  private void disownIfInDoubt() {
    if (log.unnamedEnd().endedInDoubt() && applier.applied() > 0) {
      applier.disown();
    }
  }

  private static void requireSameHistory(boolean same) {
    Halt.check(
        same,
        "this node holds commands that its group has lost, as after a restore or `recover --force`."
            + " Move its data directory aside for inspection, and start it with an empty one");
  }

  private long durablyMatched() {
    return Math.min(matched, log.syncedIndex());
  }

  private void acknowledge() {
    acknowledged = durablyMatched();
    outbox.send(
        leader,
        new Message.Ack(
            term,
            serial,
            acknowledged,
            restartRollCall.boot(),
            restartRollCall.admitted(),
            applier.complete()));
  }
}
