package org.tallyway.log.windows;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Progress;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Schedule;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;

/**
 * Knows whether this replica's group is the one that may work the lane, and not a copy of it. A
 * copy has all that the disks held, so only what happened since this process started is proof: it
 * won a {@link Tenure} of its own making, or it saw its leader move the windows on. Used on the
 * replica's loop.
 */
final class TenureCheck {
  private static final long REPEAT_NANOS = Duration.ofMillis(200).toNanos();

  private final Lane lane;
  private final Operator operator;
  private final Loop loop;
  private final RandomGenerator random;
  private final Function<Signed<TenureBid>, CompletableFuture<Progress>> board;
  private final Stillness stillness;
  private final RebootProof reboot;

  /** The schedule when the replica had first caught up, and so had applied all that was copied. */
  private @Nullable Schedule inherited;

  private Tenure own = Tenure.NONE;
  private Tenure confirmed = Tenure.NONE;
  private @Nullable Tenure refused;

  /** The schedule when the board confirmed this process's own tenure. */
  private @Nullable Schedule wonAt;

  /** Whether it has seen the lane with no tenure in force, so that any copy needs the next too. */
  private boolean seenAtRest;

  private boolean heldTenure;
  private boolean heldBeforeReboot;

  /** See {@link Heritage#countsFrom}. */
  private long countsFrom;

  private boolean busy;
  private long askAtNanos;

  TenureCheck(
      Lane lane,
      Operator operator,
      Loop loop,
      RandomGenerator random,
      RebootProof reboot,
      Function<Signed<TenureBid>, CompletableFuture<Progress>> board) {
    this.lane = lane;
    this.operator = operator;
    this.loop = loop;
    this.random = random;
    this.reboot = reboot;
    this.board = board;
    stillness = new Stillness(lane.number(), operator.genesis().timing());
    askAtNanos = loop.nanoTime();
  }

  /** Call it with each status from the start, so that the wait runs while the replica recovers. */
  void observe(Status status) {
    stillness.see(status);
  }

  /**
   * Call it with each review.
   *
   * @param recorded the number of the newest tenure that the board is known to have
   */
  void observe(LaneMachine machine, long recorded) {
    Schedule now = machine.schedule();
    if (inherited == null) {
      inherited = now;
      countsFrom = machine.tenure().equals(Tenure.NONE) ? 0 : machine.tenure().number() + 1;
    }
    seenAtRest |=
        now.inHand().isEmpty() && (now.paused() || !machine.tenure().isUnused(now.closed()));
    if (wonAt != null && (wonAt.closed() != now.closed() || wonAt.pause() != now.pause())) {
      wonAt = null;
    }
    long note = machine.tenure().note();
    recognise(note);
    if (heldTenure || heldBeforeReboot || recorded >= countsFrom) {
      countsFrom = 0;
      heldTenure |= hasWorked(machine);
    }
    if (heldTenure) {
      lane.replica().keepNote(note);
      reboot.keep(note);
    }
  }

  /** Takes the note of the tenure that this replica's group has committed last. */
  void recognise(long note) {
    // A copy that waits has neither worked nor held, so its restarts find no note.
    heldTenure |= note != 0 && note == lane.replica().note();
    // A reboot leaves no note, or clones with one identity would each count after a restart.
    heldBeforeReboot |= note != 0 && reboot.shows(note);
  }

  /** Whether a window has reached its margin, so that waiting longer risks the bond. */
  boolean isSealPressing(Status status) {
    return stillness.isSealPressing(status);
  }

  /** What shows that this node has worked the lane, in this process or in one that it replaced. */
  Heritage heritage() {
    return new Heritage(heldTenure, heldBeforeReboot, reboot.machine(), countsFrom);
  }

  /** Whether its group has worked the lane since this process started, and so may seal. */
  boolean hasWorked(LaneMachine machine) {
    return hasWon(machine) || hasSeenWork(machine.schedule());
  }

