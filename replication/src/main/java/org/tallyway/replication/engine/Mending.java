package org.tallyway.replication.engine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;

/**
 * Fills the holes that damage has left in a log, while there is no leader to do it. Logs that are
 * damaged in different places hold every entry between them. A longer log is never less safe: it is
 * still the start of some leader's, and nothing is acknowledged for it.
 */
final class Mending {
  private static final int TICKS_BETWEEN_QUESTIONS = 4;
  private static final int RUN_BYTES = 1 << 20;

  private final Seat seat;
  private final GroupLog log;
  private final Voter voter;
  private final RestartRollCall restartRollCall;
  private final Outbox outbox;
  private int leaderlessTicks;

  Mending(Seat seat, GroupLog log, Voter voter, RestartRollCall restartRollCall, Outbox outbox) {
    this.seat = seat;
    this.log = log;
    this.voter = voter;
    this.restartRollCall = restartRollCall;
    this.outbox = outbox;
  }

  void tick() {
    if (restartRollCall.caughtUp() && voter.leader().isPresent()) {
      log.forgetStrays();
    }
    leaderlessTicks = voter.leader().isEmpty() ? leaderlessTicks + 1 : 0;
    if (leaderlessTicks % TICKS_BETWEEN_QUESTIONS == 0) {
      seek();
    }
  }

  void answer(String from, Position after) {
    Consumer<List<Entry>> send =
        entries -> {
          if (!entries.isEmpty() && log.outline().holds(after)) {
            outbox.send(from, new Message.Entries(new Run(after, entries, log.commitIndex())));
          }
        };
    if (log.blank() || !log.outline().holds(after) || after.equals(log.last())) {
      log.straysAfter(after).ifPresent(run -> outbox.send(from, new Message.Entries(run)));
    } else if (log.cached(after.index() + 1) == null) {
      log.read(after.index() + 1, send);
    } else {
      send.accept(firstOf(log.cachedAfter(after.index())));
    }
  }

  void hear(Run run) {
    if (isDue() && run.previous().equals(log.last())) {
      voter.extend(run);
      seek();
    }
  }

  private void seek() {
    while (isDue()) {
      Optional<Run> own = log.straysAfter(log.last());
      if (own.isEmpty()) {
        seat.others().forEach(peer -> outbox.send(peer, new Message.AskEntries(log.last())));
        return;
      }
      voter.extend(own.get());
    }
  }

  /** Without the era's name, an equal term and index might be of another history. */
  private boolean isDue() {
    return leaderlessTicks >= Tuning.TICKS_PER_TIMEOUT
        && voter.leader().isEmpty()
        && !restartRollCall.admitted()
        && log.hasLostEntries()
        && log.last().era() != Eras.UNNAMED;
  }

  private static List<Entry> firstOf(Collection<Entry> entries) {
    List<Entry> first = new ArrayList<>();
    int bytes = 0;
    for (Iterator<Entry> rest = entries.iterator(); rest.hasNext() && bytes < RUN_BYTES; ) {
      first.add(rest.next());
      bytes += first.getLast().bytes();
    }
    return first;
  }
}
