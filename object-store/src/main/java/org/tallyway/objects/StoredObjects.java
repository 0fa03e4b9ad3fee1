package org.tallyway.objects;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;
import org.tallyway.runtime.store.ObjectStore;

/**
 * A node's immutable objects, wherever their copies are: in its own folder, in object stores or at
 * its peers. It keeps no list of them. Each owner does, in a {@link Catalog}. Any thread may call.
 */
public final class StoredObjects {
  /** Each node reads 2.7 TB a month from each store at this rate, which a provider may bill. */
  public static final long USUAL_STORE_CHECK_BYTES_PER_SECOND = 1 << 20;

  /** These words are in every concern about objects that only other nodes may have. */
  public static final String KEEP_OTHER_DISKS = "Replace no other node's disk meanwhile.";

  /**
   * @param workers read, write and check copies. They must not be threads that wait for a read.
   * @param stores gives the client of a store, without blocking
   * @param peers the other nodes that may hold an object, if this node has any
   * @param hasRoomFor whether the disk can spare so many bytes for a copy that nobody waits for
   */
  public record World(
      String name,
      Role role,
      LocalFolder local,
      Loop loop,
      Executor workers,
      Function<StoreUrl, ObjectStore> stores,
      Optional<Function<ObjectId, List<ObjectSource>>> peers,
      LongPredicate hasRoomFor,
      long storeCheckBytesPerSecond,
      Metrics metrics) {}

  private final World world;
  private final Map<String, Catalog> catalogs = new TreeMap<>();
  private final Map<ObjectId, CompletableFuture<Boolean>> downloads = new ConcurrentHashMap<>();
  private final Histogram coldReads;
  private final Counter coldBytes;
  private final Counter failedReads;
  private volatile Supplier<CompletableFuture<?>> planReview = () -> completedFuture(true);
  private volatile List<String> followers = List.of();
  private volatile Places places;
  private volatile CompletableFuture<Void> gathered = completedFuture(null);
  private volatile Optional<Upkeep> upkeep = Optional.empty();
  private volatile CompletableFuture<?> spareTime = completedFuture(null);

  /** It reads at once, but does no upkeep until it is given a plan to {@link #follow}. */
  public StoredObjects(World world) {
    this.world = world;
    places = new Places(world, StorePlan.NONE);
    coldReads =
        world
            .metrics()
            .histogram(
                "tallyway_object_read_seconds", "Reads that the local folder could not serve.");
    coldBytes =
        world
            .metrics()
            .counter(
                "tallyway_object_read_bytes_total", "Bytes that reads took from stores and peers.");
    world
        .metrics()
        .gauge(
            "tallyway_object_stores_failing",
            "Stores that give no answer or take no upload.",
            () -> (double) report().stream().filter(each -> each.failure().isPresent()).count());
    failedReads =
        world
            .metrics()
            .counter("tallyway_object_reads_failed_total", "Reads that found no sound copy.");
  }

  /** For a program or a test that has no peers. */
  public StoredObjects(LocalFolder local, Loop loop, Executor workers) {
    this(alone(local, loop, workers, Map.of()));
  }

  /** For a program that has only the folder. Every read is complete when it returns. */
  public static StoredObjects localOnly(LocalFolder local) {
    return new StoredObjects(local, new NoLoop(), Runnable::run);
  }

  private static World alone(
      LocalFolder local, Loop loop, Executor workers, Map<StoreUrl, ObjectStore> stores) {
    return new World(
        "alone",
        Role.LOG,
        local,
        loop,
        workers,
        url -> requireNonNull(stores.get(url)),
        Optional.empty(),
        _ -> true,
        USUAL_STORE_CHECK_BYTES_PER_SECOND,
        new Metrics());
  }

  /** For the same: reads from these stores, in place of any plan, and never writes to them. */
  public void useStores(List<? extends ObjectStore> opened) {
    Map<StoreUrl, ObjectStore> byUrl = new LinkedHashMap<>();
    opened.forEach(store -> byUrl.put(StoreUrl.parse("http://given/store-" + byUrl.size()), store));
    places =
        new Places(
            alone(world.local(), world.loop(), world.workers(), byUrl),
            StorePlan.NONE.changedTo(List.copyOf(byUrl.keySet()), false));
  }

  /** Whether the disk can take this many more bytes, and keep its reserve. */
  public boolean hasRoomFor(long bytes) {
    return world.hasRoomFor().test(bytes);
  }

  public Loop loop() {
    return world.loop();
  }

  /** They may wait for the disk, but never for a read of an object. */
  public Executor workers() {
    return world.workers();
  }

