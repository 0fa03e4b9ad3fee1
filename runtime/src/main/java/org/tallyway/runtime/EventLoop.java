package org.tallyway.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.Timer;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tallyway.runtime.config.Address;

/**
 * A real loop: a thread that also does the I/O of the connections bound to it. Only the simulator
 * extends it, to run the real HTTP client and server in simulated time.
 */
public class EventLoop implements Loop {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int LEAST_READ_BYTES = 8 << 10;
  private static final int MOST_READ_BYTES = 64 << 10;
  private static final int READS_IN_TURN = 16;
  private static final Path OWN_TIMES = Path.of("/proc/thread-self/schedstat");

  /** A replica's tick, of which nearly every period is a multiple. */
  private static final long GRID_NANOS = Duration.ofMillis(25).toNanos();

  /** Nodes on one machine must not tick together, or they would all bid for the lead at once. */
  private static final long GRID_OFFSET_NANOS = new SplittableRandom().nextLong(GRID_NANOS);

  private final io.netty.channel.EventLoop thread;
  private final EventLoops source;

  EventLoop(io.netty.channel.EventLoop thread, EventLoops source) {
    this.thread = thread;
    this.source = source;
  }

  /** The real loop behind a loop that sockets are to be bound to. */
  public static EventLoop of(Loop loop) {
    if (loop instanceof EventLoop real) {
      return real;
    }
    throw new IllegalArgumentException("sockets need a loop made by EventLoops");
  }

  /**
   * Opens a port on this loop. For the transports of this module only.
   *
   * @param accepted must have some loop {@link #adopt} the connection
   */
  public ChannelFuture listen(String host, int port, Consumer<Channel> accepted) {
    var dealer =
        new SimpleChannelInboundHandler<Channel>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Channel connection) {
            accepted.accept(connection);
          }
        };
    return new ServerBootstrap()
        .group(thread)
        .channelFactory((ChannelFactory<ServerChannel>) source::newPort)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptsInTurn())
        .handler(dealer)
        .childHandler(new ChannelInboundHandlerAdapter())
        .bind(host, port);
  }

  /** Binds a connection that has no loop to this one, and sets it up here before it is read. */
  public void adopt(Channel connection, Runnable setUp) {
    connection.config().setRecvByteBufAllocator(readBuffers());
    ChannelPromise bound = new DefaultChannelPromise(connection, ImmediateEventExecutor.INSTANCE);
    bound.addListener(
        _ -> {
          if (bound.isSuccess() && connection.isOpen()) {
            run(setUp);
          }
        });
    thread.register(bound);
  }

  /** Opens a TCP connection that lives on this loop. For the transports of this module only. */
  public ChannelFuture dial(Address address, ChannelHandler setUp) {
    return new Bootstrap()
        .group(thread)
        .channelFactory((ChannelFactory<Channel>) source::newSocket)
        .resolver(HostNames.RESOLVERS)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.RECVBUF_ALLOCATOR, readBuffers())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(setUp)
        .connect(InetSocketAddress.createUnresolved(address.host(), address.port()));
  }

  /**
   * The usual buffers shrink to a heartbeat's size, and the next round then takes several reads.
   */
  private static RecvByteBufAllocator readBuffers() {
    return new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES)
        .maxMessagesPerRead(READS_IN_TURN);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long busyNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
        / Runtime.getRuntime().availableProcessors();
  }

  @Override
  public MachineTime machineTime() {
    return KernelTimes.read();
  }

  @Override
  public long ownBusyNanos() {
    try {
      return Long.parseLong(Files.readString(OWN_TIMES).split(" ", 2)[0]);
    } catch (IOException | NumberFormatException notLinux) {
      return 0;
    }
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

  /** Each run moves to the nearest point of a grid, so that the loop's timers share wake-ups. */
  @Override
  public Timer every(Duration period, Runnable task) {
    long nanos = period.toNanos();
    return new RepeatingTimer(
        this, () -> Duration.ofNanos(pauseOnGrid(nanoTime() + GRID_OFFSET_NANOS, nanos)), task);
  }

  static long pauseOnGrid(long now, long period) {
    return period % GRID_NANOS == 0
        ? period + GRID_NANOS / 2 - Math.floorMod(now + GRID_NANOS / 2, GRID_NANOS)
        : period;
  }

  /**
   * Runs a task at each multiple of the period. So all that have one period share a wake-up,
   * however many connections an idle node has. The first run may come at once.
   */
  public Timer everyTogether(Duration period, Runnable task) {
    long nanos = period.toNanos();
    return new RepeatingTimer(
        this, () -> Duration.ofNanos(nanos - Math.floorMod(nanoTime(), nanos)), task);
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
