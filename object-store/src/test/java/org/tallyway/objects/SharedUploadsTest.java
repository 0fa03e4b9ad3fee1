package org.tallyway.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedStore;
import org.tallyway.testkit.SimulatedStore.Condition;

/** Five replicas that make the same objects at the same moments. The first leads. */
class SharedUploadsTest {
  private static final StoreUrl A = StoreUrl.parse("http://a/history");
  private static final StoreUrl B = StoreUrl.parse("http://b/history");
  private static final StorePlan DROP = StorePlan.NONE.changedTo(List.of(A, B), true);
  private static final List<String> NAMES = List.of("r0", "r1", "r2", "r3", "r4");

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedStore a = new SimulatedStore("a", clock.newLoop());
  private final SimulatedStore b = new SimulatedStore("b", clock.newLoop());
  private final List<ObjectId> ids = new ArrayList<>();
  private final Map<String, Integer> uploads = new TreeMap<>();
  private final List<Replica> replicas = NAMES.stream().map(Replica::new).toList();
  private boolean hasRoom = true;
  private final Random random = new Random(1);

  @Test
  void oneFollowerUploadsToEachStore() {
    a.delay(Duration.ofSeconds(2));
    b.delay(Duration.ofSeconds(2));

    addEvery(Duration.ofSeconds(18), 40);

    assertThat(uploads).isEqualTo(Map.of("r1 to a", 40, "r2 to b", 40));
    assertAllAreStoredAndTheOlderDropped(replicas);
  }

  @Test
  void theNextInLineStandsInUntilTheFirstIsBack() {
    replicas.get(1).loop.crash();
    addEvery(Duration.ofSeconds(18), 10);
    assertThat(uploads).isEqualTo(Map.of("r2 to a", 10, "r2 to b", 10));

    replicas.get(1).start();
    addEvery(Duration.ofSeconds(18), 60);
    uploads.clear();
    addEvery(Duration.ofSeconds(18), 10);

    assertThat(uploads).isEqualTo(Map.of("r1 to a", 10, "r2 to b", 10));
  }

  @Test
  void theLeaderUploadsALongBacklogAfterOneWaitIfNoFollowerDoes() {
    replicas.subList(1, 5).forEach(replica -> replica.loop.crash());
    for (int i = 0; i < 300; i++) {
      add(100);
    }

    clock.runFor(UploadTurn.LEAST_WAIT.multipliedBy(4).minusSeconds(1));
    assertThat(uploads).isEmpty();
    clock.runFor(Duration.ofSeconds(20));

    assertThat(ids).allMatch(a::holdsSound).allMatch(b::holdsSound);
  }

  @Test
  void theWaitEndsThoughNewObjectsKeepTakingThePlaceOfTheAwaitedOne() {
    replicas.subList(1, 5).forEach(replica -> replica.loop.crash());
    Duration wait = UploadTurn.LEAST_WAIT.multipliedBy(4);
    Duration period = wait.dividedBy(2L * Catalog.NEWEST_KEPT);

    for (int i = 0; i < 20 * Catalog.NEWEST_KEPT; i++) {
      add(100);
      clock.runFor(period);
      assertThat(ids.subList(0, Math.max(0, ids.size() - 3 * Catalog.NEWEST_KEPT)))
          .allMatch(a::holdsSound)
          .allMatch(b::holdsSound);
    }
  }

  @Test
  void aNewObjectIsReadBackAtAPaceThatKeepsUpWithAFullLane() {
    replicas.subList(0, 4).forEach(replica -> replica.loop.crash());
    Replica alone = replicas.getLast();
    alone.objects.shareUploadsWith(List.of());
    ObjectId large = ObjectId.of("history/0", new byte[20_000_000]);
    ids.add(alone.objects.add(large.name(), new byte[20_000_000]));
    clock.runFor(Duration.ofSeconds(5));
    long before = a.gets();
    for (int i = 0; i < Catalog.NEWEST_KEPT; i++) {
      add(100);
    }

    assertThat(clock.runUntil(() -> a.gets() > before + 12, Duration.ofSeconds(20))).isTrue();
    clock.runFor(Duration.ofMillis(300));
    assertThat(alone.objects.local().has(large)).isTrue();
    clock.runFor(Duration.ofSeconds(1));
    assertThat(alone.objects.local().has(large)).isFalse();
  }

  @Test
  void aLeaderReadsLargeObjectsBackOnlyOnceAPeakHasPassedOrItsDiskIsFilling() {
    Replica leader = replicas.getFirst();
    replicas.subList(1, 5).forEach(replica -> replica.loop.crash());
    byte[] bytes = new byte[(int) LeaderRest.LARGE_BYTES];
    for (int i = 0; i < 2; i++) {
      ids.add(leader.objects.add("history/" + i, bytes));
      a.plant(ids.getLast(), bytes);
      b.plant(ids.getLast(), bytes);
    }
    clock.runFor(Duration.ofSeconds(5));
    for (int i = 1; i < Catalog.NEWEST_KEPT; i++) {
      add(100);
    }
    clock.runFor(Duration.ofSeconds(40));
    assertThat(leader.objects.local().has(ids.get(0))).isTrue();

    hasRoom = false;
    clock.runFor(Duration.ofSeconds(10));
    assertThat(leader.objects.local().has(ids.get(0))).isFalse();

    hasRoom = true;
    add(100);
    clock.runFor(Duration.ofSeconds(40));
    assertThat(leader.objects.local().has(ids.get(1))).isTrue();
    clock.runFor(Duration.ofSeconds(40));
    assertThat(leader.objects.local().has(ids.get(1))).isFalse();
  }

