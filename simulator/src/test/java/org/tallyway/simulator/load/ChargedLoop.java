package org.tallyway.simulator.load;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.SocketLoop;
import org.tallyway.runtime.config.Address;

/** A loop that runs its next task only once it has had the processor time for its last. */
final class ChargedLoop extends SocketLoop {
  /** Where a loop's tasks get their time. */
  interface Cores {
    /** Runs a task at once, and {@code paid} when its work would have been done. */
    void run(Runnable task, Runnable paid);

    default long busyNanos() {
      return 0;
    }

    default double withheldShare() {
      return 0;
    }

    default MachineTime machineTime() {
      return new MachineTime(0, 0);
    }
  }

  private final Cores cores;
  private final Sockets.OfProcess sockets;
  private final Loop thread;
  private final Queue<Task> waiting = new ArrayDeque<>();
  private boolean busy;

  /** A process has one core, so this counts a task's wait for it as work on a core of its own. */
  private long ownBusyNanos;

  ChargedLoop(Cores cores, Sockets.OfProcess sockets, Loop thread) {
    this.cores = cores;
    this.sockets = sockets;
    this.thread = thread;
  }

  /** One whose tasks take no time. */
  static ChargedLoop free(Sockets.OfProcess sockets, Loop thread) {
    return new ChargedLoop(
        (task, paid) -> {
          task.run();
          paid.run();
        },
        sockets,
        thread);
  }

  private static final class Task implements Timer {
    final Runnable code;
    boolean cancelled;

    Task(Runnable code) {
      this.code = code;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(new Task(task));
    if (!busy) {
      busy = true;
      thread.execute(this::runNext);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable code) {
    var task = new Task(code);
    thread.schedule(
        delay,
        () -> {
          waiting.add(task);
          if (!busy) {
            busy = true;
            runNext();
          }
        });
    return task;
  }

  private void runNext() {
    for (Task task = waiting.poll(); task != null; task = waiting.poll()) {
      if (!task.cancelled) {
        long began = nanoTime();
        cores.run(
            task.code,
            () -> {
              ownBusyNanos += (long) ((nanoTime() - began) * (1 - cores.withheldShare()));
              thread.execute(this::runNext);
            });
        return;
      }
    }
    busy = false;
  }

  @Override
  public boolean inLoop() {
    return thread.inLoop();
  }

  @Override
  public long nanoTime() {
    return thread.nanoTime();
  }

  @Override
  public long utcMillis() {
    return thread.utcMillis();
  }

  @Override
  public long busyNanos() {
    return cores.busyNanos();
  }

  @Override
  public MachineTime machineTime() {
    return cores.machineTime();
  }

  @Override
  public long ownBusyNanos() {
    return ownBusyNanos;
  }

  @Override
  public ChannelFuture listen(String host, int port, Consumer<Channel> accepted) {
    return sockets.listen(socket -> execute(() -> accepted.accept(socket)));
  }

  @Override
  public ChannelFuture dial(Address address, ChannelHandler setUp) {
    return sockets.dial(netty(), address.port(), setUp);
  }
}
