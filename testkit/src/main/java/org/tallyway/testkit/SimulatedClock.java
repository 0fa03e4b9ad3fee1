package org.tallyway.testkit;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time for any number of loops on the caller's thread. Tasks run in order of their time,
 * then of their scheduling, so the same inputs always give the same run.
 */
public final class SimulatedClock {
  private static final Duration AWAIT_LIMIT = Duration.ofHours(1);

  record Event(long dueNanos, long order, SimulatedLoop loop, Runnable task)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long scheduled;
  private @Nullable SimulatedLoop running;

  public SimulatedLoop newLoop() {
    return new SimulatedLoop(this);
  }

  /** The time since the simulation began. */
  public long nanoTime() {
    return nowNanos;
  }

  /** How many tasks were ever scheduled, which two runs of one seed must agree on. */
  public long tasks() {
    return scheduled;
  }

  /** Runs everything that is due now, and whatever that makes due now. */
  public void settle() {
    runFor(Duration.ZERO);
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds, and returns false if the time passes first. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.dueNanos() > end) {
        nowNanos = end;
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = next.dueNanos();
      running = next.loop();
      try {
        next.loop().run(next.task());
      } finally {
        running = null;
      }
    }
    return true;
  }

  /** Runs until a future is done, and returns its value. */
  public <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, AWAIT_LIMIT)) {
      throw new AssertionError("still waiting after a simulated hour");
    }
    return future.join();
  }

  void add(SimulatedLoop loop, long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduled++, loop, task));
  }

  boolean isRunning(SimulatedLoop loop) {
    return loop.equals(running);
  }
}
