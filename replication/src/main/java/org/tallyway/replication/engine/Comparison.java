package org.tallyway.replication.engine;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/**
 * Finds a replica whose state is of another history although its log is the group's, as release
 * 0.2.0 could leave one. In a group that is so old, a state serves only once its digest at some
 * index has matched a majority's, or that of one that did before. Any other is replaced.
 */
final class Comparison {
  private static final int TICKS_BETWEEN_QUESTIONS = 2;

  /** Each round reads every replica's whole state, so those that settle nothing get rarer. */
  private static final int FIRST_ROUND_TICKS = 16 * Tuning.TICKS_PER_TIMEOUT;

  private static final int MOST_DOUBLINGS = 10;

  /** This node's digest at one entry, and those of its peers. */
  private static final class Round {
    final long index;
    final long opening;
    final Map<String, Hash> digests = new TreeMap<>();
    int ticks;

    Round(long index, long opening) {
      this.index = index;
      this.opening = opening;
    }
  }

  private final String self;
  private final World world;
  private final GroupLog log;
  private final Applier<?> applier;
  private final StateDirectories directories;
  private final Optional<Function<Path, Hash>> digest;
  private final Outbox outbox;
  private final Supplier<@Nullable Leadership> leadership;
  private @Nullable Round round;
  private int doublings;
  private long ticks;
  private long proposedTerm = -1;
  private long proposedAt;

  Comparison(
      Seat seat,
      World world,
      GroupLog log,
      Applier<?> applier,
      CopyCheck check,
      Outbox outbox,
      Supplier<@Nullable Leadership> leadership) {
    self = seat.name();
    this.world = world;
    this.log = log;
    this.applier = applier;
    directories = new StateDirectories(seat.dataDir());
    digest = check.digest().filter(_ -> log.namesEras());
    this.outbox = outbox;
    this.leadership = leadership;
    applier.onCompare(this::begin);
  }

  /** Whether the state must not be served yet. */
  boolean isOwed() {
    if (digest.isEmpty() || applier.proven() || !applier.whole()) {
      return false;
    }
    // The note outlasts the log's memory of its first eras.
    if (log.commitIndex() > 0 && log.outline().erasThrough(1).namesAll()) {
      applier.markProven();
    }
    return !applier.proven();
  }

  void tick(Optional<String> leader) {
    if (++ticks % TICKS_BETWEEN_QUESTIONS != 0 || log.commitIndex() == 0 || !isOwed()) {
      return;
    }
    Round current = current();
    if (current == null) {
      leader.filter(_ -> isLevelWithLeader()).ifPresent(this::askForRound);
    } else if (current.digests.containsKey(self)) {
      current.ticks += TICKS_BETWEEN_QUESTIONS;
      log.voters().stream()
          .filter(voter -> !current.digests.containsKey(voter))
          .forEach(voter -> outbox.send(voter, new Message.AskDigest(current.index)));
      if (current.ticks > FIRST_ROUND_TICKS << doublings
          && !current.digests.keySet().containsAll(log.voters())) {
        leader.ifPresent(this::askForRound);
      }
    }
  }

  /** As leader. The replicas of a group that starts together all ask at once. */
  void propose() {
    Leadership leading = leadership.get();
    int term = log.ballot().term();
    if (leading != null
        && leading.current()
        && leading.hasRoom()
        && (term != proposedTerm || ticks - proposedAt >= Tuning.TICKS_PER_TIMEOUT * 4L)) {
      proposedTerm = term;
      proposedAt = ticks;
      leading.propose(new Payload.Compare());
    }
  }

  void answer(String from, long index) {
    Round current = current();
    Hash own = current == null || current.index != index ? null : current.digests.get(self);
    if (own != null) {
      outbox.send(from, new Message.Digest(index, own, applier.proven()));
    }
  }

  void hear(String from, Message.Digest theirs) {
    Round current = current();
    if (current != null
        && current.index == theirs.index()
        && current.digests.containsKey(self)
        && isOwed()) {
      current.digests.put(from, theirs.digest());
      judge(current, theirs.proven() ? Optional.of(theirs.digest()) : ofMajority(current));
    }
  }

  /** Says so if the states differ, and nothing shows which is right. */
  Optional<String> dispute() {
    return Optional.ofNullable(current())
        .filter(current -> isOwed() && Set.copyOf(current.digests.values()).size() > 1)
        .map(
            current ->
                "The states of %s differ though their logs agree, and no majority of the voters has one of them. Start the absent replicas, or move aside the data directories to give up and start those nodes empty: see docs/operating/replicas.md."
                    .formatted(String.join(", ", current.digests.keySet())));
  }

  private @Nullable Round current() {
    return round != null && round.opening == applier.openings() && applier.whole() ? round : null;
  }

  private boolean isLevelWithLeader() {
    return applier.applied() >= log.outline().base().index()
        && log.outline().at(applier.applied()).term() == log.ballot().term();
  }

  private void askForRound(String leader) {
    if (leader.equals(self)) {
      propose();
    } else {
      outbox.send(leader, new Message.AskCompare());
    }
  }

  private void begin(long index) {
    if (digest.isEmpty()) {
      return;
    }
    doublings = current() == null ? 0 : Math.min(doublings + 1, MOST_DOUBLINGS);
    var begun = new Round(index, applier.openings());
    round = begun;
    Path copy = directories.compared(world.random().nextLong());
    FileWork.orHalt("create " + copy, () -> Files.createDirectories(copy));
    applier.exportExactly(
        copy, worked -> world.mover().execute(() -> digestAndDelete(begun, copy, worked)));
  }

  /** Off the loop. */
  private void digestAndDelete(Round begun, Path copy, boolean exported) {
    Runnable then = () -> round = begun.equals(round) ? null : round;
    try {
      if (exported) {
        Hash own = digest.orElseThrow().apply(copy);
        then = () -> digested(begun, own);
      }
    } catch (DamagedException damage) {
      then = () -> applier.reportDamage(String.valueOf(damage.getMessage()));
    }
    FileWork.orHalt("delete " + copy, () -> FileTrees.delete(copy));
    world.loop().execute(then);
  }

  private void digested(Round begun, Hash own) {
    begun.digests.put(self, own);
    if (begun.equals(current()) && isOwed()) {
      judge(begun, ofMajority(begun));
    }
  }

  private Optional<Hash> ofMajority(Round current) {
    List<Hash> votes =
        log.voters().stream().map(current.digests::get).filter(Objects::nonNull).toList();
    int quorum = log.outline().members().quorum();
    return votes.stream().filter(one -> Collections.frequency(votes, one) >= quorum).findAny();
  }

  private void judge(Round current, Optional<Hash> right) {
    if (right.isEmpty()) {
      return;
    }
    if (right.get().equals(current.digests.get(self))) {
      applier.markProven();
    } else {
      applier.disown();
    }
  }
}
