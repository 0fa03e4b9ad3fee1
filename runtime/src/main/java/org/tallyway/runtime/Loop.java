package org.tallyway.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread of control with a clock. A core that runs on a loop needs no locks, and runs unchanged
 * under a simulated clock.
 *
 * <p>Tasks must not block. A task that throws halts the node.
 */
public interface Loop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Stops the task from running again. Call it on the loop; a second call does nothing. */
    void cancel();
  }

  /** Monotonic nanoseconds from an arbitrary origin. Only differences mean anything. */
  long nanoTime();

  /** Calendar time for people to read. It can jump, so no rule may depend on it. */
  long utcMillis();

  /**
   * The processor time that this whole process has used, divided by its processors. So it keeps
   * pace with {@link #nanoTime} while all of them are busy. It stands still where it is not known.
   */
  default long busyNanos() {
    return 0;
  }

  /**
   * The time that a machine's processors have worked, and that they had work while their host ran
   * something else. Both are in one unit, and stand still where they are not known.
   */
  record MachineTime(long worked, long withheld) {}

  /** Of the whole machine, since it booted. */
  default MachineTime machineTime() {
    return new MachineTime(0, 0);
  }

  /** The processor time that this loop's own thread has used, or zero. Ask it on the loop. */
  default long ownBusyNanos() {
    return 0;
  }

  /**
   * Queues a task, from any thread. Tasks run in order and never inside this call. One queued while
   * input is being read runs after all the input that has arrived, which makes it the place to send
   * off a batch.
   */
  @Override
  void execute(Runnable task);

  /** Runs a task once, no sooner than the delay. Any thread may call this. */
  Timer schedule(Duration delay, Runnable task);

  /** Whether the caller is running on this loop. */
  boolean inLoop();

  /** Runs a task at once if the caller is on this loop, and queues it otherwise. */
  default void dispatch(Runnable task) {
    if (inLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  /** Runs a task again and again, each time about one period after the last run. */
  default Timer every(Duration period, Runnable task) {
    return new RepeatingTimer(this, () -> period, task);
  }
}
