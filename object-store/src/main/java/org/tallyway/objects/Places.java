package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;

/** Everywhere that a node's objects can be under one plan, and the moving of whole copies. */
final class Places {
  /** A store of the plan. */
  record Store(StoreUrl url, ObjectStore bucket, Remote remote) {
    /** Always completes, with why it failed if it did. */
    CompletableFuture<Optional<String>> put(ObjectId id, Path file) {
      return remote.inTime(bucket.put(id, file), id.size(), Optional.of("no answer in time"));
    }

    CompletableFuture<ObjectRead<byte[]>> probe(ObjectId id) {
      return remote.probe(id);
    }
  }

  /** At 60 ms a request, this reads 270 MB a second. */
  private static final int STORE_PIECES_AHEAD = 16;

  /** A peer is near, and gives each caller only a share of its memory. */
  private static final int PEER_PIECES_AHEAD = 2;

  /** Half as much again as a lane makes at 55,000 decisions a second. */
  private static final int GENTLE_BYTES_A_MILLI = 20_000;

  private static final int GENTLE_PIECES_AHEAD = 4;

  final StoredObjects.World world;
  final StorePlan plan;
  final List<Store> stores;

  /** See {@link StoredObjects#takeThoseWithoutWholeCopy}. */
  final Set<ObjectId> withoutWholeCopy = ConcurrentHashMap.newKeySet();

  private final List<Store> former;
  private final Map<String, Remote> peers = new HashMap<>();

  Places(StoredObjects.World world, StorePlan plan) {
    this.world = world;
    this.plan = plan;
    stores = plan.stores().stream().map(url -> open(world, url)).toList();
    former = plan.former().stream().map(url -> open(world, url)).toList();
  }

  private static Store open(StoredObjects.World world, StoreUrl url) {
    ObjectStore bucket = world.stores().apply(url);
    return new Store(url, bucket, new Remote(bucket, world.loop(), STORE_PIECES_AHEAD));
  }

  boolean hasOnlyTheFolder() {
    return stores.isEmpty() && former.isEmpty() && world.peers().isEmpty();
  }

  /** The sources of an object, in the order in which to ask them. Call it on the loop. */
  List<Remote> sourcesOf(ObjectId id) {
    return Stream.of(
            stores.stream().map(Store::remote), peersOf(id), former.stream().map(Store::remote))
        .flatMap(group -> group.sorted(Comparator.comparingLong(Remote::rank)))
        .toList();
  }

  /** Call it, and read the stream, on the loop. */
  Stream<Remote> peersOf(ObjectId id) {
    return world.peers().stream()
        .flatMap(holders -> holders.apply(id).stream())
        .map(
            peer ->
                peers.computeIfAbsent(
                    peer.name(), _ -> new Remote(peer, world.loop(), PEER_PIECES_AHEAD)));
  }

  /**
   * Asks the stores in turn, from the quickest on. It leaves one that is failing to the upkeep, or
   * each object would wait for that again.
   */
  CompletableFuture<Boolean> isInAStore(ObjectId id) {
    return supplyAsync(
            () ->
                stores.stream()
                    .map(Store::remote)
                    .filter(store -> store.failure().isEmpty())
                    .sorted(Comparator.comparingLong(Remote::rank))
                    .toList(),
            world.loop())
        .thenCompose(working -> isInAny(id, working.iterator()));
  }

  private static CompletableFuture<Boolean> isInAny(ObjectId id, Iterator<Remote> stores) {
    return stores.hasNext()
        ? stores
            .next()
            .probe(id)
            .thenCompose(
                read ->
                    read instanceof ObjectRead.Found ? completedFuture(true) : isInAny(id, stores))
        : completedFuture(false);
  }

  /** What each store of the plan answers. */
  <T> CompletableFuture<List<T>> askEachStore(Function<Store, CompletableFuture<T>> question) {
    return allOf(stores.stream().map(question).toList());
  }

