package org.tallyway.log.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.DamagedException;

/**
 * Two writing threads, one after the other: each step does its part on the id index, and then its
 * part on the archive. So the archive never gets ahead of the index, in memory or on disk. It also
 * keeps all threads off the files once they are closed, and stops writing once a write meets
 * damage.
 */
final class Pipeline {
  private final Executor indexWriter;
  private final Executor archiveWriter;
  private final ReentrantReadWriteLock open = new ReentrantReadWriteLock();
  private volatile Consumer<String> onDamage = _ -> {};
  private volatile Consumer<String> onFlaw = _ -> {};
  private volatile boolean broken;
  private boolean closed;
  private List<Consumer<Boolean>> awaitingBarrier = new ArrayList<>();
  private boolean barrierUnderWay;

  Pipeline(Executor indexWriter, Executor archiveWriter) {
    this.indexWriter = indexWriter;
    this.archiveWriter = archiveWriter;
  }

  void listen(Consumer<String> damageListener, Consumer<String> flawListener) {
    onDamage = damageListener;
    onFlaw = flawListener;
  }

  /** {@code after} runs last, and is told whether both parts were done. */
  void add(Runnable onIndex, Runnable onArchive, Consumer<Boolean> after) {
    indexWriter.execute(
        () -> {
          boolean indexed = write(onIndex);
          archiveWriter.execute(() -> after.accept(indexed && write(onArchive)));
        });
  }

  /**
   * Calls back, on a writer, once all earlier steps are done and {@code flush} has run on the index
   * after them. Callers that come together share one step, and one at most is queued, so no number
   * of them can delay a write. Any thread.
   */
  synchronized void barrier(Runnable flush, Consumer<Boolean> after) {
    awaitingBarrier.add(after);
    if (!barrierUnderWay) {
      startBarrier(flush);
    }
  }

  private synchronized void startBarrier(Runnable flush) {
    List<Consumer<Boolean>> waiting = awaitingBarrier;
    awaitingBarrier = new ArrayList<>();
    barrierUnderWay = !waiting.isEmpty();
    if (barrierUnderWay) {
      add(
          flush,
          () -> {},
          done -> {
            waiting.forEach(after -> after.accept(done));
            startBarrier(flush);
          });
    }
  }

  /** The same executor, except that closing waits for its running tasks and drops the others. */
  Executor whileOpen(Executor executor) {
    return task -> executor.execute(() -> run(task));
  }

  /**
   * Empty if the files are closed, or the part read is damaged, which stops no writer. Any thread.
   */
  <T> Optional<T> read(Supplier<T> reader) {
    return use(reader, flaw -> onFlaw.accept(String.valueOf(flaw.getMessage())));
  }

  private <T> Optional<T> use(Supplier<T> reader, Consumer<DamagedException> ifDamaged) {
    open.readLock().lock();
    try {
      return closed ? Optional.empty() : Optional.of(reader.get());
    } catch (DamagedException damage) {
      ifDamaged.accept(damage);
      return Optional.empty();
    } finally {
      open.readLock().unlock();
    }
  }

  /** The archive's background work either succeeds, finds damage, or halts the node. */
  CompletableFuture<Boolean> succeeded(CompletableFuture<?> work) {
    return work.handle(
        (_, thrown) -> {
          Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
          if (failure instanceof DamagedException damage) {
            damaged(damage);
          } else if (failure != null) {
            throw Halt.because("the archive failed", failure);
          }
          return failure == null;
        });
  }

  /** Waits for the threads that are using the files, and lets no other begin. */
  void close() {
    open.writeLock().lock();
    try {
      closed = true;
    } finally {
      open.writeLock().unlock();
    }
  }

  private boolean write(Runnable part) {
    return !broken && run(part);
  }

  private boolean run(Runnable task) {
    Supplier<Boolean> running =
        () -> {
          task.run();
          return true;
        };
    return use(running, this::damaged).isPresent();
  }

  private void damaged(DamagedException damage) {
    broken = true;
    onDamage.accept(String.valueOf(damage.getMessage()));
  }
}
