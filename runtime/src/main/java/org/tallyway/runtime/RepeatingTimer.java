package org.tallyway.runtime;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a task by scheduling it anew, so that a paused process does not run a backlog. */
final class RepeatingTimer implements Loop.Timer {
  private final Loop loop;
  private final Supplier<Duration> pause;
  private final Runnable task;
  private volatile Loop.@Nullable Timer next;
  private volatile boolean cancelled;

  RepeatingTimer(Loop loop, Supplier<Duration> pause, Runnable task) {
    this.loop = loop;
    this.pause = pause;
    this.task = task;
    next = loop.schedule(pause.get(), this::fire);
  }

  private void fire() {
    if (!cancelled) {
      task.run();
    }
    if (!cancelled) {
      next = loop.schedule(pause.get(), this::fire);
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