  @Test
  void aLeaderRestsForNoLongerThanAPayday() {
    var rest = new LeaderRest(replicas.getFirst().world(), () -> true);
    replicas.forEach(replica -> replica.loop.crash());
    var large = new ObjectId("history/0", LeaderRest.LARGE_BYTES, Hash.ZERO);

    for (long minute = 0; minute < 2 * LeaderRest.LONGEST.toMinutes(); minute++) {
      rest.noteNew(large);
      assertThat(rest.putsOff(large)).isEqualTo(minute < LeaderRest.LONGEST.toMinutes());
      clock.runFor(Duration.ofMinutes(1));
    }
  }

  @Property(tries = 10, seed = "1")
  void noCopyGoesBeforeBothStoresHoldItWhateverEachReplicaBelieves(@ForAll long seed) {
    var dice = new Random(seed);
    for (int step = 0; step < 80; step++) {
      SimulatedStore store = dice.nextBoolean() ? a : b;
      Replica replica = replicas.get(dice.nextInt(replicas.size()));
      List<String> believed = new ArrayList<>(NAMES);
      Collections.shuffle(believed, dice);
      switch (dice.nextInt(8)) {
        case 0, 1, 2 -> add(100);
        case 3 -> store.set(Condition.values()[dice.nextInt(Condition.values().length)]);
        case 4 -> replica.loop.crash();
        case 5 -> replica.start();
        case 6 -> replica.objects.shareUploadsWith(believed.subList(0, dice.nextInt(6)));
        default -> store.set(Condition.WELL);
      }
      clock.runFor(Duration.ofMillis(dice.nextInt(15_000)));
      assertThat(ids)
          .allMatch(
              id ->
                  replicas.stream().allMatch(each -> each.objects.local().has(id))
                      || (a.holdsSound(id) && b.holdsSound(id)));
    }
    a.set(Condition.WELL);
    b.set(Condition.WELL);
    replicas.getFirst().start();
    clock.runFor(Duration.ofMinutes(3));
    assertAllAreStoredAndTheOlderDropped(List.of(replicas.getFirst()));
  }

  private void assertAllAreStoredAndTheOlderDropped(List<Replica> running) {
    assertThat(ids).allMatch(a::holdsSound).allMatch(b::holdsSound);
    for (Replica replica : running) {
      assertThat(ids)
          .filteredOn(replica.objects.local()::has)
          .isEqualTo(ids.subList(ids.size() - Catalog.NEWEST_KEPT, ids.size()));
      assertThat(replica.objects.concerns()).isEmpty();
    }
  }

  private void addEvery(Duration period, int count) {
    for (int i = 0; i < count; i++) {
      add(100);
      clock.runFor(period);
    }
    clock.runFor(Duration.ofSeconds(30));
  }

  private void add(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    String name = "history/" + ids.size();
    replicas.forEach(replica -> replica.objects.add(name, bytes));
    ids.add(ObjectId.of(name, bytes));
  }

  private final class Replica implements Catalog {
    private final String name;
    private final Path folder = MemoryFolders.create();
    private SimulatedLoop loop = clock.newLoop();
    private StoredObjects objects;

    Replica(String name) {
      this.name = name;
      objects = open();
    }

    void start() {
      objects = open();
    }

    private StoredObjects open() {
      loop.crash();
      loop = clock.newLoop();
      var opened = new StoredObjects(world());
      opened.keep("history", this);
      opened.shareUploadsWith(NAMES.subList(1, NAMES.size()));
      opened.follow(DROP);
      return opened;
    }

    StoredObjects.World world() {
      return new StoredObjects.World(
          name,
          Role.LOG,
          LocalFolder.withoutSyncs(folder),
          loop,
          loop,
          url -> new Counted(name, url.equals(A) ? a : b),
          Optional.empty(),
          _ -> hasRoom,
          StoredObjects.USUAL_STORE_CHECK_BYTES_PER_SECOND,
          new Metrics());
    }

    @Override
    public long end() {
      return ids.size();
    }

    @Override
    public Optional<ObjectId> at(long number) {
      return Optional.of(ids.get((int) number));
    }
  }

  private final class Counted implements ObjectStore {
    private final String replica;
    private final SimulatedStore store;

    Counted(String replica, SimulatedStore store) {
      this.replica = replica;
      this.store = store;
    }

    @Override
    public String name() {
      return store.name();
    }

    @Override
    public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
      return store.get(id, offset, length);
    }

    @Override
    public CompletableFuture<Optional<String>> put(ObjectId id, Path file) {
      if (ids.contains(id)) {
        uploads.merge(replica + " to " + store.name(), 1, Integer::sum);
      }
      return store.put(id, file);
    }
  }
}
