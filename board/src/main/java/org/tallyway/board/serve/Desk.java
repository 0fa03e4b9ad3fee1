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
import java.util.function.BooleanSupplier;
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
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Requester;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.store.DamagedException;

/**
 * Takes requests in from any thread, bounds them, and runs them off the loop under a certificate.
 * At each priority, the peer port, the gateways and watches, and the public have a queue each.
 */
public final class Desk {
  private static final int ITEM_HEAP_BYTES = 200;
  private static final Duration CERTIFICATE_WAIT = Duration.ofSeconds(1);

  private static final String PEERS = "peers";

  /**
   * Where one request's steps run.
   *
   * @param forNode whether a gateway or a watch has sent it
   */
  public record Turn(Priority priority, Executor steps, boolean forNode) {}

  private record Queues(RequestQueue peers, RequestQueue nodes, RequestQueue anyone) {}

  private final Loop loop;
  private final Replica<?> replica;
  private final Tips tips;
  private final Supplier<@Nullable BoardStore> store;
  private final Map<Priority, Queues> queues = new EnumMap<>(Priority.class);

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
      String name = priority.workerName();
      queues.put(
          priority,
          new Queues(
              new RequestQueue(workers.apply(name), 1),
              new RequestQueue(workers.apply(name + "-nodes"), 1),
              new RequestQueue(workers.apply(name + "-public"), 1)));
    }
  }

  /** Runs the work of a call on the peer port. The future fails only with a {@link Problem}. */
  public <T> CompletableFuture<T> take(
      Priority priority, int requestBytes, Supplier<CompletableFuture<T>> work) {
    return take(priority, Optional.empty(), requestBytes, _ -> work.get());
  }

  /**
   * Runs the work that another board node has passed on, in the turns of that sender, and apart
   * from the log's own calls. It may be broken off like the public's.
   */
  <T> CompletableFuture<T> takeRelayed(
      Priority priority,
      String sender,
      int requestBytes,
      Function<Turn, CompletableFuture<T>> work) {
    Queues its = queues(priority);
    return take(
        priority == Priority.OPERATOR ? its.nodes() : its.peers(),
        sender,
        requestBytes,
        () -> false,
        place -> new Turn(priority, place, false),
        work);
  }

  /**
   * Runs a request's work in its requester's turns. The future fails only with a {@link Problem}.
   * When the queue is full, a heavy requester's work is broken off at whatever step it has reached,
   * as is that of one who has gone, which is safe because every request to the board may be
   * repeated.
   *
   * @param caller empty for a call on the peer port, which is never broken off
   */
  public <T> CompletableFuture<T> take(
      Priority priority,
      Optional<Exchange> caller,
      int requestBytes,
      Function<Turn, CompletableFuture<T>> work) {
    Optional<Requester> requester = caller.map(Exchange::requester);
    Queues its = queues(priority);
    RequestQueue queue =
        requester.map(who -> who.known() ? its.nodes() : its.anyone()).orElse(its.peers());
    return take(
        queue,
        requester.map(Requester::name).orElse(PEERS),
        requestBytes,
        () -> caller.filter(Exchange::isAbandoned).isPresent(),
        place -> {
          if (requester.isEmpty()) {
            place.pin();
          }
          return new Turn(priority, place, requester.filter(Requester::known).isPresent());
        },
        work);
  }

  private <T> CompletableFuture<T> take(
      RequestQueue queue,
      String name,
      int requestBytes,
      BooleanSupplier abandoned,
      Function<RequestQueue.Place, Turn> turnAt,
      Function<Turn, CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    RequestQueue.Place place;
    try {
      place =
          queue.enter(
              name,
              heapOf(requestBytes),
              loop,
              abandoned,
              () -> result.completeExceptionally(Problem.overloaded()));
    } catch (Problem full) {
      return CompletableFuture.failedFuture(full);
    }
    Turn turn = turnAt.apply(place);
    CompletableFuture.supplyAsync(() -> work.apply(turn), place)
        .thenCompose(started -> started)
        .whenComplete(
            (value, failure) -> {
              place.leave();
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

  /** Under a recent certificate of at least that height, for a call on the peer port. */
  public CompletableFuture<Visit> recent(Priority priority, long leastHeight) {
    return recent(
        new Turn(priority, queues(priority).peers().turnsOf(PEERS, loop), false), leastHeight);
  }

  /** Under a recent certificate of at least that height. */
  public CompletableFuture<Visit> recent(Turn turn, long leastHeight) {
    return under(turn, leastHeight, tips::isFresh);
  }

  private CompletableFuture<Visit> under(Turn turn, long leastHeight, Predicate<Tip> suits) {
    return tips.await(
            tip -> tip.status().height() >= leastHeight && suits.test(tip), CERTIFICATE_WAIT)
        .thenApplyAsync(tip -> visit(turn, tip), turn.steps());
  }

  /** Under a certificate for everything that any node had confirmed before this call. */
  public CompletableFuture<Visit> current(Turn turn) {
    return current(turn, tips::isFresh);
  }

  /** The same, even while the board makes no blocks, as when it waits for the log. */
  CompletableFuture<Visit> currentHoweverOld(Turn turn) {
    return current(turn, _ -> true);
  }

  private CompletableFuture<Visit> current(Turn turn, Predicate<Tip> suits) {
    return CompletableFuture.supplyAsync(replica::awaitCurrent, loop)
        .thenCompose(asked -> asked)
        .thenComposeAsync(
            current -> {
              if (!current) {
                throw Problem.unavailable(
                    "This node cannot reach a board leader. Add ?local=1 to read its own copy.");
              }
              return under(turn, store().head().height(), suits);
            },
            turn.steps());
  }

  /** Under this node's newest certificate, however old. */
  public CompletableFuture<Visit> local(Turn turn) {
    return completedFuture(visit(turn, tips.newest()));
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
                        visit(from.turn(), tip),
                        done,
                        wait.minusNanos(loop.nanoTime() - startNanos)),
            worker(from));
  }

  Executor worker(Visit visit) {
    return visit.turn().steps();
  }

  /** A request of tiny items swells most when it is read, up to what a full list of them takes. */
  private static int heapOf(int requestBytes) {
    long swollen =
        Math.min(64L * requestBytes, (long) requestBytes + ITEM_HEAP_BYTES * ListRequest.MAX_ITEMS);
    return Math.toIntExact(swollen);
  }

  private BoardStore store() {
    BoardStore open = store.get();
    if (open == null || !replica.serving()) {
      throw Problem.unavailable("This board node is still catching up.");
    }
    return open;
  }

  private Visit visit(Turn turn, Optional<Tip> tip) {
    return new Visit(
        turn,
        store(),
        tip.orElseThrow(() -> Problem.unavailable("This board node has no recent certificate.")));
  }

  private Queues queues(Priority priority) {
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
