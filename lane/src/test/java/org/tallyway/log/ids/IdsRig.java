package org.tallyway.log.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedStore;

/** One replica's ids on a simulated disk, beside a model of what they should be. */
final class IdsRig {
  final SplittableRandom random;
  final SimulatedClock clock = new SimulatedClock();
  final SimulatedStore store = new SimulatedStore("store", clock.newLoop());
  final LocalFolder folder = LocalFolder.withoutSyncs(MemoryFolders.create());
  final SequencedMap<IdKey, IdState> model = new LinkedHashMap<>();
  MemoryKeyValue index = new MemoryKeyValue();
  MemoryDirectory prints = new MemoryDirectory();
  StoredIds ids;
  private final Deque<Runnable> merges = new ArrayDeque<>();
  private long nextSlot = 1L << 50;
  private long durableCount = StoredIds.NOT_BEGUN;
  private int durableSize;

  IdsRig(long seed) {
    random = new SplittableRandom(seed);
    ids = open();
  }

  IdsRig begun() {
    ids.begin(Domain.KEY.hash(new byte[0]), 0);
    return this;
  }

  List<IdKey> fresh(int count) {
    return Stream.generate(() -> new IdKey(random.nextLong(), random.nextLong()))
        .limit(count)
        .toList();
  }

  /** Places or bars about so many new ids. */
  void take(int count) {
    for (int end = model.size() + count; model.size() < end; ) {
      List<IdKey> batch =
          fresh(random.nextInt(200) == 0 ? BatchHeader.MAX_COUNT : random.nextInt(1, 12));
      if (random.nextInt(5) == 0) {
        ids.bar(model.size(), batch);
        batch.forEach(id -> model.put(id, IdState.Unplaced.BARRED));
      } else {
        ids.add(nextSlot, batch);
        batch.forEach(
            id -> model.put(id, new Placement(nextSlot, batch.size(), batch.indexOf(id))));
        nextSlot += batch.size() + (random.nextBoolean() ? 0L : random.nextInt(1 << 30));
      }
    }
  }

  /** Lets the merger run up to so many tasks. */
  void merge(int tasks) {
    for (int i = 0; i < tasks && !merges.isEmpty(); i++) {
      merges.removeFirst().run();
    }
  }

  void settle() {
    while (!merges.isEmpty()) {
      merge(1);
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  void persist() {
    durableCount = ids.writeOut();
    ids.flush();
    durableSize = model.size();
    ids.noteDurable(durableCount);
  }

  /** Returns the ids that followed the durable point, which are free again. */
  List<IdKey> crashAndRestart() {
    merges.clear();
    index = index.afterCrash(random);
    prints = prints.afterCrash(random);
    ids = open();
    List<IdKey> lost = model.keySet().stream().skip(durableSize).toList();
    lost.forEach(model::remove);
    return lost;
  }

  List<ObjectId> volumes() {
    List<ObjectId> listed = new ArrayList<>();
    index.scan(
        new byte[] {'V'},
        new byte[] {'W'},
        (_, value) -> listed.add(Decoder.parse(value, Volumes.Listing::decode).object()));
    return listed;
  }

  void moveVolumesToTheStore() throws IOException {
    for (ObjectId volume : volumes()) {
      store.plant(volume, Files.readAllBytes(folder.file(volume)));
      folder.delete(volume);
    }
  }

  Optional<List<IdState>> statesOf(Collection<IdKey> asked) {
    return clock.await(ids.statesOf(List.copyOf(asked), Long.MAX_VALUE));
  }

  int suspectsAmong(Collection<IdKey> asked) {
    return ids.sift(List.copyOf(asked), Runnable::run).join().suspects().cardinality();
  }

  void assertKnowsAll() {
    assertThat(suspectsAmong(model.keySet())).isEqualTo(model.size());
    assertThat(statesOf(model.keySet())).contains(List.copyOf(model.values()));
    assertThat(suspectsAmong(fresh(100))).isZero();
  }

  private StoredIds open() {
    Loop loop = clock.newLoop();
    var objects = new StoredObjects(folder, loop, loop);
    objects.useStores(List.of(store));
    var opened =
        new StoredIds(
            index,
            new IdWorld(0, IdSizes.TINY, prints, objects, merges::add),
            StoredIds.Guard.NONE,
            0);
    opened.open(durableCount);
    opened.noteDurable(durableCount);
    return opened;
  }
}
