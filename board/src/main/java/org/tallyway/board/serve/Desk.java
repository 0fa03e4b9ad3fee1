package org.tallyway.board.serve;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.certify.Tip;
import org.tallyway.board.certify.Tips;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.MissingRecordException;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.store.DamagedException;

/**
 * Takes requests in from any thread, bounds them, and runs them off the loop under a certificate.
 */
public final class Desk {
  /** The request bytes that one priority may have in hand: one largest request, and some more. */
  private static final int MAX_BYTES_IN_HAND = 24 << 20;

  /** The least that a request counts as, which bounds their number. */
  private static final int LEAST_REQUEST_BYTES = 8 << 10;

  private static final int ITEM_HEAP_BYTES = 200;
  private static final Duration CERTIFICATE_WAIT = Duration.ofSeconds(1);

  private record Queue(Executor worker, Semaphore bytes) {}

  private final Loop loop;
  private final Replica<?> replica;
  private final Tips tips;
  private final Supplier<@Nullable BoardStore> store;
  private final Map<Priority, Queue> queues = new EnumMap<>(Priority.class);

  public Desk(
      Loop loop,
      Replica<?> replica,
      Tips tips,
      Supplier<@Nullable BoardStore> store,
      Function<String, Executor> workers) {
    this.loop = loop;
    this.replica = replica;
    this.tips = tips;
    this.store = store;
    for (Priority priority : Priority.values()) {
      queues.put(
          priority,
          new Queue(workers.apply(priority.workerName()), new Semaphore(MAX_BYTES_IN_HAND)));
    }
  }

  /**
   * Runs a request's work on its priority's thread. The future fails only with a {@link Problem}.
   */
  public <T> CompletableFuture<T> take(
      Priority priority, int requestBytes, Supplier<CompletableFuture<T>> work) {
    Queue queue = queue(priority);
    int bytes = heapOf(requestBytes);
    if (!queue.bytes().tryAcquire(bytes)) {
      return CompletableFuture.failedFuture(
          new Problem(429, "overloaded", "This board node has too many requests in hand."));
    }
    var result = new CompletableFuture<T>();
    CompletableFuture.supplyAsync(work, queue.worker())
        .thenCompose(started -> started)
        .whenComplete(
            (value, failure) -> {
              queue.bytes().release(bytes);
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(
                    problemOf(
                        failure instanceof CompletionException wrapped
                            ? wrapped.getCause()
                            : failure));
              }
            });
    return result;
  }

  /** Under a recent certificate of at least that height. */
  public CompletableFuture<Visit> recent(Priority priority, long leastHeight) {
    return tips.await(
            tip -> tip.status().height() >= leastHeight && tips.isFresh(tip), CERTIFICATE_WAIT)
        .thenApplyAsync(tip -> visit(priority, tip), queue(priority).worker());
  }

  /** Under a certificate for everything that any node had confirmed before this call. */
  public CompletableFuture<Visit> current(Priority priority) {
    return CompletableFuture.supplyAsync(replica::awaitCurrent, loop)
        .thenCompose(asked -> asked)
        .thenComposeAsync(
            current -> {
              if (!current) {
                throw Problem.unavailable(
                    "This node cannot reach a board leader. Add ?local=1 to read its own copy.");
              }
              return recent(priority, store().head().height());
            },
            queue(priority).worker());
  }

  /** Under this node's newest certificate, however old. */
  public CompletableFuture<Visit> local(Priority priority) {
    return completedFuture(visit(priority, tips.newest()));
  }

  /**
   * Moves on to later certificates until the test passes, and gives the last one after the wait.
   */
  CompletableFuture<Visit> until(Visit from, Predicate<Visit> done, Duration wait) {
    if (!wait.isPositive() || done.test(from)) {
      return completedFuture(from);
    }
    long startNanos = loop.nanoTime();
    return tips.await(tip -> tip.status().height() > from.status().height(), wait)
        .thenComposeAsync(
            tip ->
                tip.isEmpty()
                    ? completedFuture(from)
                    : until(
                        visit(from.priority(), tip),
                        done,
                        wait.minusNanos(loop.nanoTime() - startNanos)),
            worker(from));
  }

  Executor worker(Visit visit) {
    return queue(visit.priority()).worker();
  }

  /** A request of tiny items swells most when it is read, up to what a full list of them takes. */
  private static int heapOf(int requestBytes) {
    long swollen =
        Math.min(64L * requestBytes, (long) requestBytes + ITEM_HEAP_BYTES * ListRequest.MAX_ITEMS);
    return Math.clamp(swollen, LEAST_REQUEST_BYTES, MAX_BYTES_IN_HAND);
  }

  private BoardStore store() {
    BoardStore open = store.get();
    if (open == null || !replica.serving()) {
      throw Problem.unavailable("This board node is still catching up.");
    }
    return open;
  }

  private Visit visit(Priority priority, Optional<Tip> tip) {
    return new Visit(
        priority,
        store(),
        tip.orElseThrow(() -> Problem.unavailable("This board node has no recent certificate.")));
  }

  private Queue queue(Priority priority) {
    return requireNonNull(queues.get(priority));
  }

  private Problem problemOf(@Nullable Throwable failure) {
    return switch (failure) {
      case Problem problem -> problem;
      case JsonException malformed -> Problem.badRequest(malformed.detail());
      case InvalidException invalid -> Problem.badRequest(invalid.getMessage());
      case MissingRecordException _ ->
          Problem.unavailable("The record was pruned during the read.");
      case DamagedException damage -> {
        replica.reportDamage(String.valueOf(damage.getMessage()));
        yield Problem.unavailable("This board node is repairing its files.");
      }
      case Error fatal -> throw Halt.because("a request failed beyond recovery", fatal);
      case null, default -> {
        System.getLogger(Desk.class.getName())
            .log(System.Logger.Level.ERROR, "A request failed", failure);
        yield new Problem(500, "internal", "The node failed; its log says why.");
      }
    };
  }
}
