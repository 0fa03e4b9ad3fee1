package org.tallyway.replication.consensus;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Loop;

/**
 * Runs MicroRaft inside the caller's task, on a clock on which each tick is one second, since its
 * timeouts are whole seconds. Time in which this node was stalled passes no ticks, so it does not
 * blame its own pauses on the leader.
 */
final class TickExecutor implements RaftNodeExecutor, InstantSource {
  private final Loop loop;
  private final Supplier<Runnable> electionTimer;
  private final BooleanSupplier votesAwaited;
  private final Runnable afterTimer;
  private Runnable heartbeat = () -> {};
  private long ticks = Tuning.TICKS_PER_TIMEOUT;

  /**
   * @param electionTimer makes what is to run if the election that is starting times out
   * @param votesAwaited whether that is to be put off
   */
  TickExecutor(
      Loop loop,
      Supplier<Runnable> electionTimer,
      BooleanSupplier votesAwaited,
      Runnable afterTimer) {
    this.votesAwaited = votesAwaited;
    this.electionTimer = electionTimer;
    this.loop = loop;
    this.afterTimer = afterTimer;
  }

  void tick() {
    ticks++;
    heartbeat.run();
  }

  /** Lets a whole timeout pass. */
  void expire() {
    ticks += Tuning.TICKS_PER_TIMEOUT;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochSecond(ticks);
  }

  @Override
  public long millis() {
    return TimeUnit.SECONDS.toMillis(ticks);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** MicroRaft submits only flushes, which would count entries before they are durable. */
  @Override
  public void submit(Runnable task) {}

  /** Election timers are in milliseconds. The one other timer in seconds only writes reports. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (task instanceof HeartbeatTask) {
      heartbeat = task;
    } else if (task instanceof LeaderElectionTimeoutTask) {
      runAfter(Duration.ofMillis(delay), votesAwaited, electionTimer.get());
    } else if (unit == TimeUnit.MILLISECONDS) {
      runAfter(Duration.ofMillis(delay), () -> false, task);
    }
  }

  private void runAfter(Duration delay, BooleanSupplier putOff, Runnable task) {
    loop.schedule(
        delay,
        () -> {
          if (putOff.getAsBoolean()) {
            runAfter(delay, putOff, task);
          } else {
            task.run();
            afterTimer.run();
          }
        });
  }
}
