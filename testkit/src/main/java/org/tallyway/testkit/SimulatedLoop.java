package org.tallyway.testkit;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** A loop on a {@link SimulatedClock}, which can be paused or crashed. A task's failure escapes. */
public final class SimulatedLoop implements Loop {
  private static final long EPOCH_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  private final SimulatedClock clock;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private long busyBefore;
  private OptionalLong saturatedSince = OptionalLong.empty();
  private OptionalLong busySince = OptionalLong.empty();
  private MachineTime machineBefore = new MachineTime(0, 0);
  private long withheldSince;
  private int withheldPercent;
  private long utcSkewMillis;
  private long originNanos;
  private boolean paused;
  private boolean crashed;

  SimulatedLoop(SimulatedClock clock) {
    this.clock = clock;
  }

  public SimulatedClock clock() {
    return clock;
  }

  /** Drops every task, now and for ever. A restarted node gets a new loop. */
  public void crash() {
    crashed = true;
    held.clear();
  }

  /** Holds tasks back while time goes on, as SIGSTOP does. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    execute(() -> {});
  }

  /** Sets how far this loop's calendar time is from everyone else's. */
  public void skewUtc(Duration skew) {
    utcSkewMillis = skew.toMillis();
  }

  /** Sets what the monotonic clock read when the simulation began. Call it before any task. */
  public void setOrigin(long nanos) {
    originNanos = nanos;
  }

  @Override
  public long nanoTime() {
    return originNanos + clock.nanoTime();
  }

  /** From now on, its process seems to keep all of its processors busy, or none. */
  public void setBusy(boolean busy) {
    busyBefore = busyNanos();
    busySince = busy ? OptionalLong.of(nanoTime()) : OptionalLong.empty();
  }

  @Override
  public long busyNanos() {
    return busyBefore + (busySince.isPresent() ? nanoTime() - busySince.getAsLong() : 0);
  }

  /** From now on, its machine's host seems to keep this much of the time that the machine wants. */
  public void withhold(int percent) {
    machineBefore = machineTime();
    withheldSince = clock.nanoTime();
    withheldPercent = percent;
  }

  @Override
  public MachineTime machineTime() {
    long passed = clock.nanoTime() - withheldSince;
    long withheld = passed / 100 * withheldPercent;
    return new MachineTime(
        machineBefore.worked() + passed - withheld, machineBefore.withheld() + withheld);
  }

  /** From now on, this one thread seems to keep a processor busy, whatever the others do. */
  public void saturate() {
    saturatedSince = OptionalLong.of(nanoTime());
  }

  @Override
  public long ownBusyNanos() {
    return nanoTime() - saturatedSince.orElse(nanoTime());
  }

  @Override
  public long utcMillis() {
    return EPOCH_MILLIS + clock.nanoTime() / 1_000_000 + utcSkewMillis;
  }

  @Override
  public void execute(Runnable task) {
    clock.add(this, 0, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    var timer = new Cancellable(task);
    clock.add(this, delay.toNanos(), timer);
    return timer;
  }

  @Override
  public boolean inLoop() {
    return clock.isRunning(this);
  }

  void run(Runnable task) {
    if (!crashed) {
      held.add(task);
    }
    while (!paused && !held.isEmpty()) {
      held.remove().run();
    }
  }

  private static final class Cancellable implements Timer, Runnable {
    private @Nullable Runnable task;

    Cancellable(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
