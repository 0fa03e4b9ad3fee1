package org.tallyway.runtime;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The source of a process's real loops, on epoll where there is one. Its threads are daemons. */
public final class EventLoops implements AutoCloseable {
  private static final int CLOSE_WAIT_SECONDS = 10;

  private final boolean epoll = Epoll.isAvailable();
  private final List<EventLoopGroup> started = new CopyOnWriteArrayList<>();
  private final LongSupplier descriptors;
  private @Nullable ConnectionPlaces connectionPlaces;

  public EventLoops() {
    this(ConnectionPlaces::descriptorsOfThisProcess);
  }

  /** Loops whose ports act as if the process could open only so many files. */
  public EventLoops(long descriptors) {
    this(() -> descriptors);
  }

  private EventLoops(LongSupplier descriptors) {
    this.descriptors = descriptors;
    // Sampling for leaks takes stack traces on the hot path.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  /** Starts a loop on a thread of its own, with the given name. */
  public Loop newLoop(String name) {
    ThreadFactory threads =
        work -> {
          var thread = new FastThreadLocalThread(work, name);
          thread.setDaemon(true);
          return thread;
        };
    var group =
        new MultiThreadIoEventLoopGroup(
            1, threads, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    started.add(group);
    var loop = new EventLoop(group.next(), this);
    // A thread starts with its first task, which should not have to wait for that.
    loop.execute(() -> {});
    return loop;
  }

  Channel newSocket() {
    return epoll ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Connections are counted from the first port on, since most programs open none. */
  synchronized ServerChannel newPort() {
    if (connectionPlaces == null) {
      connectionPlaces = new ConnectionPlaces(descriptors.getAsLong());
    }
    return connectionPlaces.open(
        () -> epoll ? new EpollServerSocketChannel() : new NioServerSocketChannel());
  }

  /** Closes every connection and stops every loop. It waits for that, unless one of them calls. */
  @Override
  public void close() {
    var stops =
        started.stream()
            .map(group -> group.shutdownGracefully(0, CLOSE_WAIT_SECONDS, TimeUnit.SECONDS))
            .toList();
    if (started.stream().noneMatch(group -> group.next().inEventLoop())) {
      stops.forEach(Future::awaitUninterruptibly);
    }
  }
}
