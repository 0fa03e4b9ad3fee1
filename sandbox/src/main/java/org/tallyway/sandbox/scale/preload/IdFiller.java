package org.tallyway.sandbox.scale.preload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.OfflineIds;
import org.tallyway.log.store.IndexKeys;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.store.SavedMarker;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Fills an id index with a preloaded lane's ids. */
final class IdFiller implements AutoCloseable {
  /** A real lane draws its own. These ids are no secret. */
  private static final Hash SECRET = Sha256.of("preloaded".getBytes(UTF_8));

  private static final int PER_VOLUME = IdSizes.USUAL.volumeIds();

  private final KeyValue index;
  private final OfflineIds ids;

  IdFiller(Path scratch, StoredObjects objects) {
    index = RocksKeyValue.open(scratch.resolve(LaneStore.IDS), RocksKeyValue.Memory.LARGE);
    ids =
        new OfflineIds(
            index, new DiskDirectory(scratch.resolve(LaneStore.FINGERPRINTS)), objects, SECRET);
  }

  static byte[] volume(int number) {
    return OfflineIds.volume(SECRET, number, batches((long) number * PER_VOLUME, PER_VOLUME));
  }

  void fill(History history, MadeObjects made) {
    index.write(IndexKeys.flushed(new Batch(), History.slot(history.leaves())));
    for (long first = 0; first < history.leaves(); first += PER_VOLUME) {
      long number = first / PER_VOLUME;
      ids.add(batches(first, Math.min(PER_VOLUME, history.leaves() - first)))
          .ifPresent(
              id -> made.add(id, Recipes.Piece.VOLUME_OF_IDS, number, List.of((int) id.size())));
    }
  }

  /** A receipt that is signed again names its window's reservation. Any thread. */
  void note(ReservedWindow window) {
    index.write(IndexKeys.reservation(window));
  }

  /** Links the index into a replica's state, and gives the marker that goes with it. */
  byte[] export(Path state, byte[] machineMarker) {
    ids.export(state.resolve(LaneStore.IDS), state.resolve(LaneStore.FINGERPRINTS));
    return SavedMarker.founding(ids.count(), machineMarker);
  }

  private static List<OfflineIds.Run> batches(long first, long count) {
    return LongStream.range(0, count / BatchHeader.MAX_COUNT)
        .mapToObj(batch -> batch(first + batch * BatchHeader.MAX_COUNT))
        .toList();
  }

  private static OfflineIds.Run batch(long first) {
    return new OfflineIds.Run(
        History.slot(first),
        LongStream.range(first, first + BatchHeader.MAX_COUNT)
            .mapToObj(decision -> IdKey.of(Decision.hashOfId(History.id(decision))))
            .toList());
  }

  @Override
  public void close() {
    ids.close();
    index.close();
  }
}
