package org.tallyway.objects;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectRead;

/**
 * One read that the local copy could not serve. It asks the sources in turn, going on to the next
 * when one fails or is slow, and takes the first answer that passes the check. On the loop.
 */
final class HedgedRead<T> {
  private final Range<T> range;
  private final Iterator<Remote> unasked;
  private final Loop loop;
  private final Executor workers;
  private final BiConsumer<Remote, Boolean> onBadCopy;
  private final CompletableFuture<ObjectRead<T>> result = new CompletableFuture<>();
  private ObjectRead<T> failure;
  private int waiting;

  /**
   * @param local how the local copy failed
   * @param onBadCopy told of a source whose copy is bad, and whether it has one at all
   */
  HedgedRead(
      Range<T> range,
      ObjectRead<T> local,
      List<Remote> sources,
      Loop loop,
      Executor workers,
      BiConsumer<Remote, Boolean> onBadCopy) {
    this.range = range;
    this.failure = local;
    this.unasked = sources.iterator();
    this.loop = loop;
    this.workers = workers;
    this.onBadCopy = onBadCopy;
  }

  /** Completes on a worker. */
  CompletableFuture<ObjectRead<T>> start() {
    askNext();
    return result;
  }

  private void askNext() {
    if (result.isDone()) {
      return;
    }
    if (unasked.hasNext()) {
      ask(unasked.next());
    } else if (waiting == 0) {
      ObjectRead<T> last = failure;
      workers.execute(() -> result.complete(last));
    }
  }

  /** Asking every source at once would only add to a load that has slowed them all. */
  private void hedge() {
    if (waiting < 2) {
      askNext();
    }
  }

  private void ask(Remote source) {
    waiting++;
    Loop.Timer hedge = loop.schedule(source.hedgeAfter(range.length()), this::hedge);
    source
        .get(range.id(), range.offset(), range.length())
        .thenAccept(
            bytes -> {
              hedge.cancel();
              workers.execute(() -> check(source, bytes));
            });
  }

  private void check(Remote source, ObjectRead<byte[]> bytes) {
    if (result.isDone()) {
      return;
    }
    ObjectRead<T> read = range.checked(bytes);
    if (read instanceof ObjectRead.Found) {
      result.complete(read);
    } else {
      loop.execute(() -> failed(source, read));
    }
  }

  private void failed(Remote source, ObjectRead<T> read) {
    waiting--;
    if (read instanceof ObjectRead.Unavailable<T>(var reason)) {
      failure = new ObjectRead.Unavailable<>(source.name() + ": " + reason);
    } else {
      onBadCopy.accept(source, read instanceof ObjectRead.Damaged);
      if (failure instanceof ObjectRead.Missing) {
        failure = read;
      }
    }
    askNext();
  }
}
