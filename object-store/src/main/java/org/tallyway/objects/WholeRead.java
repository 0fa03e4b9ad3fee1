package org.tallyway.objects;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/** Reads one copy of an object from front to back, a few pieces ahead, and checks its hash. */
final class WholeRead {
  static final int PIECE_BYTES = 1 << 20;

  /** One place's copy. It is asked on a worker, and must always answer. */
  interface Copy {
    CompletableFuture<ObjectRead<byte[]>> get(long offset, int length);
  }

  private final ObjectId id;
  private final Copy copy;
  private final int piecesAhead;
  private final Consumer<byte[]> sink;
  private final Executor workers;
  private final RunningHash hash = new RunningHash();
  private final Queue<CompletableFuture<ObjectRead<byte[]>>> asked = new ArrayDeque<>();
  private final CompletableFuture<ObjectRead<?>> result = new CompletableFuture<>();
  private long askedBytes;

  private WholeRead(
      ObjectId id, Copy copy, int piecesAhead, Consumer<byte[]> sink, Executor workers) {
    this.id = id;
    this.copy = copy;
    this.piecesAhead = piecesAhead;
    this.sink = sink;
    this.workers = workers;
  }

  /** Completes on a worker, as found only if the sink has had exactly the object's bytes. */
  static CompletableFuture<ObjectRead<?>> of(
      ObjectId id, Copy copy, int piecesAhead, Consumer<byte[]> sink, Executor workers) {
    var read = new WholeRead(id, copy, piecesAhead, sink, workers);
    workers.execute(read::askAhead);
    return read.result;
  }

  private void askAhead() {
    // A place that lacks the object, or is down, is asked only once.
    int most = hash.size() == 0 ? 1 : piecesAhead;
    while (asked.size() < most && askedBytes < id.size()) {
      int length = (int) Math.min(PIECE_BYTES, id.size() - askedBytes);
      asked.add(copy.get(askedBytes, length));
      askedBytes += length;
    }
    asked.remove().thenAccept(piece -> workers.execute(() -> take(piece)));
  }

  private void take(ObjectRead<byte[]> piece) {
    if (!(piece instanceof ObjectRead.Found<byte[]>(var bytes))) {
      result.complete(piece);
      return;
    }
    hash.add(bytes, 0, bytes.length);
    sink.accept(bytes);
    if (hash.size() < id.size()) {
      askAhead();
    } else if (hash.finish(id.name()).equals(id)) {
      result.complete(new ObjectRead.Found<>(id));
    } else {
      result.complete(new ObjectRead.Damaged<>("it has another hash"));
    }
  }
}
