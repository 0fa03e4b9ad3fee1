package org.tallyway.objects;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedStore;
import org.tallyway.testkit.SimulatedStore.Condition;

class UpkeepTest {
  private static final StoreUrl A = StoreUrl.parse("http://a/history");
  private static final StoreUrl B = StoreUrl.parse("http://b/history");
  private static final StoreUrl C = StoreUrl.parse("http://c/history");
  private static final StorePlan KEEP = StorePlan.NONE.changedTo(List.of(A, B), false);
  private static final StorePlan DROP = KEEP.changedTo(List.of(A, B), true);

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedStore a = new SimulatedStore("a", clock.newLoop());
  private final SimulatedStore b = new SimulatedStore("b", clock.newLoop());
  private final SimulatedStore c = new SimulatedStore("c", clock.newLoop());
  private final SimulatedStore peer = new SimulatedStore("peer", clock.newLoop());
  private final Map<StoreUrl, ObjectStore> buckets = new HashMap<>(Map.of(A, a, B, b, C, c));
  private final Path folder = MemoryFolders.create();
  private final Random random = new Random(1);
  private final List<ObjectId> ids = new ArrayList<>();
  private Role role = Role.LOG;
  private boolean hasRoom = true;
  private SimulatedLoop loop = clock.newLoop();
  private StoredObjects objects = restart();

  /** Gaps after each object make even the last an older one. */
  private record Listed(List<ObjectId> ids, int stride) implements Catalog {
    @Override
    public long end() {
      return (long) ids.size() * stride;
    }

    @Override
    public Optional<ObjectId> at(long number) {
      return number % stride == 0 ? Optional.of(ids.get((int) number / stride)) : Optional.empty();
    }
  }

  @Test
  void objectsReachBothStoresAndStayLocalUnlessTheOperatorAsks() {
    add(3);
    run(KEEP);
    assertThat(ids).allMatch(a::holdsSound).allMatch(b::holdsSound).allMatch(this::isLocal);
    run(DROP);
    assertThat(ids).noneMatch(this::isLocal).allMatch(this::canBeRead);
    assertThat(objects.concerns()).isEmpty();
    assertThat(objects.report()).extracting(PlaceReport::lacking).containsExactly(0L, 0L, 0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "SILENT", "FULL", "FORGETFUL"})
  void noLocalCopyGoesWhileOneStoreFailsAndTheOlderGoOnceItWorks(Condition fault) {
    objects.keep("history", new Listed(ids, 1));
    run(DROP);
    b.set(fault);
    add(7);
    run(DROP);
    assertThat(ids).allMatch(this::isLocal).allMatch(a::holdsSound);
    assertThat(objects.concerns()).singleElement().asString().contains("Object store 2");
    assertThat(objects.report()).extracting(PlaceReport::lacking).containsExactly(0L, 0L, 7L);

    b.set(Condition.WELL);
    run(DROP);
    assertThat(ids.subList(0, 3)).noneMatch(this::isLocal);
    assertThat(ids).allMatch(b::holdsSound);
    assertThat(objects.concerns()).isEmpty();
  }

  @Test
  void aStoredCopyOfTheRightLengthAndTheWrongBytesLetsNoLocalCopyGo() {
    add(1);
    run(KEEP);
    b.damage(ids.getFirst().key(), 7);
    b.set(Condition.FULL);
    run(DROP);
    assertThat(ids).allMatch(this::isLocal);
  }

  @Test
  void aNodeThatHasDroppedItsCopiesNeedsItsPeersWhileNoStoreAnswers() {
    add(3);
    run(DROP);
    a.set(Condition.DOWN);
    objects = restart();
    run(DROP);
    assertThat(objects.needsPeers()).isFalse();

    b.set(Condition.DOWN);
    run(DROP);
    assertThat(objects.needsPeers()).isTrue();

    a.set(Condition.WELL);
    run(DROP);
    assertThat(objects.needsPeers()).isFalse();
  }

  @Test
  void oneBucketUnderTwoNamesIsNotTwoStores() {
    buckets.put(B, a);
    add(2);
    run(DROP);
    assertThat(ids).allMatch(this::isLocal);
    assertThat(objects.concerns()).singleElement().asString().contains("one bucket");
  }

  @Test
  void aReplicaThatTookAPeersStateWarnsUntilItHasFetchedEveryObject() {
    run(StorePlan.NONE);
    listAtPeer(50);
    peer.delay(Duration.ofSeconds(1));
    objects.keep("history", new Listed(ids, 1));
    while (!ids.stream().allMatch(this::isLocal)) {
      assertThat(objects.concerns()).singleElement().asString().contains("Replace no other");
      assertThat(objects.mayDependOnPeers()).isTrue();
      clock.runFor(Duration.ofMillis(300));
    }
    clock.runFor(Duration.ofSeconds(1));
    assertThat(objects.concerns()).isEmpty();
    assertThat(objects.mayDependOnPeers()).isFalse();
  }

