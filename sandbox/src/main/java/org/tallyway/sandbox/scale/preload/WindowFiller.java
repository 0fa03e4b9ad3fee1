package org.tallyway.sandbox.scale.preload;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.OfflineArchive;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockRow;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.window.Packer;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.window.Seal;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.ObjectId;

/**
 * Makes a history's objects side by side, and gives their windows to the archive and the board in
 * order. The windows after the last object go through a real archive, which checks their ordinals.
 */
final class WindowFiller {
  private static final int PROGRESS_LINES = 20;

  /** Each run of counts roots begins by hashing every account. */
  private static final int RUNS_OF_ROOTS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16);

  private record Made(ObjectId id, List<BlockRow> blocks, List<Frontier> frontiers) {}

  private final History history;
  private final SeededLog log;
  private final Positions positions;
  private final MadeObjects objects;
  private final Consumer<List<Seal>> board;

  /** The first window of each object, and then the first that is in none. */
  private final List<Long> starts = new ArrayList<>();

  private final List<CompletableFuture<List<Hash>>> roots = new ArrayList<>();
  private final Queue<CompletableFuture<Made>> made = new ArrayDeque<>();

  WindowFiller(
      History history,
      SeededLog log,
      Positions positions,
      MadeObjects objects,
      Consumer<List<Seal>> board) {
    this.history = history;
    this.log = log;
    this.positions = positions;
    this.objects = objects;
    this.board = board;
    for (long at = 0; at < history.windows(); at = Packer.endOfObject(at, History.PER_WINDOW)) {
      starts.add(at);
    }
  }

  long packedDecisions() {
    return starts.getLast() * History.PER_WINDOW;
  }

  void beginRoots(SeededCounts counts, Executor cores) {
    for (int run = 0; run < RUNS_OF_ROOTS; run++) {
      long first = starts.getLast() * run / RUNS_OF_ROOTS;
      long end = starts.getLast() * (run + 1) / RUNS_OF_ROOTS;
      roots.add(supplyAsync(() -> counts.roots(first, end), cores));
    }
  }

  void beginObjects(Executor cores) {
    IntStream.range(0, starts.size() - 1)
        .forEach(number -> made.add(supplyAsync(() -> make(number), cores)));
  }

  /** Waits for each object in turn. */
  void addPacked(OfflineArchive archive, Consumer<String> progress) {
    Iterator<Hash> countsRoots = roots.stream().flatMap(run -> run.join().stream()).iterator();
    for (long window = 0, lines = 0; !made.isEmpty(); ) {
      Made object = made.remove().join();
      List<Seal> seals = new ArrayList<>();
      for (Frontier frontier : object.frontiers()) {
        seals.add(new Seal(log.lane(), window++, frontier, countsRoots.next()));
      }
      archive.addObject(
          object.id(), object.blocks(), seals, positions.of(window * History.PER_WINDOW));
      board.accept(seals);
      if (window * PROGRESS_LINES / history.windows() > lines) {
        lines = window * PROGRESS_LINES / history.windows();
        progress.accept(100 * lines / PROGRESS_LINES + "% of the leaves are written.");
      }
    }
  }

  void addRecent(Archive archive) {
    archive.keepCountsFrom(history.windows());
    List<Seal> seals = new ArrayList<>();
    for (long window = starts.getLast(); window < history.windows(); window++) {
      Halt.check(
          archive.append(log.window(window)).isEmpty(),
          "a preloaded entry carries its tag's next ordinal");
      seals.add(archive.closeWindow().join());
    }
    board.accept(seals);
  }

  private Made make(int number) {
    List<BlockRow> blocks = new ArrayList<>();
    List<Frontier> frontiers = new ArrayList<>();
    LongFunction<byte[]> pieces =
        window -> {
          SeededLog.Packed packed = log.packed(window, positions);
          frontiers.add(packed.frontier());
          long first = window * History.PER_WINDOW;
          for (byte[] block : packed.blocks()) {
            long offset =
                blocks.isEmpty() ? 0 : blocks.getLast().offset() + blocks.getLast().length();
            blocks.add(
                BlockRow.of(History.slot(first), positions.of(first), number, offset, block));
            first += Block.SLOTS;
          }
          return packed.bytes();
        };
    long first = starts.get(number);
    long end = starts.get(number + 1);
    ObjectId id =
        objects.add(
            PackedWindows.nameOf(log.lane(), first, end),
            starts.size() - 2L - number,
            Recipes.Piece.WINDOW,
            first,
            end,
            pieces);
    return new Made(id, blocks, frontiers);
  }
}
