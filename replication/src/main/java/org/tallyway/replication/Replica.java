package org.tallyway.replication;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.GroupStanding;

/**
 * One node's copy of a replicated state machine.
 *
 * <p>Methods are called on the replica's loop, and futures complete there, unless a method says
 * otherwise. Every future completes, and none exceptionally.
 *
 * @param <R> what the machine returns for a command
 */
public interface Replica<R> extends AutoCloseable {
  /** The largest command. A full batch is about 1 MiB, and its last item may overshoot. */
  int MAX_COMMAND_BYTES = 4 << 20;

  /**
   * Appends a command, which the caller must not change afterwards. Commands submitted during one
   * spell of leadership are applied in the order of submission, and if one is never applied, no
   * later one is. The future completes straight after the command is applied here. One that is too
   * large, or fails {@link StateMachine#check}, is refused at once, and counts as not submitted.
   */
  CompletableFuture<Outcome<R>> submit(byte[] command);

  /**
   * Submits the parts of one change, and says whether all were applied. None is applied without
   * those before it.
   */
  default CompletableFuture<Boolean> submitInOrder(List<byte[]> commands) {
    CompletableFuture<Boolean> applied = CompletableFuture.completedFuture(true);
    for (byte[] command : commands) {
      if (applied.getNow(true)) {
        applied = submit(command).thenApply(Outcome.Applied.class::isInstance);
      }
    }
    return applied;
  }

  /** Why a replica with this machine does not take the command, if it does not. */
  static <R> Optional<Outcome.Refused<R>> refusalOf(byte[] command, StateMachine<R> machine) {
    try {
      InvalidException.require(command.length <= MAX_COMMAND_BYTES, "it is over the size limit");
      machine.check(command);
      return Optional.empty();
    } catch (InvalidException unfit) {
      return Optional.of(new Outcome.Refused<>(String.valueOf(unfit.getMessage())));
    }
  }

  /**
   * Completes with true once the local machine holds every command that was committed before this
   * call, so that a read of it is linearizable. Works on any replica and writes nothing. False
   * means that no leader with a quorum could be reached, or that the group {@link #mayBeReplaced}.
   */
  CompletableFuture<Boolean> awaitCurrent();

  /**
   * Whether the group has started cold, and the board has yet to say that no other replicas have
   * taken its place. Its state may be of the past, so its leader must answer no caller from it, and
   * take no caller's order. Any thread.
   */
  default boolean mayBeReplaced() {
    return false;
  }

  /** Whether this node leads and has applied all that earlier leaders committed. Any thread. */
  boolean leading();

  /** The name of the node believed to lead, which may be this one. Any thread. */
  Optional<String> leader();

  /** This node's term, and its place in it. Any thread. */
  default GroupStanding standing() {
    return GroupStanding.UNKNOWN;
  }

  /** The voter that this node has just told to take over, as the quicker. Any thread may ask. */
  default Optional<String> successor() {
    return Optional.empty();
  }

  /** The group's voters, by this node's log. None while it has no log. */
  List<String> voters();

  /** The voters, and the nodes that get the log but do not vote yet. */
  default List<String> members() {
    return voters();
  }

  /** A random number that names this start of this node, and no other. Zero if it keeps none. */
  default long life() {
    return 0;
  }

  /**
   * The role's last {@link #keepNote note}. It lies beside the restart mark, so it outlives the
   * process, and no copy of the disk has it. Zero after a reboot.
   */
  default long note() {
    return 0;
  }

  default void keepNote(long note) {}

  /** Each member that has answered this leader, and the leader itself. Empty on a follower. */
  default List<Holding> holdings() {
    return List.of();
  }

  /**
   * Whether the machine may be read: it is open, and has caught up with the group since this node
   * started. It may lag, and stays true on a node that is cut off later. Any thread.
   */
  boolean serving();

  /**
   * Whether this node leads, or a leader has answered it in about the last two seconds. Any thread.
   */
  default boolean inTouch() {
    return leader().isPresent();
  }

  /** What to tell the operator of a node that is not {@link #inTouch}. Any thread. */
  default String outOfTouch() {
    return leader()
        .map(
            name ->
                "it hears its leader, %s, but cannot reach it: check that peer address in the trust file"
                    .formatted(name))
        .orElse("it can reach no leader");
  }