  @Test
  void aReplicaFetchesNothingUnderThePlanThatItHadBeforeItTookAPeersState() {
    run(StorePlan.NONE);
    var opened = new CompletableFuture<Boolean>();
    objects.reviewPlanWith(() -> opened);
    listAtPeer(5);
    clock.runFor(Duration.ofSeconds(5));
    a.set(Condition.DOWN);
    b.set(Condition.DOWN);

    objects.follow(DROP);
    opened.complete(true);
    run(DROP);

    assertThat(ids).noneMatch(this::isLocal);
  }

  @Test
  void gatheringWaitsForRoomAndForPeersAndTakesOnlyWhatNoStoreHolds() {
    add(2);
    run(DROP);
    listAtPeer(9);
    a.set(Condition.FULL);
    b.set(Condition.FULL);
    peer.set(Condition.DOWN);

    CompletableFuture<Void> gathered = objects.gather();
    run(DROP);
    assertThat(gathered).isNotDone();
    peer.set(Condition.WELL);
    hasRoom = false;
    run(DROP);
    assertThat(gathered).isNotDone();
    hasRoom = true;
    clock.await(gathered);

    assertThat(ids).filteredOn(this::isLocal).isEqualTo(ids.subList(2, 11));
  }

  @Test
  void gatheringWaitsNeitherForStoresNorForWhatIsLostOrDamagedForGood() {
    a.set(Condition.DOWN);
    b.set(Condition.DOWN);
    listAtPeer(3);
    peer.lose(ids.get(0).key());
    peer.damage(ids.get(1).key(), 7);
    objects.follow(DROP);

    CompletableFuture<Void> gathered = objects.gather();
    clock.runFor(Duration.ofSeconds(1));

    assertThat(gathered).isCompleted();
    assertThat(ids).filteredOn(this::isLocal).containsExactly(ids.get(2));
  }

  @Test
  void gatheringWaitsForSilentStoresOnceAndNotForEachObject() {
    a.set(Condition.SILENT);
    b.set(Condition.SILENT);
    listAtPeer(200);
    objects.follow(DROP);

    CompletableFuture<Void> gathered = objects.gather();
    clock.runFor(Duration.ofMinutes(2));

    assertThat(gathered).isCompleted();
    assertThat(ids).allMatch(this::isLocal);
  }

  @Test
  void gatheringAsksOneStoreAboutManyObjectsAtOnceAndLeavesThePeersAlone() {
    for (int i = 0; i < 5000; i++) {
      byte[] bytes = {(byte) i};
      ids.add(ObjectId.of("history/" + i, bytes));
      a.plant(ids.getLast(), bytes);
      b.plant(ids.getLast(), bytes);
    }
    a.delay(Duration.ofMillis(60));
    b.delay(Duration.ofMillis(60));
    objects.follow(DROP);

    CompletableFuture<Void> gathered = objects.gather();
    clock.runFor(Duration.ofMillis(1500));

    assertThat(gathered).isCompleted();
    assertThat(a.gets() + b.gets()).isLessThan(5500);
    assertThat(peer.gets()).isZero();
  }

  @Test
  void aCheckFindsALossThatNoWalkHasMet() {
    add(20);
    run(DROP);
    assertThat(clock.await(objects.check())).allMatch(place -> place.lacking() == 0);

    a.lose(ids.get(11).key());

    assertThat(clock.await(objects.check()).get(1).lacking()).isPositive();
  }

  @Test
  void aStoreThatHasLostOneObjectCountsAsLackingUntilAllAreBack() {
    add(60);
    run(DROP);
    ids.forEach(id -> a.lose(id.key()));

    assertThat(clock.runUntil(() -> ids.stream().anyMatch(a::holdsSound), Duration.ofMinutes(2)))
        .isTrue();
    clock.runFor(Duration.ofMillis(100));

    do {
      assertThat(objects.report().get(1).lacking()).isPositive();
      assertThat(objects.concerns()).singleElement().asString().contains("store 1 has lost");
      clock.runFor(Duration.ofMillis(100));
    } while (!ids.stream().allMatch(a::holdsSound));
    run(DROP);
    assertThat(objects.concerns()).isEmpty();
  }

