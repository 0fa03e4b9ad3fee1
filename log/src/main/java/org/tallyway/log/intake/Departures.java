package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.dispatch.Waiter;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.PayoutTrace;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * Hands the rounds that one command has placed to the open payouts together, so that their batch
 * leaves as one frame. It also times cash-outs, for the sake of {@link FileRoom}.
 */
final class Departures {
  /** Fewer rows are signed on the dispatcher's loop, which saves a wake-up. */
  private static final int HEAVY = 96;

  private static final class Gathering {
    final List<Supplier<Waiting>> rounds = new ArrayList<>();
    int rows;
  }

  private final int lane;
  private final Loop replicaLoop;
  private final Loop dispatchLoop;
  private final OpenPayouts open;
  private final FileRoom fileRoom;
  private final RoundTimes times;
  private final SlowSteps slow;
  private final Map<Priority, Gathering> gathering = new EnumMap<>(Priority.class);

  Departures(
      int lane,
      Loop replicaLoop,
      Loop dispatchLoop,
      OpenPayouts open,
      FileRoom fileRoom,
      RoundTimes times,
      SlowSteps slow) {
    this.lane = lane;
    this.replicaLoop = replicaLoop;
    this.dispatchLoop = dispatchLoop;
    this.open = open;
    this.fileRoom = fileRoom;
    this.times = times;
    this.slow = slow;
  }

  /** Call it on the replica's loop. {@code signing} runs on another, and gives the rows to send. */
  void add(Call call, Executor thread, int rows, Supplier<Waiting> signing) {
    Priority priority = call.priority();
    if (!gathering.containsKey(priority)) {
      // The workers may have a file's rounds queued.
      Executor heavy = priority == Priority.INSTANT ? call.loop() : thread;
      replicaLoop.execute(
          () -> {
            Gathering all = Objects.requireNonNull(gathering.remove(priority));
            (all.rows < HEAVY ? dispatchLoop : heavy).execute(() -> send(all, priority));
          });
    }
    Gathering all = gathering.computeIfAbsent(priority, _ -> new Gathering());
    all.rounds.add(signing);
    all.rows += rows;
  }

  private void send(Gathering all, Priority priority) {
    var together = new Together(all.rows, priority);
    List<Payable> payables = new ArrayList<>(all.rows);
    long oldest = dispatchLoop.nanoTime();
    for (Supplier<Waiting> signing : all.rounds) {
      Waiting round = signing.get();
      payables.addAll(round.payables());
      together.add(round);
      if (PayoutTrace.isOn()) {
        trace(round);
      }
      oldest = round.began() - oldest < 0 ? round.began() : oldest;
      round.start(dispatchLoop);
    }
    if (!payables.isEmpty()) {
      slow.ended(SlowSteps.Stage.LOGGING, payables.size(), dispatchLoop, oldest);
      times.reached(RoundTimes.Point.LOGGED, priority, dispatchLoop.nanoTime() - oldest);
      for (int i = 0; i < payables.size(); i++) {
        together.holds.set(i, !payables.get(i).decision().kind().paysWorker());
      }
      open.add(payables, priority, oldest, together);
    }
  }

  private void trace(Waiting round) {
    long ago = dispatchLoop.nanoTime() - round.began();
    for (Payable payable : round.payables()) {
      PayoutTrace.passed(PayoutTrace.Point.AT_DOOR, lane, payable.slot(), ago);
      PayoutTrace.passed(PayoutTrace.Point.LOGGED, lane, payable.slot());
    }
  }

  /** Gives each round the news of its own rows. */
  private final class Together implements Waiter {
    private final Waiting[] owners;
    private final int[] indexes;
    private final Set<Waiting> told = new LinkedHashSet<>();

    /** They wait for their audit, and so say nothing of the wait for a claim. */
    final BitSet holds = new BitSet();

    private final Priority priority;
    private final long sentAt = dispatchLoop.nanoTime();

    /** Rows also leave the door while the payment side is down, which is no sign of room. */
    private boolean claimed;

    private boolean timed;
    private int size;
    private int taken;

    Together(int most, Priority priority) {
      owners = new Waiting[most];
      indexes = new int[most];
      this.priority = priority;
    }

    void add(Waiting round) {
      for (int index = 0; index < round.size(); index++) {
        owners[size] = round;
        indexes[size++] = index;
      }
    }

    private Waiting ownerOf(int index) {
      told.add(owners[index]);
      return owners[index];
    }

    @Override
    public void taken(int index) {
      taken++;
      ownerOf(index).taken(indexes[index]);
    }

    @Override
    public void reachedBank(int index) {
      claimed |= !holds.get(index);
    }

    @Override
    public void delayed(int index, PaymentOutcome soFar) {
      ownerOf(index).delayed(indexes[index], soFar);
    }

    @Override
    public void ended(int index, Delivered delivered) {
      claimed |= delivered.isTaken() && !holds.get(index);
      ownerOf(index).ended(indexes[index], delivered);
    }

    @Override
    public void caughtUp() {
      if (!timed && taken == size && claimed) {
        timed = true;
        long now = dispatchLoop.nanoTime();
        times.reached(RoundTimes.Point.CLAIMED, priority, now - owners[0].began());
        if (priority == Priority.INSTANT) {
          // The last to join waited least for the pace, which a file does not change.
          fileRoom.noteWait(now - owners[size - 1].began(), now - sentAt);
        }
      }
      told.forEach(Waiting::caughtUp);
      told.clear();
    }
  }
}
