package org.tallyway.simulator.files;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/**
 * A thread that may block in simulated time. It is a real thread, but runs only while the
 * simulation's own waits for it, so a seed still decides everything. If its loop crashes, it stays
 * wherever it was.
 */
final class Worker implements Executor {
  private static final ThreadLocal<Worker> CURRENT = new ThreadLocal<>();

  /** Unwinds the thread when its run is over. */
  private static final class Over extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Loop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Semaphore workersTurn = new Semaphore(0);
  private final Semaphore simulationsTurn = new Semaphore(0);
  private @Nullable Throwable failure;
  private boolean idle = true;
  private boolean over;

  Worker(Loop loop) {
    this.loop = loop;
    Thread.ofPlatform().daemon().start(this::work);
  }

  /** Lets simulated time pass, if a worker calls it. */
  static void sleep(Duration time) {
    Worker worker = CURRENT.get();
    if (worker != null) {
      worker.loop.schedule(time, worker::giveTurn);
      worker.awaitTurn();
    }
  }

  /** Blocks this worker until the future is done, or the time has passed. */
  void await(CompletableFuture<Boolean> done, Duration patience) {
    loop.schedule(patience, () -> done.complete(false));
    var _ = done.thenRunAsync(this::giveTurn, loop);
    awaitTurn();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (idle) {
      idle = false;
      loop.execute(this::giveTurn);
    }
  }

  void end() {
    if (!over) {
      over = true;
      workersTurn.release();
      simulationsTurn.acquireUninterruptibly();
    }
  }

  private void giveTurn() {
    workersTurn.release();
    simulationsTurn.acquireUninterruptibly();
    if (failure != null) {
      throw new AssertionError("a bank's worker failed: " + failure, failure);
    }
  }

  private void awaitTurn() {
    if (!over) {
      simulationsTurn.release();
      workersTurn.acquireUninterruptibly();
    }
    if (over) {
      throw new Over();
    }
  }

  private void work() {
    CURRENT.set(this);
    workersTurn.acquireUninterruptibly();
    try {
      while (!over) {
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
        idle = true;
        awaitTurn();
      }
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
    } finally {
      over = true;
      simulationsTurn.release();
    }
  }
}
