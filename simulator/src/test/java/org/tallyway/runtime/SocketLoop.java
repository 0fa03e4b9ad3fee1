package org.tallyway.runtime;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A loop in simulated time that the real HTTP client and server accept. Netty's own tasks run on it
 * too, and no thread is started. It is in this package for its superclass's constructor.
 */
public abstract class SocketLoop extends EventLoop {
  private final NettyView netty;

  protected SocketLoop() {
    this(new NettyView());
  }

  @SuppressWarnings("NullAway") // Only real sockets need a source, and subclasses make their own.
  private SocketLoop(NettyView netty) {
    super(netty, null);
    this.netty = netty;
    netty.loop = this;
  }

  protected final io.netty.channel.EventLoop netty() {
    return netty;
  }

  /** A real loop's grid has an offset that no seed gives. */
  @Override
  public final Timer every(Duration period, Runnable task) {
    return new RepeatingTimer(this, () -> period, task);
  }

  private static final class NettyView extends DefaultEventLoop {
    @SuppressWarnings("NullAway.Init") // Set as soon as the loop is made.
    Loop loop;

    @Override
    public boolean inEventLoop(@Nullable Thread thread) {
      return true;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      loop.schedule(Duration.ofNanos(unit.toNanos(delay)), this::runDue);
      return super.schedule(task, delay, unit);
    }

    private void runDue() {
      for (Runnable due = pollScheduledTask(); due != null; due = pollScheduledTask()) {
        due.run();
      }
    }

    @Override
    public Ticker ticker() {
      // Netty's constructor asks too, before there is a loop.
      return loop == null ? super.ticker() : new LoopTicker(loop);
    }
  }

  /** Netty takes a time before its origin for an overflow, so that origin is far in the past. */
  private record LoopTicker(Loop loop) implements Ticker {
    @Override
    public long initialNanoTime() {
      return 0;
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime() + (1L << 60);
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("a loop never blocks");
    }
  }
}