  public LocalFolder local() {
    return world.local();
  }

  /**
   * Waits until the local copy is durable, and never for a store. {@link LocalFolder#create} does
   * the same for an object that is too large to hold.
   */
  public ObjectId add(String name, byte[] bytes) {
    try (ObjectWriter writer = local().create()) {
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
    ObjectRead<T> own = range.checked(local().read(id, offset, length));
    if (own instanceof ObjectRead.Damaged) {
      upkeep.ifPresent(work -> work.suspectLocal(id));
    }
    Places now = places;
    if (own instanceof ObjectRead.Found || now.hasOnlyTheFolder()) {
      return completedFuture(own);
    }
    long start = world.loop().nanoTime();
    return readFrom(
            () -> now.sourcesOf(id),
            range,
            own,
            (source, damaged) -> upkeep.ifPresent(work -> work.suspect(source, id, damaged)))
        .thenApply(
            read -> {
              coldReads.recordNanos(world.loop().nanoTime() - start);
              if (read instanceof ObjectRead.Found) {
                coldBytes.add(length);
                return read;
              }
              failedReads.increment();
              return mayHaveOtherStoresThan(now)
                  ? new ObjectRead.Unavailable<>("the node has yet to learn where its stores are")
                  : read;
            });
  }

  private boolean mayHaveOtherStoresThan(Places asked) {
    return (world.peers().isPresent() && upkeep.isEmpty()) || !asked.equals(places);
  }

  /** For a peer, which checks the bytes itself. The id may be made up, so nothing is mended. */
  CompletableFuture<ObjectRead<byte[]>> lend(Range<byte[]> range, boolean fromStoresToo) {
    ObjectRead<byte[]> own = local().read(range.id(), range.offset(), range.length());
    if (own instanceof ObjectRead.Found || !fromStoresToo) {
      return completedFuture(own);
    }
    return readFrom(
        () -> places.stores.stream().map(Places.Store::remote).toList(), range, own, (_, _) -> {});
  }

  private <T> CompletableFuture<ObjectRead<T>> readFrom(
      Supplier<List<Remote>> sources,
      Range<T> range,
      ObjectRead<T> own,
      BiConsumer<Remote, Boolean> onBadCopy) {
    return completedFuture(own)
        .thenComposeAsync(
            _ ->
                new HedgedRead<>(
                        range, own, sources.get(), world.loop(), world.workers(), onBadCopy)
                    .start(),
            world.loop());
  }

  /**
   * Asks every store and replica for a range, and mends nothing. It completes on a worker, and
   * never fails.
   */
  public CompletableFuture<Search> search(
      ObjectId id, long offset, int length, Predicate<byte[]> isRight) {
    Places now = places;
    Function<byte[], Bytes> check =
        bytes -> {
          InvalidException.require(isRight.test(bytes), "they are other bytes");
          return Bytes.wrap(bytes);
        };
    return now.search(new Range<>(id, offset, length, check))
        .thenApply(
            search -> search.or(new Search(Optional.empty(), mayHaveOtherStoresThan(now), false)));
  }

  /**
   * The objects in a folder that no place has given whole when one was wanted, since the last call.
   * Only their owner can put such a one together from its parts.
   */
  public List<ObjectId> takeThoseWithoutWholeCopy(String folder) {
    Set<ObjectId> all = places.withoutWholeCopy;
    List<ObjectId> taken = all.stream().filter(id -> id.name().startsWith(folder)).toList();
    taken.forEach(all::remove);
    return taken;
  }

  /** Says that a catalog now lists one object in another's place. The old copies stay. */
  public void relist(ObjectId old, ObjectId now) {
    upkeep.ifPresent(work -> work.relist(old, now));
  }

  /** Fetches a whole object into the local folder, unless it is there, and says whether it is. */
  public CompletableFuture<Boolean> fetch(ObjectId id) {
    return local().has(id) ? completedFuture(true) : replace(id);
  }

  /** Puts a sound copy from elsewhere in the local one's place, and says whether it found one. */
  public CompletableFuture<Boolean> replace(ObjectId id) {
    if (places.hasOnlyTheFolder()) {
      return completedFuture(false);
    }
    var result = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> underWay = downloads.putIfAbsent(id, result);
    if (underWay != null) {
      return underWay.copy();
    }
    places
        .download(id)
        .thenAccept(copy -> world.workers().execute(() -> keepDownload(id, copy, result)));
    return result.copy();
  }

  private void keepDownload(
      ObjectId id, Optional<ObjectWriter> copy, CompletableFuture<Boolean> result) {
    copy.ifPresent(file -> file.finish(id.name()));
    downloads.remove(id);
    result.complete(copy.isPresent());
  }

  /**
   * Has the listed objects fetched, uploaded, checked and mended from now on. It replaces any
   * catalog of that name, such as {@code lane-0/history}.
   */
  public synchronized void keep(String name, Catalog catalog) {
    catalogs.put(name, catalog);
    upkeep.ifPresent(work -> work.keep(name, catalog));
  }

  /** Keeps the objects as the plan says from now on. It does not block. */
  public synchronized void follow(StorePlan plan) {
    if (upkeep.isPresent() && plan.equals(places.plan)) {
      return;
    }
    upkeep.ifPresent(Upkeep::stop);
    upkeep.ifPresent(_ -> spareTime.complete(null));
    var next = new Places(world, plan);
    places = next;
    var work = new Upkeep(next, id -> replaceUnder(next, id), () -> followers);
    catalogs.forEach(work::keep);
    upkeep = Optional.of(work);
    work.report().forEach(place -> measure(place.place()));
    work.start(spareTime);
  }

  /**
   * Puts off the first plan's uploads and checks of stores, unless somebody changes the plan or
   * asks for a {@link #check}. Reads go on. Call it before {@link #follow}.
   */
  public void leaveStoresUntil(CompletableFuture<?> then) {
    spareTime = then.copy();
  }

  /**
   * Names the replicas that have the same objects and stores, and do not lead. One of them then
   * uploads to each store, and this node does so only in its turn. Dropping relies on none of them.
   */
  public void shareUploadsWith(List<String> followers) {
    this.followers = followers;
  }

  /**
   * For an owner whose state brings both lists and a plan, the lists first. No copy is fetched
   * unasked until {@code review} has had it {@link #follow} its newest plan.
   */
  public void reviewPlanWith(Supplier<CompletableFuture<?>> review) {
    planReview = review;
  }

  private CompletableFuture<Boolean> replaceUnder(Places plan, ObjectId id) {
    return planReview
        .get()
        .thenCompose(_ -> plan.equals(places) ? replace(id) : completedFuture(false));
  }

  /**
   * For a replica whose lists have just come from a peer. It completes once the folder has each
   * listed object that no store holds and a peer can give, and is cancelled by the next call.
   */
  public synchronized CompletableFuture<Void> gather() {
    gathered.cancel(false);
    var gathering = new Gathering(world, catalogs.values(), () -> places, this::fetch);
    gathered = gathering.done();
    planReview.get().thenRun(gathering::start);
    return gathered;
  }

  /** The {@link #report} after a fresh look at each place, which takes a few seconds at most. */
  public CompletableFuture<List<PlaceReport>> check() {
    spareTime.complete(null);
    return upkeep.map(Upkeep::check).orElseGet(() -> completedFuture(List.of()));
  }

  /** The local folder and then each store; or nothing, before there is a plan. */
  public List<PlaceReport> report() {
    return upkeep.map(Upkeep::report).orElse(List.of());
  }

  /**
   * Whether a log that never had a store has objects that this replica has not tried to fetch yet.
   * One that it could not get is only a concern, since it may be lost for good.
   */
  boolean mayDependOnPeers() {
    return places.plan.equals(StorePlan.NONE) && upkeep.map(Upkeep::isFillingAReplica).orElse(true);
  }

  /** Whether, by its latest checks, it could not read some object if its peers were down. */
  public boolean needsPeers() {
    Map<Boolean, List<PlaceReport>> byLocal =
        report().stream()
            .collect(Collectors.partitioningBy(each -> each.place().equals(PlaceReport.LOCAL)));
    return !byLocal.getOrDefault(true, List.of()).stream().allMatch(PlaceReport::isWell)
        || (places.plan.dropLocalCopies()
            && byLocal.getOrDefault(false, List.of()).stream().noneMatch(PlaceReport::isWell));
  }

  /** What a person must put right. */
  public List<String> concerns() {
    List<String> concerns = new ArrayList<>(upkeep.map(Upkeep::concerns).orElse(List.of()));
    if (!gathered.isDone()) {
      concerns.add(
          "It is fetching old history that only its peers may hold, and counts towards no quorum until it has that. "
              + KEEP_OTHER_DISKS);
    }
    return concerns;
  }

  private void measure(String place) {
    world
        .metrics()
        .gauge(
            "tallyway_objects_lacking",
            "Objects that belong in a place, and are not known to be there.",
            () ->
                (double)
                    report().stream()
                        .filter(each -> each.place().equals(place))
                        .mapToLong(PlaceReport::lacking)
                        .sum(),
            "place",
            place);
  }
}
