package org.tallyway.simulator.load;

import org.jspecify.annotations.Nullable;

/** Charges work to the task that is running, if its process is one that pays. */
final class Meter {
  /** A warm-up of seconds leaves a process as warm as a long run of the same work would. */
  private static final int HASTE_IN_WARM_UP = 1000;

  /** What a row comes to at a leader, in its copies for two followers. */
  private static final double ROW_BYTES = 550;

  private record Payer(Bill bill, Warmth warmth, Class<?> task) {}

  private @Nullable Payer payer;
  private double owedNanos;
  private int haste = HASTE_IN_WARM_UP;

  void endWarmUp() {
    haste = 1;
  }

  /** Runs a task, and gives the processor time that it took. */
  double run(Runnable task, Bill bill, Warmth warmth) {
    payer = new Payer(bill, warmth, task.getClass());
    owedNanos = 0;
    try {
      charge(Work.TASK);
      task.run();
      return owedNanos;
    } finally {
      payer = null;
    }
  }

  /** For work that only its task's class tells apart. */
  void charge(Work work) {
    if (payer != null) {
      charge(work, payer.task(), 1);
    }
  }

  /**
   * A message or a call, and its bytes, which are as cold as it is. A task may share its reads out
   * to real threads, which it then waits for.
   */
  synchronized void charge(Work work, Object place, int count, Work eachByte, int bytes) {
    if (payer != null) {
      double coldness =
          payer.warmth().use(work, place, (count + bytes / ROW_BYTES) * Work.SCALE * haste);
      payer.bill().add(work, count);
      payer.bill().add(eachByte, bytes);
      owedNanos += coldness * (count * work.nanos + bytes * eachByte.nanos);
    }
  }

  void charge(Work work, Object place, int count) {
    charge(work, place, count, Work.BYTE, 0);
  }
}
