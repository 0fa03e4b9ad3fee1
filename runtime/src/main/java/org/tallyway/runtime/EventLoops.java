package org.tallyway.runtime;

import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.ThreadingModel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.transport.Transport;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/** The source of a process's real loops, on epoll where there is one. Its threads are daemons. */
public final class EventLoops implements AutoCloseable {
  /** A loop has no thread until it is asked for. */
  public static final int MAX_LOOPS = 24;

  /** For processes on a payment's path. With few processors, none is spare to poll on. */
  public static final Duration PAYMENT_POLLING =
      Duration.ofMillis(Runtime.getRuntime().availableProcessors() >= 8 ? 1 : 0);

  private final VertxInternal vertx;
  private final Iterator<EventExecutor> unused;

  /** Loops that sleep whenever they have nothing to do. */
  public EventLoops() {
    this(Duration.ZERO);
  }

  /** Loops that, while busy, look for more work for up to {@code polling} before they sleep. */
  public EventLoops(Duration polling) {
    this(polling, MAX_LOOPS);
  }

  /** No more than {@code loops}, since closing starts a thread for each, even if it is unused. */
  public static EventLoops upTo(int loops) {
    return new EventLoops(Duration.ZERO, loops);
  }

  private EventLoops(Duration polling, int loops) {
    // Sampling for leaks takes stack traces on the hot path.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    var options =
        new VertxOptions()
            .setEventLoopPoolSize(loops)
            .setUseDaemonThread(true)
            .setBlockedThreadCheckInterval(1)
            .setBlockedThreadCheckIntervalUnit(TimeUnit.MINUTES)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    var epoll = new PollingTransport(polling);
    vertx =
        (VertxInternal)
            Vertx.builder()
                .with(options)
                .withTransport(epoll.available() ? epoll : Transport.NIO)
                .build()
                .exceptionHandler(EventLoop::uncaught);
    unused = vertx.nettyEventLoopGroup().iterator();
  }

  /** Starts a loop on a thread of its own, with the given name. */
  public synchronized Loop newLoop(String name) {
    if (!unused.hasNext()) {
      throw new IllegalStateException("every loop is taken");
    }
    var loop =
        new EventLoop(
            vertx
                .contextBuilder()
                .withThreadingModel(ThreadingModel.EVENT_LOOP)
                .withEventLoop((io.netty.channel.EventLoop) unused.next())
                .withClassLoader(EventLoops.class.getClassLoader())
                .build());
    loop.execute(() -> Thread.currentThread().setName(name));
    return loop;
  }

  /** Closes every connection and stops every loop. It blocks, so call it from none of them. */
  @Override
  public void close() {
    vertx.close().toCompletionStage().toCompletableFuture().join();
  }
}
