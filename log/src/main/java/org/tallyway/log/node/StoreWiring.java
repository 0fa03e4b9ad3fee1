package org.tallyway.log.node;

import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.store.LaneStores;
import org.tallyway.objects.StoredObjects;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.RocksKeyValue;

/** Gives a lane's stores the real disk and threads. */
final class StoreWiring {
  /** Each waits for one read of the disk at a time, of counts or of fingerprints. */
  private static final int FETCHERS = 16;

  private StoreWiring() {}

  /**
   * @param workers starts so many threads, under a name
   */
  static LaneStores of(
      int lane,
      BiFunction<String, Integer, Executor> workers,
      StoredObjects objects,
      Function<Archive, Bookkeeper> bookkeeper) {
    Executor merger = workers.apply("log-merge", 1);
    var writers =
        new LaneStore.Writers(
            workers.apply("log-ids", 1),
            workers.apply("log-archive", 1),
            workers.apply("log-seal", 2),
            workers.apply("log-fetch", FETCHERS),
            workers.apply("log-rebuild", 1));
    Executor packer = workers.apply("log-pack", 1);
    return directory ->
        new LaneStore(
            Salvage.IndexPlace.onDisk(directory.resolve(LaneStore.IDS), RocksKeyValue.Memory.LARGE),
            new IdWorld(
                lane,
                IdSizes.USUAL,
                DiskDirectory.mendingHeaders(directory.resolve(LaneStore.FINGERPRINTS)),
                objects,
                merger),
            DiskDirectory.mendingHeaders(directory.resolve(LaneStore.JOURNAL)),
            sealers ->
                Salvage.openOnDisk(lane, directory.resolve(LaneStore.ARCHIVE), sealers)
                    .keepHistoryIn(objects, packer),
            bookkeeper,
            writers);
  }
}
