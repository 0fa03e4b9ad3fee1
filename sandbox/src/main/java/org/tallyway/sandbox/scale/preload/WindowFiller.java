package org.tallyway.sandbox.scale.preload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockRow;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.window.Seal;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.ObjectId;

/**
 * Takes a history's windows through the archive and the board. While the archive appends one lot,
 * other threads encrypt the next, confirm the last on the board, and pack earlier ones.
 */
final class WindowFiller {
  private static final int LOT = OfflineBoard.WINDOWS_PER_BLOCK;

  /** About half a million decisions. */
  private static final int LOTS_BETWEEN_SAVES = 10;

  private static final int PROGRESS_LINES = 20;
  private static final int BLOCKS_PER_WINDOW = History.PER_WINDOW / Block.SLOTS;

  private final long windows;
  private final SeededLog log;
  private final Archive archive;
  private final MadeObjects made;
  private long objectsTaken;
  private long windowsTaken;

  WindowFiller(long windows, SeededLog log, Archive archive, MadeObjects made) {
    this.windows = windows;
    this.log = log;
    this.archive = archive;
    this.made = made;
  }

  void fill(OfflineBoard board, Executor threads, Consumer<String> progress) {
    archive.keepCountsFrom(windows);
    CompletableFuture<?> confirmed = completedFuture(true);
    CompletableFuture<?> packed = completedFuture(true);
    CompletableFuture<List<List<RawEntry>>> next = encrypt(0, threads);
    long lots = Math.ceilDiv(windows, LOT);
    for (long done = 1; done <= lots; done++) {
      List<List<RawEntry>> lot = next.join();
      next = encrypt(done * LOT, threads);
      List<CompletableFuture<Seal>> seals = lot.stream().map(this::append).toList();
      confirmed.join();
      confirmed =
          CompletableFuture.runAsync(
              () -> board.confirm(seals.stream().map(CompletableFuture::join).toList()), threads);
      if (done % LOTS_BETWEEN_SAVES == 0 || done == lots) {
        confirmed.join();
        packed.join();
        save();
        packed = CompletableFuture.runAsync(archive::pack, threads);
      }
      if (done % Math.ceilDiv(lots, PROGRESS_LINES) == 0) {
        progress.accept(100 * done / lots + "% of the leaves are written.");
      }
    }
    packed.join();
    save();
  }

  private CompletableFuture<List<List<RawEntry>>> encrypt(long firstWindow, Executor threads) {
    long end = Math.min(windows, firstWindow + LOT);
    return supplyAsync(
        () -> LongStream.range(firstWindow, end).parallel().mapToObj(log::window).toList(),
        threads);
  }

  private CompletableFuture<Seal> append(List<RawEntry> window) {
    Halt.check(
        archive.append(window).isEmpty(), "a preloaded entry carries its tag's next ordinal");
    return archive.closeWindow();
  }

  private void save() {
    archive.persist(new byte[0]).join();
    PackedWindows packed = archive.packed();
    while (objectsTaken < packed.saved().objects()) {
      ObjectId id = packed.object(objectsTaken++);
      long first = windowsTaken;
      List<Integer> ends = new ArrayList<>();
      while (ends.isEmpty() || ends.getLast() < id.size()) {
        BlockRow last = packed.block(++windowsTaken * BLOCKS_PER_WINDOW - 1);
        ends.add((int) last.offset() + last.length());
      }
      made.add(id, Recipes.Piece.WINDOW, first, ends);
    }
  }
}
