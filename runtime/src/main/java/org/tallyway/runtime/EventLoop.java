package org.tallyway.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.vertx.core.internal.ContextInternal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.tallyway.runtime.config.Address;

/** A real loop: a thread that also does the I/O of the connections bound to it. */
public final class EventLoop implements Loop {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private final ContextInternal context;
  private final io.netty.channel.EventLoop thread;

  EventLoop(ContextInternal context) {
    this.context = context;
    this.thread = context.nettyEventLoop();
  }

  /** The real loop behind a loop that sockets are to be bound to. */
  public static EventLoop of(Loop loop) {
    if (loop instanceof EventLoop real) {
      return real;
    }
    throw new IllegalArgumentException("sockets need a loop made by EventLoops");
  }

  /** For the transports of this module only. */
  public ContextInternal context() {
    return context;
  }

  /** Opens a TCP connection that lives on this loop. For the transports of this module only. */
  public ChannelFuture dial(Address address, ChannelHandler setUp) {
    return new Bootstrap()
        .group(thread)
        .channelFactory(context.owner().transport().channelFactory(false))
        .resolver(context.owner().nameResolver().nettyAddressResolverGroup())
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(setUp)
        .connect(InetSocketAddress.createUnresolved(address.host(), address.port()));
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long utcMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> run(task));
    } catch (RejectedExecutionException stopped) {
      // A stopped loop drops its tasks, as a stopped process would.
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    try {
      Future<?> timer = thread.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException stopped) {
      return () -> {};
    }
  }

  @Override
  public boolean inLoop() {
    return thread.inEventLoop();
  }

  /** Runs a callback on the spot. Netty would only log its failure, and carry on half done. */
  public static void run(Runnable task) {
    try {
      MachineGeneration.check();
      task.run();
    } catch (Throwable failure) {
      uncaught(failure);
    }
  }

  static void uncaught(Throwable failure) {
    Thread current = Thread.currentThread();
    current.getUncaughtExceptionHandler().uncaughtException(current, failure);
  }
}
