package org.tallyway.runtime;

import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.ThreadingModel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.VertxInternal;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/** The source of a process's real loops, on epoll where there is one. Its threads are daemons. */
public final class EventLoops implements AutoCloseable {
  /** A loop has no thread until it is asked for. */
  public static final int MAX_LOOPS = 24;

  private final VertxInternal vertx;
  private final Iterator<EventExecutor> unused;

  public EventLoops() {
    // Sampling for leaks takes stack traces on the hot path.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    var options =
        new VertxOptions()
            .setEventLoopPoolSize(MAX_LOOPS)
            .setPreferNativeTransport(true)
            .setUseDaemonThread(true)
            .setBlockedThreadCheckInterval(1)
            .setBlockedThreadCheckIntervalUnit(TimeUnit.MINUTES)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    vertx = (VertxInternal) Vertx.vertx(options).exceptionHandler(EventLoop::uncaught);
    unused = vertx.nettyEventLoopGroup().iterator();
  }

  /** Starts a loop on a thread of its own, with the given name. */
  public synchronized Loop newLoop(String name) {
    if (!unused.hasNext()) {
      throw new IllegalStateException("a process has at most " + MAX_LOOPS + " loops");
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
