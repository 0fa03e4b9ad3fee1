package org.tallyway.replication.wire;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;

/** A one-way message between two replicas. Answers go to the sender's listed address. */
public sealed interface Message {
  /** A message of the election, which MicroRaft handles. */
  sealed interface Election extends Message {
    /** Whether it belongs to a pre-vote, which promises nothing. */
    default boolean trial() {
      return false;
    }
  }

  /**
   * Entries from the leader, or a heartbeat.
   *
   * @param serial rises with each message of one leadership, and is echoed in the answer
   * @param heldByAll the index through which no member needs the log any more
   * @param urgent whether to answer at once, without waiting for a sync
   */
  record Append(
      int term,
      long serial,
      Position previous,
      long commit,
      long heldByAll,
      boolean urgent,
      List<Entry> entries)
      implements Message {}

  /**
   * Tells a follower whose next entry the leader no longer has to go on from a committed prefix.
   */
  record Jump(int term, long serial, Anchor anchor) implements Message {}

  /**
   * The follower's log matches the leader's, durably, through {@code index}.
   *
   * @param admitted whether this life of the follower has passed the safe restart
   * @param whole whether its machine holds everything before its log
   */
  record Ack(int term, long serial, long index, long boot, boolean admitted, boolean whole)
      implements Message {
    /** Whether it counts towards a quorum. Otherwise it only paces the leader. */
    public boolean counts() {
      return admitted && whole;
    }
  }

  /** The append did not connect. The leader should go on after {@code hint}. */
  record Reject(int term, long serial, long hint) implements Message {
    /** The hint of a follower that has no log to go on from. */
    public static final long BLANK = -1;
  }

  /**
   * @param trial a pre-vote, which changes nobody's term
   * @param sticky whether a node that still hears a leader should refuse
   * @param join the newest entry or claim that the candidate knows to admit the node asked
   * @param eras those of the candidate's log
   */
  record AskVote(
      int term, Position last, boolean trial, boolean sticky, Optional<Entry> join, Eras eras)
      implements Election {
    public AskVote(int term, Position last, boolean trial, boolean sticky) {
      this(term, last, trial, sticky, Optional.empty(), Eras.NONE);
    }

    public AskVote showing(Optional<Entry> lastJoin, Eras ownEras) {
      return new AskVote(term, last, trial, sticky, lastJoin, ownEras);
    }
  }

  /**
   * @param claim see {@link RollCall}: the last that the voter has answered for the candidate's
   *     name
   */
  record Vote(int term, boolean trial, boolean granted, Optional<Entry> claim) implements Election {
    public Vote(int term, boolean trial, boolean granted) {
      this(term, trial, granted, Optional.empty());
    }

    public Vote showing(Optional<Entry> lastClaim) {
      return new Vote(term, trial, granted, lastClaim);
    }
  }

  /** Tells the other voters that the sender's ballot in this term is still being synced. */
  record VoteComing(int term) implements Message {}

  /** The sender runs, in this term, but its loop is too busy to send what is expected of it. */
  record Busy(int term) implements Message {}

  /** Tells a follower that holds the whole log to stand at once. */
  record TakeOver(int term, Position last) implements Election {}

  /**
   * @param claim from the second round on, which may admit the caller. It stands in for a join
   *     entry just after the newest log of the round before, in the highest term of that round.
   * @param fence a term to move to first, if the caller means to do without one voter; or else 0
   */
  record RollCall(long nonce, Optional<Entry> claim, int fence) implements Message {}

  /** Whether a node would have its group go on though one voter has not answered the roll call. */
  enum Willing {
    NO,
    /** It has started cold. */
    IF_PRESSED,
    /** It has started cold, and can show that it runs where it did before. */
    AT_ONCE
  }

  /** Asks for entries that damage has taken from the end of the sender's log. */
  record AskEntries(Position after) implements Message {}

  record Entries(Run run) implements Message {}

  /**
   * The answer to a roll call.
   *
   * @param rosterIndex the index of the newest change of members known to be committed
   * @param roster the voters after that change, and after any later one in the log
   * @param eras those of the whole log
   * @param commit an index known to be committed
   * @param newestRosterIndex the index of the newest change of members in the log
   * @param lostEnd where the log ended before damage cut it short, or else the start
   */
  record Report(
      long nonce,
      long boot,
      int term,
      Position last,
      long rosterIndex,
      List<String> roster,
      Eras eras,
      long commit,
      long newestRosterIndex,
      Position lostEnd,
      Willing willing)
      implements Message {
    /** The report of a node that can show nothing of its history. */
    public Report(
        long nonce, long boot, int term, Position last, long rosterIndex, List<String> roster) {
      this(
          nonce,
          boot,
          term,
          last,
          rosterIndex,
          roster,
          Eras.NONE,
          0,
          rosterIndex,
          Position.START,
          Willing.NO);
    }
  }

  /** Asks the leader to append a {@code Compare} entry. */
  record AskCompare() implements Message {}

  /** Asks for the digest of a peer's state at the {@code Compare} entry with this index. */
  record AskDigest(long index) implements Message {}

  /**
   * @param proven whether that state has been found to be the group's
   */
  record Digest(long index, Hash digest, boolean proven) implements Message {}

  /** A message about lineages. It has a method of its own. */
  sealed interface Witnessing extends Message {}

  /** Asks a peer for its boot id. Only one whose mark is in force answers. */
  record AskLife(long nonce) implements Witnessing {}

  record Life(long nonce, long boot) implements Witnessing {}

  /** Asks whether the peer has seen no other lineage of the sender since it met this one. */
  record AskUnreplaced(long boot) implements Witnessing {}

  /**
   * It has not.
   *
   * @param membersIndex the index of the newest change of members in its log
   * @param voters the voters after that change
   */
  record Unreplaced(long boot, long membersIndex, List<String> voters) implements Witnessing {}

  /** Asks the leader for an index that covers everything committed so far. */
  record AskCurrent(long nonce) implements Message {}

  record Current(long nonce, long index) implements Message {}
}