  /**
   * Whether a leader may fill, close and reserve windows. A lane with none in hand is at rest, and
   * a copy of it may have taken over unseen, so its tenure ends there.
   */
  boolean mayLead(LaneMachine machine) {
    Schedule now = machine.schedule();
    return (wonAt != null && hasWon(machine)) || (hasSeenWork(now) && !now.inHand().isEmpty());
  }

  /** Whether this process has heard that the board has a tenure of that number, or a later one. */
  boolean hasRecorded(long number) {
    return confirmed.number() >= number;
  }

  /** The number of the newest tenure that the board has confirmed to this process. */
  long confirmed() {
    return confirmed.number();
  }

  /** Whether the board has turned down the lane's newest tenure. */
  boolean isOusted(LaneMachine machine) {
    return machine.tenure().equals(refused);
  }

  /**
   * Takes a leader's next step towards a tenure of its own. It first has the board confirm the last
   * one, so that a group that has lost cannot win by counting on.
   *
   * <p>A lane that is at work never learns that the board has given the next tenure away. So a
   * replica that may be a copy of one waits, until that lane has left it behind or must have
   * stopped.
   *
   * @param vouchedFor whether the peers show that this group is no copy
   */
  void pursue(LaneMachine machine, Status status, boolean vouchedFor, Runnable onProgress) {
    step(machine, status, vouchedFor, drawn -> own = drawn, _ -> true, onProgress);
  }

  /**
   * The same, for a tenure that only leaves the lane's backups behind. It gives no right to lead,
   * since a copy may take over unseen while the lane rests on.
   */
  void mark(
      LaneMachine machine,
      Status status,
      boolean vouchedFor,
      Predicate<Tenure> mayBid,
      Runnable onProgress) {
    step(machine, status, vouchedFor, _ -> {}, mayBid, onProgress);
  }

  private void step(
      LaneMachine machine,
      Status status,
      boolean vouchedFor,
      Consumer<Tenure> onDraw,
      Predicate<Tenure> mayBid,
      Runnable onProgress) {
    if (busy || loop.nanoTime() - askAtNanos < 0) {
      return;
    }
    if (!(seenAtRest || vouchedFor || hasWorked(machine) || stillness.isIdle(status))) {
      return;
    }
    Tenure last = machine.tenure();
    if (last.equals(Tenure.NONE) || last.equals(confirmed)) {
      Tenure next = last.next(machine.schedule().closed(), random);
      onDraw.accept(next);
      await(
          lane.replica().submit(new Command.BeginTenure(next).toBytes()),
          Outcome.Applied.class::isInstance,
          onProgress);
      return;
    }
    if (!mayBid.test(last)) {
      return;
    }
    int number = lane.number();
    operator
        .sign(
            machine.schedule().bid(number, last),
            status.keys().keyFor(number, status.lane(number).sealedWindows()))
        .ifPresent(bid -> await(board.apply(bid), reply -> heard(last, reply), onProgress));
  }

  private boolean heard(Tenure asked, Progress reply) {
    if (reply instanceof Progress.Refused) {
      refused = asked;
    } else if (reply instanceof Progress.Confirmed) {
      refused = null;
      confirmed = asked;
      wonAt =
          lane.machine()
              .map(LaneMachine::schedule)
              .filter(now -> asked.equals(own) && own.isUnused(now.closed()))
              .orElse(null);
    }
    return reply instanceof Progress.Confirmed;
  }

  private <T> void await(CompletableFuture<T> step, Predicate<T> succeeded, Runnable onProgress) {
    busy = true;
    step.whenCompleteAsync(
        (result, _) -> {
          busy = false;
          if (Optional.ofNullable(result).filter(succeeded).isPresent()) {
            onProgress.run();
          } else {
            askAtNanos = loop.nanoTime() + REPEAT_NANOS;
          }
        },
        loop);
  }

  private boolean hasWon(LaneMachine machine) {
    return !own.equals(Tenure.NONE) && own.equals(confirmed) && own.equals(machine.tenure());
  }

  /** Whether the windows have moved on since this replica caught up. */
  boolean hasSeenWork(Schedule now) {
    return inherited != null
        && (now.closed() != inherited.closed()
            || now.known() != inherited.known()
            || !now.grant().equals(inherited.grant()));
  }
}