  /**
   * Says that the machine's files failed a checksum. The replica stops serving, closes the machine,
   * copies a peer's files and opens a new machine. Any thread.
   */
  void reportDamage(String detail);

  /**
   * Says that a read failed a checksum, in files that applying commands does not need. The replica
   * goes on, and changes its files only for a peer's that pass every check. Any thread.
   */
  default void reportFlaw(String detail) {
    reportDamage(detail);
  }

  /** Says that the role has mended every flaw that it knew of. Any thread. */
  default void reportMended() {}

  /**
   * Closes the machine without persisting it, opens the same files again, and applies what they
   * lack. On the loop.
   */
  default void reopen() {}

  /**
   * Tells a leader that this much work has come from a caller, so that the lead can move nearer to
   * it. Any thread.
   *
   * @param whereabouts the text of the caller's {@code CallerRoundTrips}, or empty if it gave none
   */
  default void noteCaller(String whereabouts, int bytes) {}

  /**
   * A leader's round trip to its quorum, without any wait for a disk or a queue. Zero until it is
   * known. Any thread may ask.
   */
  default Duration quorumDistance() {
    return Duration.ZERO;
  }

  /** Passes leadership on if this node has it, and completes when that is done or has failed. */
  CompletableFuture<Void> handOver();

  /**
   * Begins to pass leadership to one voter, and says whether it has: only a leader does, and only
   * if that voter is up to date. This node stays, and learns how its commands in flight ended.
   */
  default boolean handOverTo(String voter) {
    return false;
  }

  /**
   * Says why this node could not do a leader's work, or that it could again. While it cannot, it is
   * not handed the lead, and passes it to any voter that can.
   *
   * @param why a sentence for the operator, who sees it in {@code status}
   */
  default void setUnfit(Optional<String> why) {}

  /**
   * Lets a group of five or more that has started cold go on with one voter absent. It then
   * withstands only one old disk among the rest, so a role that has nothing to lose by waiting must
   * not call this. On the loop.
   *
   * @param sameMachine whether this node is known to run where it did before its last reboot. If
   *     all the rest do, the absent one gets only a second.
   * @param pressed whether waiting longer would do harm
   */
  default void allowOneAbsent(boolean sameMachine, boolean pressed) {}

  /** On the loop. */
  default Absence absence() {
    return Absence.NONE;
  }

  /**
   * Keeps the group from going on without the absent voter, if this replica has the newest log of
   * the rest. On the loop.
   *
   * @param why a sentence for the operator; empty to let it go on
   */
  default void holdForAbsent(Optional<String> why) {}

  /**
   * Lets the role answer {@link Administration#recover} while the group itself waits for nobody.
   *
   * @param role told on the loop whether to force, and empty if it waits for nothing either
   */
  default void recoverThrough(Function<Boolean, Optional<Progress>> role) {}

  /**
   * The commands in this replica's log that its machine has not applied as of this call, committed
   * or not. Empty if the machine is not whole, or the log cannot be read. On the loop.
   */
  default CompletableFuture<Optional<List<byte[]>>> unapplied() {
    return CompletableFuture.completedFuture(Optional.of(List.of()));
  }

  /** Begins {@link #close} from any thread, and completes when it is done. */
  default CompletableFuture<Void> stop() {
    close();
    return CompletableFuture.completedFuture(null);
  }

  /** Hands over, persists and closes the machine, and stops. Blocks, so not on the loop. */
  @Override
  void close();

  /** How this start of a replica stands to {@link #allowOneAbsent}. */
  enum Absence {
    NONE,

    /** Its roll call lacks one voter, and could do without it. */
    AWAITED,

    /**
     * It was admitted without that voter, or its group was and has logged no command since. So two
     * old disks among the rest would go unseen.
     */
    PASSED_OVER
  }

  /**
   * What a leader knows of one member.
   *
   * @param life see {@link #life}
   * @param index how much of the leader's log that life has confirmed, if its word counts
   */
  record Holding(String node, long life, long index) {}

  /** Told of changes on the replica's loop, never from inside a call to the replica or machine. */
  interface Listener {
    /** A listener for a role that only polls. */
    Listener NONE = new Listener() {};

    /** This node now leads, and its machine holds all that earlier leaders committed. */
    default void leadershipGained() {}

    /** This node no longer leads. Commands in flight complete on their own. */
    default void leadershipLost() {}

    /** {@link Replica#serving} has changed. */
    default void servingChanged(boolean serving) {}
  }
}
