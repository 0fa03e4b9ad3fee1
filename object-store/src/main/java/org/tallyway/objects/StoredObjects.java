package org.tallyway.objects;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;
import org.tallyway.runtime.store.ObjectStore;

/**
 * A node's immutable objects, wherever their copies are: in its own folder, in object stores or at
 * its peers. It keeps no list of them. Each owner does, in a {@link Catalog}. Any thread may call.
 */
public final class StoredObjects {
  private static final int PIECE_BYTES = 1 << 20;

  private final LocalFolder local;
  private final Loop loop;
  private final Executor workers;
  private final Map<String, Catalog> catalogs = new TreeMap<>();
  private volatile List<Remote> stores = List.of();
  private volatile List<Remote> peers = List.of();

  /**
   * @param workers check what was fetched. They must not be threads that wait for a read.
   */
  public StoredObjects(LocalFolder local, Loop loop, Executor workers) {
    this.local = local;
    this.loop = loop;
    this.workers = workers;
  }

  /** For a program that has only the folder. Every read is complete when it returns. */
  public static StoredObjects localOnly(LocalFolder local) {
    return new StoredObjects(local, new NoLoop(), Runnable::run);
  }

  public LocalFolder local() {
    return local;
  }

  /**
   * Waits until the local copy is durable, and never for a store. {@link LocalFolder#create} does
   * the same for an object that is too large to hold.
   */
  public ObjectId add(String name, byte[] bytes) {
    try (ObjectWriter writer = local.create()) {
      return writer.write(bytes).finish(name);
    }
  }

  /**
   * Reads a range from the first copy that passes the check. The local copy is read on the calling
   * thread, which therefore must not be a loop; if it passes, the future is complete on return.
   * Otherwise it completes on a worker, within seconds. It never fails.
   *
   * @param check makes a value of the bytes, or throws if they are wrong. It may run once for each
   *     copy, on several threads at once.
   */
  public <T> CompletableFuture<ObjectRead<T>> read(
      ObjectId id, long offset, int length, Function<byte[], T> check) {
    var range = new Range<>(id, offset, length, check);
    ObjectRead<T> own = range.checked(local.read(id, offset, length));
    return own instanceof ObjectRead.Found
        ? CompletableFuture.completedFuture(own)
        : readElsewhere(range, own);
  }

  private <T> CompletableFuture<ObjectRead<T>> readElsewhere(Range<T> range, ObjectRead<T> own) {
    if (stores.isEmpty() && peers.isEmpty()) {
      return CompletableFuture.completedFuture(own);
    }
    return CompletableFuture.completedFuture(own)
        .thenComposeAsync(
            _ -> new HedgedRead<>(range, own, bestFirst(), loop, workers, _ -> {}).start(), loop);
  }

  /** Fetches a whole object into the local folder, unless it is there, and says whether it is. */
  public CompletableFuture<Boolean> fetch(ObjectId id) {
    if (local.has(id)) {
      return CompletableFuture.completedFuture(true);
    }
    ObjectWriter writer = local.create();
    return fetchRest(id, writer).whenComplete((_, _) -> writer.close());
  }

  private CompletableFuture<Boolean> fetchRest(ObjectId id, ObjectWriter writer) {
    int length = (int) Math.min(PIECE_BYTES, id.size() - writer.size());
    if (length == 0) {
      return CompletableFuture.completedFuture(writer.finishAs(id));
    }
    return readElsewhere(
            new Range<>(id, writer.size(), length, bytes -> bytes), new ObjectRead.Missing<>())
        .thenCompose(
            read ->
                read instanceof ObjectRead.Found<byte[]>(var bytes)
                    ? fetchRest(id, writer.write(bytes))
                    : CompletableFuture.completedFuture(false));
  }

  /**
   * Has the listed objects uploaded, checked and mended from now on. It replaces any catalog of
   * that name, such as {@code lane-0/history}.
   */
  public synchronized void keep(String name, Catalog catalog) {
    catalogs.put(name, catalog);
  }

  public void useStores(List<? extends ObjectStore> opened) {
    stores = opened.stream().map(store -> new Remote(store, loop)).toList();
  }

  /** Other nodes that hold the same objects. They are asked after the stores. */
  public void usePeers(List<? extends ObjectSource> others) {
    peers = others.stream().map(peer -> new Remote(peer, loop)).toList();
  }

  private List<Remote> bestFirst() {
    return Stream.of(stores, peers)
        .flatMap(group -> group.stream().sorted(Comparator.comparingLong(Remote::rank)))
        .toList();
  }
}
