package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RosterRegister;

/**
 * Keeps replicas that have been replaced from forming their group again. The leader has the board
 * record each change of members, and a group whose logs all end before that one neither closes a
 * roll call nor goes on leading. One that has started cold answers nothing until the board has. See
 * journal/restart-evidence.md.
 */
final class RosterCheck {
  /** A forced recovery skips this many terms, so that the absent nodes' terms are never reused. */
  private static final int TERMS_SKIPPED_BY_FORCE = 10_000;

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** For what seldom changes: a roll call that lasts, or a board that keeps no record yet. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  /** A log starts before its board, so one that does not answer is not waited for long. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final RosterRegister register;
  private final GroupLog log;
  private final Loop loop;
  private final Duration tick;
  private Optional<RosterRegister.Position> recorded = Optional.empty();
  private Duration waited = Duration.ZERO;
  private Duration pause = PAUSE;
  private long nextReadAt;
  private boolean reading;
  private volatile boolean mayBeReplaced = true;

  /** The term and the change for which this node last read the record as leader. */
  private RosterRegister.Position leadingWith = RosterRegister.Position.NONE;

  private boolean settled;

  /** The peers that have called the roll since the last read that the board answered began. */
  private final Set<String> restarted = new HashSet<>();

  private final Set<String> restartedDuringRead = new HashSet<>();

  RosterCheck(RosterRegister register, GroupLog log, World world) {
    this.register = register;
    this.log = log;
    loop = world.loop();
    tick = world.tuning().tick();
    nextReadAt = loop.nanoTime();
  }

  /** Call it at each tick of a roll call. */
  void tickWaiting() {
    waited = waited.plus(tick);
    read(_ -> {});
  }

  /** Call it at each tick of a leader. */
  void tickLeading(Leadership leadership) {
    var own = new RosterRegister.Position(log.ballot().term(), newestChange());
    if (!own.equals(leadingWith)) {
      leadingWith = own;
      settled = false;
      pause = PAUSE;
      nextReadAt = loop.nanoTime();
    }
    if (mayBeReplaced) {
      // Callers are waiting for the answer.
      nextReadAt = loop.nanoTime();
    }
    if (!settled && log.commitIndex() >= Math.max(own.index(), leadership.firstIndex())) {
      read(
          held -> {
            if (own.equals(leadingWith) && leadership.current()) {
              compare(own, held, leadership);
            }
          });
    }
  }

  /** Call it at each tick, after the others, so that a failover need not wait for the board. */
  void tick() {
    review();
    if (recorded.isEmpty() || !restarted.isEmpty()) {
      read(_ -> {});
    }
  }

  void noteRollCall(String caller) {
    restarted.add(caller);
    restartedDuringRead.add(caller);
    review();
  }

  /**
   * Whether this group may have been replaced, for all that the board has said since it last
   * started cold. Any thread.
   */
  boolean mayBeReplaced() {
    return mayBeReplaced;
  }

  private void review() {
    mayBeReplaced = lacksWord();
  }

  /**
   * A node that ran on may have missed a change since the board last spoke. But then half the
   * voters or more held that change, and can have lost it only in a restart.
   */
  private boolean lacksWord() {
    if (log.blank() || recorded.isEmpty()) {
      return true;
    }
    List<String> voters = log.outline().members().voters();
    return isBefore(log.ballot().term(), newestChange(), recorded.get())
        || (!restarted.isEmpty()
            && 2 * restarted.stream().filter(voters::contains).count() >= voters.size());
  }

  /** Whether the board has this leader's last change, so that it is finished. */
  boolean hasRecordedLastChange() {
    return settled && leadingWith.index() == newestChange();
  }

  /** Whether a roll call must wait for the board's answer. */
  boolean awaitsBoard(boolean hasDoubt) {
    return recorded.isEmpty() && (hasDoubt || waited.compareTo(PATIENCE) < 0);
  }

  /** Whether the board knows of a change of members that none of these logs has. */
  boolean outdates(Collection<Message.Report> reports) {
    return recorded
        .filter(
            held ->
                reports.stream()
                    .allMatch(one -> isBefore(one.term(), one.newestRosterIndex(), held)))
        .isPresent();
  }

  /** The term to which a forced recovery skips. */
  int forcedTerm() {
    int recordedTerm = recorded.map(RosterRegister.Position::term).orElse(0);
    return Math.max(log.ballot().term(), recordedTerm) + TERMS_SKIPPED_BY_FORCE;
  }

  long newestChange() {
    return log.outline().membersIndex();
  }

  /** A group that has been forced since has given that change up, and may use its index again. */
  private static boolean isBefore(int term, long change, RosterRegister.Position held) {
    return change < held.index() && term - held.term() < TERMS_SKIPPED_BY_FORCE / 2;
  }

  private void compare(
      RosterRegister.Position own, RosterRegister.Position held, Leadership leadership) {
    if (isBefore(own.term(), own.index(), held)) {
      // A leader that has just been deposed would also find a later change.
      leadership.confirm(
          _ ->
              Halt.check(
                  !own.equals(leadingWith),
                  "the board has recorded a change of this group's members that this node's log lacks."
                      + " Its replicas have been replaced, or their disks are old: see docs/operating/replicas.md"));
    } else if (own.index() == held.index()) {
      settled = true;
    } else {
      register.record(new RosterRegister.Position(Math.max(own.term(), held.term()), own.index()));
    }
  }

  private void read(Consumer<RosterRegister.Position> then) {
    if (reading || loop.nanoTime() - nextReadAt < 0) {
      return;
    }
    reading = true;
    restartedDuringRead.clear();
    var _ =
        register
            .read()
            .thenAccept(
                answer ->
                    loop.execute(
                        () -> {
                          reading = false;
                          recorded = answer.or(() -> recorded);
                          answer.ifPresent(_ -> restarted.retainAll(restartedDuringRead));
                          review();
                          nextReadAt = loop.nanoTime() + (answer.isPresent() ? pause.toNanos() : 0);
                          pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
                          answer.ifPresent(then);
                        }));
  }
}
