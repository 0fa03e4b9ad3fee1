package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.DoubleSupplier;
import org.tallyway.runtime.Loop;

/**
 * One process's cores. The threads that owe time share them equally, as under a scheduler that
 * slices time finely, so a long task slows a heartbeat's thread and does not block it.
 */
final class Processors {
  private record Debt(double paidAt, long order, Runnable paid) {}

  private final Loop clock;
  private final int cores;
  private final DoubleSupplier slowness;
  private final PriorityQueue<Debt> debts =
      new PriorityQueue<>(Comparator.comparingDouble(Debt::paidAt).thenComparingLong(Debt::order));

  /** The time that a thread would have had if it had always owed some. */
  private double servedNanos;

  private double busyNanos;
  private double withheldNanos;
  private double withheldShare;
  private boolean tellsWithheld = true;
  private long reckonedAt;
  private long made;
  private Loop.Timer next = () -> {};

  Processors(Loop clock, int cores, DoubleSupplier slowness) {
    this.slowness = slowness;
    this.clock = clock;
    this.cores = cores;
    reckonedAt = clock.nanoTime();
  }

  /** Runs {@code paid} once a thread has had this much of a core. */
  void owe(double nanos, Runnable paid) {
    reckon();
    debts.add(new Debt(servedNanos + nanos * slowness.getAsDouble(), made++, paid));
    planNext();
  }

  /** See {@link Loop#busyNanos}. */
  long busyNanos() {
    reckon();
    return (long) busyNanos;
  }

  /** From now on the machine's host keeps this share of the time that the cores want. */
  void withhold(double share) {
    reckon();
    withheldShare = share;
    planNext();
  }

  double withheldShare() {
    return tellsWithheld ? withheldShare : 0;
  }

  Loop.MachineTime machineTime() {
    reckon();
    return new Loop.MachineTime((long) busyNanos, tellsWithheld ? (long) withheldNanos : 0);
  }

  private double share() {
    return Math.min(1, (double) cores / debts.size()) * (1 - withheldShare);
  }

  private void reckon() {
    long passed = clock.nanoTime() - reckonedAt;
    reckonedAt += passed;
    if (!debts.isEmpty()) {
      servedNanos += passed * share();
      double worked = passed * share() * debts.size() / cores;
      busyNanos += worked;
      withheldNanos += worked * withheldShare / (1 - withheldShare);
    }
  }

  private void planNext() {
    next.cancel();
    if (!debts.isEmpty()) {
      double left = (debts.element().paidAt() - servedNanos) / share();
      next = clock.schedule(Duration.ofNanos((long) Math.ceil(left)), this::settle);
    }
  }

  private void settle() {
    reckon();
    Debt first = debts.remove();
    planNext();
    first.paid().run();
  }

  /** From now on it seems only to be a slower machine. */
  void hideWhatIsWithheld() {
    tellsWithheld = false;
  }
}