  static <T> CompletableFuture<List<T>> allOf(List<CompletableFuture<T>> answers) {
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  CompletableFuture<ObjectRead<?>> verifyLocal(ObjectId id) {
    return WholeRead.of(
        id,
        (offset, length) -> completedFuture(world.local().read(id, offset, length)),
        1,
        _ -> {},
        world.workers());
  }

  /** Every replica reads each new object back at the same moment, so none does it in a burst. */
  CompletableFuture<ObjectRead<?>> verifyGently(Store store, ObjectId id) {
    long began = world.loop().nanoTime();
    WholeRead.Copy paced =
        (offset, length) -> {
          var due = new CompletableFuture<Void>();
          Duration wait =
              Duration.ofMillis(offset / GENTLE_BYTES_A_MILLI)
                  .minusNanos(world.loop().nanoTime() - began);
          if (wait.isPositive()) {
            world.loop().schedule(wait, () -> due.complete(null));
          } else {
            due.complete(null);
          }
          return due.thenCompose(_ -> store.remote().get(id, offset, length));
        };
    return WholeRead.of(id, paced, GENTLE_PIECES_AHEAD, _ -> {}, world.workers());
  }

  CompletableFuture<ObjectRead<?>> verify(Remote source, ObjectId id) {
    return readWhole(source, id, _ -> {});
  }

  /** A store that the plan has given up is asked too, but is not waited for. */
  CompletableFuture<Search> search(Range<Bytes> range) {
    return searchIn(() -> stores.stream().map(Store::remote), range)
        .thenCompose(
            stored ->
                unlessFound(stored, () -> peersOf(range.id()).filter(its -> !its.isWatch()), range)
                    .thenCompose(
                        lent ->
                            unlessFound(lent, () -> former.stream().map(Store::remote), range)
                                .thenApply(last -> searchOf(stored, lent, last))));
  }

  private static Search searchOf(ObjectRead<?> stored, ObjectRead<?> lent, ObjectRead<Bytes> last) {
    return new Search(
        last instanceof ObjectRead.Found<Bytes>(var bytes) ? Optional.of(bytes) : Optional.empty(),
        stored instanceof ObjectRead.Unavailable,
        lent instanceof ObjectRead.Unavailable);
  }

  private CompletableFuture<ObjectRead<Bytes>> unlessFound(
      ObjectRead<Bytes> earlier, Supplier<Stream<Remote>> sources, Range<Bytes> range) {
    return earlier instanceof ObjectRead.Found
        ? completedFuture(earlier)
        : searchIn(sources, range);
  }

  private CompletableFuture<ObjectRead<Bytes>> searchIn(
      Supplier<Stream<Remote>> sources, Range<Bytes> range) {
    return supplyAsync(
            () ->
                new HedgedRead<>(
                        range,
                        new ObjectRead.Missing<>(),
                        sources.get().sorted(Comparator.comparingLong(Remote::rank)).toList(),
                        world.loop(),
                        world.workers(),
                        (_, _) -> {})
                    .start(),
            world.loop())
        .thenCompose(read -> read);
  }

  /** An unfinished file that holds the first sound copy. The caller must close it. */
  CompletableFuture<Optional<ObjectWriter>> download(ObjectId id) {
    return supplyAsync(
            () ->
                sourcesOf(id).stream()
                    .sorted(Comparator.comparing(source -> source.failure().isPresent()))
                    .toList()
                    .iterator(),
            world.loop())
        .thenComposeAsync(sources -> download(id, sources), world.workers());
  }

  private CompletableFuture<Optional<ObjectWriter>> download(
      ObjectId id, Iterator<Remote> sources) {
    if (!sources.hasNext()) {
      withoutWholeCopy.add(id);
      return completedFuture(Optional.empty());
    }
    ObjectWriter file = world.local().create();
    return readWhole(sources.next(), id, file::write)
        .thenCompose(
            read -> {
              if (read instanceof ObjectRead.Found) {
                return completedFuture(Optional.of(file));
              }
              file.close();
              return download(id, sources);
            });
  }

  private CompletableFuture<ObjectRead<?>> readWhole(
      Remote source, ObjectId id, Consumer<byte[]> sink) {
    return WholeRead.of(
        id,
        (offset, length) -> source.get(id, offset, length),
        source.piecesAhead(),
        sink,
        world.workers());
  }
}
