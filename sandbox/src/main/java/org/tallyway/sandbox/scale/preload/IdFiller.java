package org.tallyway.sandbox.scale.preload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.OfflineIds;
import org.tallyway.log.store.IndexKeys;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.store.SavedMarker;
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

  private final History history;
  private final SeededIds names;
  private final KeyValue index;
  private final Arena unsorted = Arena.ofShared();
  private final OfflineIds ids;

  IdFiller(Path scratch, Path tablesIn, History history, SeededIds names) throws IOException {
    this.names = names;
    this.history = history;
    index = RocksKeyValue.open(scratch.resolve(LaneStore.IDS), RocksKeyValue.Memory.LARGE);
    ids =
        new OfflineIds(
            names.lane(),
            index,
            new DiskDirectory(scratch.resolve(LaneStore.FINGERPRINTS)),
            SECRET,
            history.leaves(),
            MappedFile.scratch(
                tablesIn.resolve("unsorted"), history.leaves() * Long.BYTES, unsorted));
  }

  static byte[] volume(SeededIds names, int number) {
    return OfflineIds.volume(
        SECRET, number, batches(names, (long) number * PER_VOLUME, PER_VOLUME));
  }

  /** {@code own} gives a thread that may be held for long. */
  CompletableFuture<?> fill(MadeObjects made, Executor cores, Executor own) {
    index.write(IndexKeys.flushed(new Batch(), History.slot(history.leaves())));
    return CompletableFuture.allOf(
            IntStream.range(0, (int) Math.ceilDiv(history.leaves(), PER_VOLUME))
                .mapToObj(number -> CompletableFuture.runAsync(() -> add(number, made), cores))
                .toArray(CompletableFuture[]::new))
        .thenRunAsync(ids::finish, own)
        .thenRun(unsorted::close);
  }

  private void add(int number, MadeObjects made) {
    long first = (long) number * PER_VOLUME;
    long newer = history.leaves() / PER_VOLUME - 1 - number;
    ids.add(
        number,
        batches(names, first, Math.min(PER_VOLUME, history.leaves() - first)),
        (name, bytes) ->
            made.add(name, newer, Recipes.Piece.VOLUME_OF_IDS, number, number + 1L, _ -> bytes));
  }

  /** A receipt that is signed again names its window's reservation. Any thread. */
  void note(ReservedWindow window) {
    index.write(IndexKeys.reservation(window));
  }

  /** Links the index into a replica's state, and gives the marker that goes with it. */
  byte[] export(Path state, byte[] machineMarker) {
    ids.export(state.resolve(LaneStore.IDS), state.resolve(LaneStore.FINGERPRINTS));
    return SavedMarker.founding(history.leaves(), machineMarker);
  }

  private static List<OfflineIds.Run> batches(SeededIds names, long first, long count) {
    return LongStream.range(0, count / BatchHeader.MAX_COUNT)
        .mapToObj(batch -> batch(names, first + batch * BatchHeader.MAX_COUNT))
        .toList();
  }

  private static OfflineIds.Run batch(SeededIds names, long first) {
    return new OfflineIds.Run(
        History.slot(first),
        LongStream.range(first, first + BatchHeader.MAX_COUNT)
            .mapToObj(decision -> IdKey.of(Decision.hashOfId(names.id(decision))))
            .toList());
  }

  @Override
  public void close() {
    ids.close();
    index.close();
  }
}
