package org.tallyway.archive;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedStore;

/** A lane whose history is packed into small objects. */
public final class PackedLane {
  public static final Duration REQUEST = Duration.ofMillis(60);
  static final long LEAST_TILE_BYTES = 4096;

  public final SimulatedClock clock;
  public final Loop loop;
  public final SimulatedStore store;
  public final TestLane lane;
  final Path root = MemoryFolders.create();
  final LocalFolder folder = LocalFolder.withoutSyncs(root);
  final StoredObjects objects;
  final WriteOffs writeOffs = new WriteOffs();
  MemoryDirectory directory = new MemoryDirectory();
  MemoryKeyValue index = new MemoryKeyValue();

  PackedLane(SimulatedClock clock, long seed) {
    this(clock, clock.newLoop(), seed);
  }

  /** On real time. */
  public PackedLane(Loop loop) {
    this(new SimulatedClock(), loop, 1);
  }

  private PackedLane(SimulatedClock clock, Loop loop, long seed) {
    this.clock = clock;
    this.loop = loop;
    store = new SimulatedStore("store", loop);
    store.delay(REQUEST);
    objects = new StoredObjects(folder, loop, loop);
    objects.useStores(List.of(store));
    lane = new TestLane(open(), seed);
  }

  Archive open() {
    Archive archive =
        TestLane.salvage(
                directory, () -> index = index.afterCrash(), () -> index = new MemoryKeyValue())
            .keepHistoryIn(objects, Runnable::run, LEAST_TILE_BYTES);
    archive.writeOff(writeOffs.lines);
    return archive;
  }

  void writeOff() {
    writeOffs.record(lane.archive, Long.MAX_VALUE);
  }

  /** The first save lets the objects be made, and the second drops the recent files. */
  public void pack() {
    lane.archive.persist(new byte[0]).join();
    lane.archive.persist(new byte[0]).join();
  }

  /** Leaves every object in the store alone. */
  public void dropLocalCopies() {
    for (ObjectId id : ids(lane.archive)) {
      if (folder.read(id, 0, (int) id.size()) instanceof ObjectRead.Found<byte[]>(var bytes)) {
        store.plant(id, bytes);
        folder.delete(id);
      }
    }
  }

  /** A read as a node's own work makes it. */
  <T> Optional<T> prove(Function<Prover, Optional<T>> request) {
    return clock.await(ColdRead.OWN.run(() -> lane.archive.prove(request), loop));
  }

  static List<ObjectId> ids(Archive archive) {
    return LongStream.range(0, archive.packed().saved().objects())
        .mapToObj(archive.packed()::object)
        .toList();
  }
}
