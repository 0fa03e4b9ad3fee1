package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * One pass through lists that came from a peer. It ends when each object is in the node's folder or
 * in a store, or no peer can give it.
 */
final class Gathering {
  /** An object that is lost for good must not keep a replica out for as long as a peer is down. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** At 60 ms a question, ten years' million objects then take four minutes. */
  private static final int AT_ONCE = 256;

  /** Peers are asked only about what no store has, and then send the object whole. */
  private static final int AT_ONCE_OF_PEERS = 4;

  private final StoredObjects.World world;
  private final Supplier<Places> places;
  private final Function<ObjectId, CompletableFuture<Boolean>> download;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final AtomicInteger running = new AtomicInteger(AT_ONCE);

  /** These are guarded by this. */
  private final Queue<Catalog> catalogs;

  private final Queue<Runnable> awaitingPeers = new ArrayDeque<>();
  private int askingPeers;
  private long number;
  private OptionalLong silentSinceNanos = OptionalLong.empty();

  Gathering(
      StoredObjects.World world,
      Collection<Catalog> catalogs,
      Supplier<Places> places,
      Function<ObjectId, CompletableFuture<Boolean>> download) {
    this.world = world;
    this.catalogs = new ArrayDeque<>(catalogs);
    this.places = places;
    this.download = download;
  }

  /** Cancelling it ends the pass. */
  CompletableFuture<Void> done() {
    return done;
  }

  void start() {
    for (int i = 0; i < AT_ONCE; i++) {
      world.workers().execute(this::takeNext);
    }
  }

  private void takeNext() {
    Optional<ObjectId> id = next();
    if (id.isPresent()) {
      take(id.get());
    } else if (running.decrementAndGet() == 0) {
      done.complete(null);
    }
  }

  private synchronized Optional<ObjectId> next() {
    for (; !catalogs.isEmpty(); catalogs.remove(), number = 0) {
      while (number < catalogs.element().end()) {
        Optional<ObjectId> id = catalogs.element().ifReadable(number++);
        if (id.isPresent()) {
          return id;
        }
      }
    }
    return Optional.empty();
  }

  private void take(ObjectId id) {
    if (done.isDone()) {
      return;
    }
    var _ =
        settle(id)
            .whenComplete(
                (settled, failure) -> {
                  if (failure != null) {
                    done.completeExceptionally(failure);
                  } else if (settled) {
                    world.workers().execute(this::takeNext);
                  } else {
                    world.loop().schedule(PAUSE, () -> world.workers().execute(() -> take(id)));
                  }
                });
  }

  private CompletableFuture<Boolean> settle(ObjectId id) {
    if (world.local().has(id)) {
      return completedFuture(true);
    }
    return places
        .get()
        .isInAStore(id)
        .thenCompose(stored -> stored ? completedFuture(true) : inTurn(() -> settleWithPeers(id)));
  }

  private CompletableFuture<Boolean> settleWithPeers(ObjectId id) {
    if (done.isDone()) {
      return completedFuture(false);
    }
    return askPeers(id, peer -> peer.probe(id))
        .thenCompose(
            probes ->
                probes.stream().anyMatch(ObjectRead.Found.class::isInstance)
                    ? fetch(id)
                    : completedFuture(isBeyondPeers(probes)));
  }

  private CompletableFuture<Boolean> inTurn(Supplier<CompletableFuture<Boolean>> work) {
    var turn = new CompletableFuture<Void>();
    CompletableFuture<Boolean> result =
        turn.thenCompose(_ -> work.get()).whenComplete((_, _) -> giveTurns(1));
    synchronized (this) {
      awaitingPeers.add(() -> turn.complete(null));
    }
    giveTurns(0);
    return result;
  }

  private void giveTurns(int ended) {
    Runnable next;
    synchronized (this) {
      askingPeers -= ended;
      next = askingPeers < AT_ONCE_OF_PEERS ? awaitingPeers.poll() : null;
      askingPeers += next == null ? 0 : 1;
    }
    if (next != null) {
      world.workers().execute(next);
    }
  }

  /** After a failure, only whole reads tell a damaged copy from a broken transfer. */
  private CompletableFuture<Boolean> fetch(ObjectId id) {
    if (!world.hasRoomFor().test(id.size())) {
      return completedFuture(false);
    }
    return download
        .apply(id)
        .thenCompose(
            fetched ->
                fetched
                    ? completedFuture(true)
                    : askPeers(id, peer -> places.get().verify(peer, id))
                        .thenApply(this::isBeyondPeers));
  }

  private <T> CompletableFuture<List<T>> askPeers(
      ObjectId id, Function<Remote, CompletableFuture<T>> question) {
    return supplyAsync(() -> places.get().peersOf(id).map(question).toList(), world.loop())
        .thenCompose(Places::allOf);
  }

  /** A node that hears too few of its peers may be the one that is cut off, and waits on. */
  private synchronized boolean isBeyondPeers(List<? extends ObjectRead<?>> answers) {
    long silent = answers.stream().filter(ObjectRead.Unavailable.class::isInstance).count();
    if (answers.stream().anyMatch(ObjectRead.Found.class::isInstance)
        || 2 * silent > answers.size()) {
      return false;
    }
    if (silent == 0) {
      silentSinceNanos = OptionalLong.empty();
      return true;
    }
    long now = world.loop().nanoTime();
    silentSinceNanos = OptionalLong.of(silentSinceNanos.orElse(now));
    return now - silentSinceNanos.getAsLong() >= PATIENCE.toNanos();
  }
}
