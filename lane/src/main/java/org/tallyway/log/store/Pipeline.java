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
import org.tallyway.archive.pack.BeingFetched;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.DamagedException;

/**
 * Two writing threads, one after the other: each step does its part on the id index, and then its
 * part on the archive. So the archive never gets ahead of the index on disk. It also keeps all
 * threads off the files once they are closed.
 *
 * <p>Seals need no index. So once a writer meets damage in one, the store is <i>impaired</i>:
 * entries and seals go on, nothing else does, and nothing is made durable. The damage is reported
 * only when the lane can spare this replica.
 */
final class Pipeline {
  private static final System.Logger LOG = System.getLogger(Pipeline.class.getName());

  private final Executor indexWriter;
  private final Executor archiveWriter;
  private final ReentrantReadWriteLock open = new ReentrantReadWriteLock();
  private volatile Optional<String> lastDamage = Optional.empty();
  private volatile Consumer<String> onDamage = _ -> {};
  private volatile Consumer<String> onFlaw = _ -> {};
  private final CompletableFuture<Void> spared = new CompletableFuture<>();
  private volatile boolean impaired;
  private volatile boolean broken;
  private volatile boolean closing;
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
    // A store may be open, and at work in the background, before its replica is.
    lastDamage.ifPresent(damageListener);
  }

  /** {@code after} runs last, and is told whether both parts were done. */
  void add(Runnable onIndex, Runnable onArchive, Consumer<Boolean> after) {
    add(onIndex, () -> {}, onArchive, after);
  }

  /** The same, with a part before the archive's that is done even in an impaired store. */
  void add(Runnable onIndex, Runnable forSeals, Runnable onArchive, Consumer<Boolean> after) {
    indexWriter.execute(
        () -> {
          boolean indexed = write(onIndex);
          archiveWriter.execute(
              () ->
                  after.accept(
                      !broken && run(forSeals, this::damaged) && indexed && write(onArchive)));
        });
  }

  boolean isImpaired() {
    return impaired;
  }

  /** Has the store give up as soon as it is impaired. */
  void spare() {
    spared.complete(null);
  }

  /** Completes once a failure may be told to the replica, which then leaves its lane's service. */
  CompletableFuture<Void> whenSpared() {
    return spared;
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
    return task -> executor.execute(() -> run(task, this::damaged));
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
    } catch (BeingFetched missing) {
      ColdRead.passOn(missing);
      return Optional.empty();
    } catch (NotFetched missing) {
      ColdRead.RECEIPTS.passOnOrFetch(missing);
      return Optional.empty();
    } finally {
      open.readLock().unlock();
    }
  }

  CompletableFuture<Boolean> sealed(CompletableFuture<?> seal) {
    return succeeded(seal, this::damaged);
  }

  CompletableFuture<Boolean> saved(CompletableFuture<?> save) {
    return succeeded(save, this::impair);
  }

  /** The archive's background work either succeeds, finds damage, or halts the node. */
  private CompletableFuture<Boolean> succeeded(
      CompletableFuture<?> work, Consumer<DamagedException> ifDamaged) {
    return work.handle(
        (_, thrown) -> {
          Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
          if (failure instanceof DamagedException damage) {
            ifDamaged.accept(damage);
          } else if (failure != null) {
            throw Halt.because("the archive failed", failure);
          }
          return failure == null;
        });
  }

  /** Waits for the threads that are using the files, and lets no other begin. */
  void close() {
    closing = true;
    alone(() -> closed = true);
  }

  /** False once long work should end, so that the files can be closed. */
  boolean isWanted() {
    return !closing;
  }

  /** Runs a task while no other thread uses the files, unless they are closed. */
  void alone(Runnable task) {
    open.writeLock().lock();
    try {
      if (!closed) {
        task.run();
      }
    } finally {
      open.writeLock().unlock();
    }
  }

  private boolean write(Runnable part) {
    return !broken && !impaired && run(part, this::impair);
  }

  private boolean run(Runnable task, Consumer<DamagedException> ifDamaged) {
    Supplier<Boolean> running =
        () -> {
          task.run();
          return true;
        };
    return use(running, ifDamaged).isPresent();
  }

  void impair(DamagedException damage) {
    LOG.log(System.Logger.Level.WARNING, "An index is damaged, so this replica only seals", damage);
    impaired = true;
    spared.thenRun(() -> damaged(damage));
  }

  private void damaged(DamagedException damage) {
    broken = true;
    lastDamage = Optional.of(String.valueOf(damage.getMessage()));
    lastDamage.ifPresent(onDamage);
    spare();
  }
}