  @Test
  void moreUnreadableObjectsThanAreRememberedHideNoLaterLoss() {
    add(1010);
    ids.subList(0, 1005).forEach(id -> a.failReadsOf(id.key()));

    run(KEEP);

    assertThat(ids.subList(1005, 1010)).allMatch(a::holdsSound);
    assertThat(objects.report().get(1).lacking()).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void aWatchDropsNothingForAStoreOfTheLogs() {
    run(KEEP);
    role = Role.WATCH;
    objects = restart();
    add(2);
    run(StorePlan.NONE.changedTo(List.of(B, C), true));
    assertThat(ids).allMatch(this::isLocal).allMatch(c::holdsSound);
    assertThat(objects.concerns()).singleElement().asString().contains("store of the log's");
  }

  @Test
  void eachStoreIsMendedFromTheOtherThoughNobodyReads() {
    add(3);
    run(DROP);
    a.lose(ids.get(0).key());
    b.damage(ids.get(1).key(), 100);
    b.change(ids.get(2).key(), bytes -> Arrays.copyOf(bytes, 10));
    run(DROP);
    assertThat(ids).allMatch(a::holdsSound).allMatch(b::holdsSound).noneMatch(this::isLocal);
    assertThat(folder.resolve(LocalFolder.UNFINISHED)).isEmptyDirectory();
  }

  @Test
  void anObjectThatAStoreFailsToReadIsNamedAndHidesNoLaterLoss() {
    add(3);
    run(DROP);
    a.failReadsOf(ids.getFirst().key());
    a.lose(ids.getLast().key());
    run(DROP);

    assertThat(a.holdsSound(ids.getLast())).isTrue();
    assertThat(objects.report().get(1).failure().orElseThrow()).contains(ids.getFirst().key());

    a.lose(ids.getFirst().key());
    run(DROP);
    assertThat(ids).allMatch(a::holdsSound);
    assertThat(objects.concerns()).isEmpty();
  }

  @Test
  void aDamagedLocalCopyIsNeverUploadedAndIsMendedFromAPeer() throws IOException {
    add(1);
    Path file = objects.local().file(ids.getFirst());
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, new byte[sound.length]);
    run(KEEP);
    assertThat(a.keys()).doesNotContain(ids.getFirst().key());
    assertThat(objects.concerns()).anyMatch(concern -> concern.contains("own folder"));

    peer.plant(ids.getFirst(), sound);
    run(KEEP);
    assertThat(file).hasBinaryContent(sound);
    assertThat(ids).allMatch(a::holdsSound);
    assertThat(objects.concerns()).isEmpty();
  }

  @Test
  void anEmptyNodeFetchesAllThatItsPeersHaveOnceItHasRoomThoughOneObjectIsLost() {
    listAtPeer(4);
    peer.lose(ids.getFirst().key());
    hasRoom = false;
    run(StorePlan.NONE);
    assertThat(ids).noneMatch(this::isLocal);
    hasRoom = true;
    objects = restart();
    run(StorePlan.NONE);
    assertThat(ids.subList(1, 4)).allMatch(this::isLocal);
    assertThat(objects.report()).extracting(PlaceReport::lacking).containsExactly(1L);
    assertThat(objects.mayDependOnPeers()).isFalse();
    assertThat(objects.concerns())
        .singleElement()
        .asString()
        .contains(StoredObjects.KEEP_OTHER_DISKS);
  }

  @Test
  void anEmptyNodeTakesItsOwnCopyOfWhatNoStoreHasYet() {
    a.set(Condition.FULL);
    b.set(Condition.DOWN);
    listAtPeer(2);
    run(DROP);
    assertThat(ids).allMatch(this::isLocal);
  }

  @Test
  void theNewestObjectsStayLocalAndAnEmptyNodeFetchesOnlyThose() throws IOException {
    objects.keep("history", new Listed(ids, 1));
    add(7);
    run(DROP);
    assertThat(ids).filteredOn(this::isLocal).isEqualTo(ids.subList(3, 7));

    FileTrees.delete(folder);
    objects = restart();
    objects.keep("history", new Listed(ids, 1));
    run(DROP);
    assertThat(ids).filteredOn(this::isLocal).isEqualTo(ids.subList(3, 7));
  }

  @Test
  void aPlanThatLeavesOutEveryStoreWithCopiesLosesNothing() {
    add(3);
    run(DROP);
    run(DROP.changedTo(List.of(C), false));
    assertThat(ids).allMatch(this::isLocal).allMatch(c::holdsSound);
  }

  @Test
  void aNewStoreIsNeverReportedAsCompleteBeforeItHasBeenLookedAt() {
    add(3);
    run(DROP);
    objects.follow(DROP.changedTo(List.of(A, C), true));
    assertThat(objects.report().getLast().lacking()).isPositive();
  }

  @Test
  void aRestartAsksTheStoresAboutNoOldObject() {
    add(300);
    run(DROP);
    objects = restart();
    long before = a.gets();
    add(1);
    objects.follow(DROP);
    clock.runFor(Duration.ofSeconds(4));
    assertThat(a.holdsSound(ids.getLast())).isTrue();
    assertThat(a.gets() - before).isLessThan(15);
  }

