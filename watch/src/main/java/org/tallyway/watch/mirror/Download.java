package org.tallyway.watch.mirror;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.tallyway.archive.store.Prefetch;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.Prosecutor;

/** Hands over a lane's sealed entries in order, while fetching some way ahead. For one loop. */
public final class Download {
  /** Enough to keep a source, the checks and the writer all busy, in about 20 MB. */
  private static final int CHUNKS_AHEAD = 8;

  /** An old window is small and comes from a store, so a new watch asks for more at once. */
  private static final int OLD_CHUNKS_AHEAD = 32;

  private static final int OLD_AFTER_WINDOWS = 1000;

  /** A loss may span many windows, and each can be given up only after its own missed demand. */
  private static final int STUCK_CHUNKS_AHEAD = 256;

  /**
   * The next entries of a window, which may be none, and the proofs of the pages at their ends and
   * beside their gaps.
   */
  public record Chunk(
      WindowRecord window, List<RawEntry> entries, List<WindowProof> proofs, boolean endsWindow) {}

  /**
   * The one for whom the entries are fetched, from an index of a window on.
   *
   * @param records the board's record of a window, if that is known and wanted
   * @param expect told of entries that wait their turn, and of the slot of their first
   * @param onReady runs when {@link #poll} may have more
   */
  public record Reader(
      long window,
      int index,
      LongFunction<Optional<WindowRecord>> records,
      ObjLongConsumer<List<RawEntry>> expect,
      Runnable onReady) {}

  private final Loop loop;
  private final Sources sources;
  private final Prosecutor prosecutor;
  private final LostSlots lost;
  private final LostLeaves leaves;
  private final Reader reader;
  private final Deque<ChunkFetch> ahead = new ArrayDeque<>();
  private long nextWindow;
  private int nextIndex;

  public Download(
      Loop loop,
      Sources sources,
      Prosecutor prosecutor,
      LostSlots lost,
      LostLeaves leaves,
      Reader reader) {
    this.loop = loop;
    this.sources = sources;
    this.prosecutor = prosecutor;
    this.lost = lost;
    this.leaves = leaves;
    this.reader = reader;
    nextWindow = reader.window();
    nextIndex = reader.index();
  }

  /** The next chunk, if it has arrived. Call it again whenever more records are mirrored. */
  public Optional<Chunk> poll() {
    fetchAhead();
    if (ahead.isEmpty() || !ahead.getFirst().isDone()) {
      return Optional.empty();
    }
    ChunkFetch done = ahead.removeFirst();
    fetchAhead();
    return Optional.of(new Chunk(done.window(), done.entries(), done.proofs(), done.endsWindow()));
  }

  /** Whether it waits for entries whose demands were missed. */
  public boolean isStuck() {
    return ahead.stream().anyMatch(ChunkFetch::isStuck);
  }

  /** Goes on without those entries that the log says it lacks, or after so much silence. */
  public void giveUp(Duration silence) {
    ahead.stream()
        .filter(ChunkFetch::isStuck)
        .forEach(fetch -> lost.giveUp(fetch.window().window(), silence, loop.nanoTime()));
  }

  public void abandon() {
    ahead.forEach(ChunkFetch::abandon);
  }

  private void fetchAhead() {
    while (hasRoom()) {
      WindowRecord window = reader.records().apply(nextWindow).orElse(null);
      if (window == null) {
        return;
      }
      var fetch =
          new ChunkFetch(loop, sources, prosecutor, lost, leaves, window, nextIndex, this::arrived);
      ahead.add(fetch);
      nextWindow += fetch.endsWindow() ? 1 : 0;
      nextIndex = fetch.endsWindow() ? 0 : fetch.end();
      fetch.start();
    }
  }

  private boolean hasRoom() {
    return ahead.size() < CHUNKS_AHEAD
        || (wantsMoreChunks()
            && ahead.stream().mapToInt(ChunkFetch::size).sum()
                < CHUNKS_AHEAD * EntryPage.MAX_ENTRIES);
  }

  private boolean wantsMoreChunks() {
    return (ahead.size() < OLD_CHUNKS_AHEAD
            && reader.records().apply(nextWindow + OLD_AFTER_WINDOWS).isPresent())
        || (ahead.size() < STUCK_CHUNKS_AHEAD && isStuck());
  }

  /** Reading accounts is half of the writer's work, so it is done while a chunk waits its turn. */
  private void arrived(ChunkFetch chunk) {
    if (!chunk.equals(ahead.peekFirst()) && chunk.size() >= Prefetch.AT_ONCE) {
      reader
          .expect()
          .accept(chunk.entries(), chunk.window().firstSlot() + chunk.end() - chunk.size());
    }
    reader.onReady().run();
  }
}
