package org.tallyway.log.windows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.tallyway.log.recovery.Recovery;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.runtime.Loop;

/**
 * Sees to it that the board would find out a lane that is restored from before an answer. A lane at
 * work leaves its backups behind with each seal. One at rest takes a tenure for that, but only when
 * an answer waits, so that a stray copy of it takes none. Used on the replica's loop.
 */
final class RestoreGuard {
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** A tenure takes a block or two, and an election in the lane may come between. */
  private static final long TENURE_PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A watch looks five times in this. */
  private static final long COPY_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final TenureCheck tenures;
  private final Recovery recovery;

  private long awaited;
  private Tenure offered = Tenure.NONE;
  private long offeredAtNanos;
  private CompletableFuture<Boolean> copied = completedFuture(true);

  RestoreGuard(Loop loop, TenureCheck tenures, Recovery recovery) {
    this.loop = loop;
    this.tenures = tenures;
    this.recovery = recovery;
  }

  /** Whether the board is known to have no tenure that the lane lacks. */
  boolean holdsNewestTenure(LaneMachine machine) {
    return hasHeardBoard(machine) && !recovery.isBehind(machine);
  }

  /** The number of the tenure that a leader at rest must have the board confirm. */
  long tenureDue(LaneMachine machine) {
    if (recovery.isBehind(machine)) {
      return 0;
    }
    long owed = Math.max(machine.tenureOwed(), Math.min(awaited, machine.tenureAfterChanges()));
    // A bid can go through a peer, and is answered at any level of the board.
    return hasHeardBoard(machine) ? owed : Math.max(owed, machine.tenure().number());
  }

  /**
   * No backup can catch up with a tenure that the board has and every watch lacks. So the bid waits
   * for a copy, though only for a moment if a restore must not undo a bar, a freeze or a
   * revocation.
   */
  boolean mayBid(LaneMachine machine, Tenure tenure) {
    boolean isNew = !tenure.equals(offered);
    if (isNew) {
      offered = tenure;
      offeredAtNanos = loop.nanoTime();
    }
    if (isNew || !copied.getNow(true)) {
      copied = recovery.whenBarsAreCopied();
    }
    boolean pressing =
        tenure.number() <= Math.max(machine.tenureOwed(), machine.tenureAfterTerms());
    return copied.getNow(false)
        || recovery.needsNoCopy(tenure)
        || (pressing && loop.nanoTime() - offeredAtNanos >= COPY_PATIENCE_NANOS);
  }

  /** See {@link Lane#whenLasting}. */
  CompletableFuture<Boolean> whenLasting(LaneMachine machine) {
    long number = machine.tenureAfterChanges();
    awaited = number;
    return whenRecorded(() -> Math.min(number, machine.tenureAfterChanges()));
  }

  /** Completes with whether the board has a tenure of that number in good time. */
  CompletableFuture<Boolean> whenRecorded(LongSupplier number) {
    var recorded = new CompletableFuture<Boolean>();
    await(number, loop.nanoTime() + TENURE_PATIENCE_NANOS, recorded);
    return recorded;
  }

  private void await(LongSupplier number, long deadlineNanos, CompletableFuture<Boolean> recorded) {
    boolean isRecorded = tenures.hasRecorded(number.getAsLong());
    if (isRecorded || loop.nanoTime() - deadlineNanos >= 0) {
      recorded.complete(isRecorded);
    } else {
      loop.schedule(PAUSE, () -> await(number, deadlineNanos, recorded));
    }
  }

  private boolean hasHeardBoard(LaneMachine machine) {
    return recovery.hasHeardTenure()
        || tenures.hasRecorded(Math.min(machine.tenure().number(), 1))
        || tenures.hasWorked(machine);
  }
}