  @Test
  void aNewObjectIsUploadedWhileOldOnesAreStillBeingLookedFor() {
    objects.keep("history", new Listed(ids, 1));
    add(300);
    a.delay(Duration.ofMillis(200));
    objects.follow(KEEP);
    clock.runFor(Duration.ofSeconds(4));
    add(1);
    clock.runFor(Duration.ofSeconds(4));
    assertThat(a.holdsSound(ids.getLast())).isTrue();
    assertThat(a.holdsSound(ids.get(200))).isFalse();
  }

  @Test
  void aCatalogThatARollbackHasChangedIsWalkedAgain() {
    add(3);
    run(KEEP);
    objects = restart();
    ids.clear();
    add(3);
    objects.follow(KEEP);
    clock.runFor(Duration.ofSeconds(4));
    assertThat(ids).allMatch(a::holdsSound);
  }

  @ParameterizedTest
  @ValueSource(strings = {"the rush ends", "a person asks", "the plan changes"})
  void aStartLeavesTheStoresAloneAndSaysWhatTheyLackUntil(String then) {
    var rushEnds = new CompletableFuture<Void>();
    add(3);
    objects.leaveStoresUntil(rushEnds);
    run(KEEP);
    assertThat(ids).noneMatch(a::holdsSound).noneMatch(b::holdsSound).allMatch(this::canBeRead);
    assertThat(objects.report().subList(1, 3)).allMatch(place -> place.lacking() > 0);

    switch (then) {
      case "the rush ends" -> rushEnds.complete(null);
      case "a person asks" -> clock.await(objects.check());
      default -> objects.follow(DROP);
    }
    clock.runFor(Duration.ofSeconds(4));
    assertThat(ids).allMatch(a::holdsSound).allMatch(b::holdsSound);
  }

  @Property(tries = 25, seed = "1")
  void aLocalCopyIsGoneOnlyIfBothStoresHoldItWhateverFailsWhen(@ForAll long seed) {
    var dice = new Random(seed);
    for (int step = 0; step < 60; step++) {
      SimulatedStore store = dice.nextBoolean() ? a : b;
      switch (dice.nextInt(6)) {
        case 0 -> add(1);
        case 1 -> store.set(Condition.values()[dice.nextInt(Condition.values().length)]);
        case 2 -> objects = restart();
        case 3 -> store.delay(Duration.ofMillis(dice.nextInt(dice.nextBoolean() ? 50 : 7000)));
        default -> store.set(Condition.WELL);
      }
      objects.follow(DROP);
      clock.runFor(Duration.ofMillis(dice.nextInt(4000)));
      assertThat(ids).allMatch(id -> isLocal(id) || (a.holdsSound(id) && b.holdsSound(id)));
    }
    for (SimulatedStore store : List.of(a, b)) {
      store.set(Condition.WELL);
      store.delay(Duration.ofMillis(5));
    }
    run(DROP);
    assertThat(ids).noneMatch(this::isLocal);
  }

  private StoredObjects restart() {
    loop.crash();
    loop = clock.newLoop();
    var started =
        new StoredObjects(
            new StoredObjects.World(
                "replica",
                role,
                LocalFolder.withoutSyncs(folder),
                loop,
                loop,
                url -> requireNonNull(buckets.get(url)),
                Optional.of(_ -> List.of(peer)),
                _ -> hasRoom,
                StoredObjects.USUAL_STORE_CHECK_BYTES_PER_SECOND,
                new Metrics()));
    started.keep("history", new Listed(ids, Catalog.NEWEST_KEPT + 1));
    return started;
  }

  private void add(int count) {
    for (int i = 0; i < count; i++) {
      ids.add(objects.add("history/" + ids.size(), someBytes()));
    }
  }

  private void listAtPeer(int count) {
    for (int i = 0; i < count; i++) {
      byte[] bytes = someBytes();
      ids.add(ObjectId.of("history/" + ids.size(), bytes));
      peer.plant(ids.getLast(), bytes);
    }
  }

  private byte[] someBytes() {
    byte[] bytes = new byte[200 + random.nextInt(2000)];
    random.nextBytes(bytes);
    return bytes;
  }

  private void run(StorePlan plan) {
    objects.follow(plan);
    clock.runFor(Duration.ofSeconds(100));
  }

  private boolean isLocal(ObjectId id) {
    return objects.local().has(id);
  }

  private boolean canBeRead(ObjectId id) {
    return clock
        .await(objects.read(id, 0, (int) id.size(), bytes -> ObjectId.of(id.name(), bytes)))
        .equals(new ObjectRead.Found<>(id));
  }
}
