package org.tallyway.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Repeats a task by scheduling it anew, so that a paused process does not run a backlog. */
final class RepeatingTimer implements Loop.Timer {
  private final Loop loop;
  private final Duration period;
  private final Runnable task;
  private volatile Loop.@Nullable Timer next;
  private volatile boolean cancelled;

  RepeatingTimer(Loop loop, Duration period, Runnable task) {
    this.loop = loop;
    this.period = period;
    this.task = task;
    next = loop.schedule(period, this::fire);
  }

  private void fire() {
    if (!cancelled) {
      task.run();
    }
    if (!cancelled) {
      next = loop.schedule(period, this::fire);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    Loop.Timer pending = next;
    if (pending != null) {
      pending.cancel();
    }
  }
}
