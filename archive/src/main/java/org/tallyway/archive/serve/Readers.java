package org.tallyway.archive.serve;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;

/** Threads that answer requests off the loop, and turn them away once too many wait. */
public final class Readers {
  private static final int MAX_REQUESTS = 256;

  private final Executor threads;
  private final Executor helpers;
  private final Semaphore room = new Semaphore(MAX_REQUESTS);

  /** Readers that each answer a request alone. */
  public Readers(Executor threads) {
    this(threads, Runnable::run);
  }

  Readers(Executor threads, Executor helpers) {
    this.threads = threads;
    this.helpers = helpers;
  }

  /** Takes over parts of a request while its reader waits for the disk. */
  Executor helpers() {
    return helpers;
  }

  /** For work whose amount is already bounded. */
  Executor threads() {
    return threads;
  }

  /** A handler that runs on these threads. */
  Consumer<Exchange> running(Consumer<Exchange> handler) {
    return exchange -> {
      if (!room.tryAcquire()) {
        throw new Problem(429, "overloaded", "Too many requests are waiting; try again shortly.");
      }
      threads.execute(
          () -> {
            try {
              exchange.guard(() -> handler.accept(exchange));
            } finally {
              room.release();
            }
          });
    };
  }
}
