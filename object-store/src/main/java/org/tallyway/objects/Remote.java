package org.tallyway.objects;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;

/** A store or a peer, with a deadline on each read and a memory of how it has done. */
final class Remote {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A transfer is given time for this rate. */
  private static final int SLOWEST_BYTES_A_MILLI = 500;

  /** Longer reads say more about their length than about the source. */
  private static final int SHORT_READ_BYTES = 256 << 10;

  private static final Duration LEAST_HEDGE = Duration.ofMillis(20);
  private static final Duration MOST_HEDGE = Duration.ofMillis(500);
  private static final int HEDGE_AFTER_USUAL_TIMES = 3;

  /** The newest read is one part in this many of the usual time. */
  private static final int SMOOTHING = 8;

  private final ObjectSource source;
  private final Loop loop;
  private final int piecesAhead;
  private long usualNanos;
  private volatile @Nullable String failure;

  Remote(ObjectSource source, Loop loop, int piecesAhead) {
    this.piecesAhead = piecesAhead;
    this.source = source;
    this.loop = loop;
  }

  /** How many pieces of a whole object to ask for at once. */
  int piecesAhead() {
    return piecesAhead;
  }

  String name() {
    return source.name();
  }

  /** A watch is another party's, so the operator can neither bring it back nor remove it. */
  boolean isWatch() {
    return source instanceof HttpPeer peer && peer.isWatch();
  }

  /** Why the last read got no answer, if it got none. */
  Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  /** Lower for the source that is better asked first. On the loop. */
  long rank() {
    return failure == null ? usualNanos : Long.MAX_VALUE;
  }

  /** How long to wait for this source before asking the next as well. */
  Duration hedgeAfter(int length) {
    long nanos =
        Math.clamp(
            HEDGE_AFTER_USUAL_TIMES * usualNanos, LEAST_HEDGE.toNanos(), MOST_HEDGE.toNanos());
    return Duration.ofNanos(nanos).multipliedBy(1 + length / SHORT_READ_BYTES);
  }

  /** Whether the object is there to its last byte, at the cost of one small request. */
  CompletableFuture<ObjectRead<byte[]>> probe(ObjectId id) {
    return get(id, id.size() - 1, 1);
  }

  /** Any thread may call. It always completes, on the loop. */
  CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
    long start = loop.nanoTime();
    return inTime(
            source.get(id, offset, length),
            length,
            new ObjectRead.Unavailable<>("no answer in time"))
        .thenApply(
            read -> {
              failure = read instanceof ObjectRead.Unavailable<?>(var reason) ? reason : null;
              if (!(read instanceof ObjectRead.Found<byte[]>(var bytes))) {
                return read;
              }
              if (length <= SHORT_READ_BYTES) {
                long took = loop.nanoTime() - start;
                usualNanos += usualNanos == 0 ? took : (took - usualNanos) / SMOOTHING;
              }
              return bytes.length == length
                  ? read
                  : new ObjectRead.Damaged<>("the object has another length");
            });
  }

  /** The answer to a transfer of so many bytes, or else {@code late}; on the loop. */
  <T> CompletableFuture<T> inTime(CompletableFuture<T> answer, long bytes, T late) {
    var result = new CompletableFuture<T>();
    Loop.Timer deadline =
        loop.schedule(
            PATIENCE.plusMillis(bytes / SLOWEST_BYTES_A_MILLI), () -> result.complete(late));
    answer.thenAcceptAsync(
        value -> {
          deadline.cancel();
          result.complete(value);
        },
        loop);
    return result;
  }
}
