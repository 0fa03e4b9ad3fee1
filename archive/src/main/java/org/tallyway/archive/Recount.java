package org.tallyway.archive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.CountsMark;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.counts.OpenAccounts;
import org.tallyway.archive.counts.Relinking;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.counts.UndoLog;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.window.Counting;
import org.tallyway.archive.window.StoredLeaf;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.archive.window.WindowWriter;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * Works the counts out again from every entry, a step at a time, in files of its own. It is the
 * lender of last resort. It also fills an index that was lost, while the lane goes on sealing.
 * After a restart it begins again. For one thread at a time.
 */
final class Recount implements Relinking.Lost, AutoCloseable {
  /** The links of two entries, between which some are lost. */
  private record Gap(long after, long before) {}

  private static final String NAME = "recount";

  /** Present while the index lacks what the windows below its value would have written. */
  private static final byte[] OWED_BELOW = {'r'};

  /** Windows are counted together until they hold this many entries. No loan is made meanwhile. */
  private static final int ENTRIES_IN_STEP = 1 << 16;

  /** A save writes most tiles, and only serves to free the disk. */
  private static final int STEPS_IN_SAVE = 16;

  private final Directory directory;
  private final WindowStore windows;
  private final KeyValue index;
  private final long owedBelow;
  private final long undoFrom;
  private final CountsMap counts;
  private final Tally tally;
  private final Counting counting;
  private final List<Gap> gaps = new ArrayList<>();

  /** The runs of slots that it has left out: by the slot after each, its first. */
  private final Map<Long, Long> lostSlots = new HashMap<>();

  private @Nullable Relinking relinking;
  private long lastLink;
  private boolean inGap;
  private long steps;
  private boolean mayLackEntries;

  /**
   * {@code undoFrom} is the first window whose undo records the index should have. One that does
   * not fill the index goes on past entries that are given up, and then has some wrong pages, which
   * no borrower takes.
   */
  Recount(
      Directory directory, WindowStore windows, KeyValue index, long undoFrom, boolean fillsIndex) {
    this.directory = directory;
    this.windows = windows;
    this.index = index;
    this.undoFrom = undoFrom - undoFrom % UndoLog.EPOCH_WINDOWS;
    owedBelow = fillsIndex ? owedBelow(index) : 0;
    counts = empty(directory, new UndoLog(index, this.undoFrom, owedBelow));
    tally = new Tally(new OpenAccounts(counts), 0);
    counting = new Counting(tally);
  }

  /** Says that a new index lacks these windows. */
  static void owe(KeyValue index, long sealedWindows) {
    index.write(new Batch().put(OWED_BELOW, new Encoder().i64(sealedWindows).toArray()));
  }

  /** How many windows the index lacks, from the first on. */
  static long owedBelow(KeyValue index) {
    byte[] stored = index.get(OWED_BELOW);
    return stored == null ? 0 : new Decoder(stored).i64();
  }

  /** Deletes the files of one that has ended, or that a crash cut short. */
  static void deleteFiles(Directory directory) {
    directory.names().stream().filter(name -> name.startsWith(NAME)).forEach(directory::delete);
  }

  private static CountsMap empty(Directory directory, UndoLog undo) {
    return new CountsMap(
        new CountsMap.Files(directory, NAME, CountsMap.SEGMENT_BYTES),
        CountsMark.EMPTY,
        CountsTree.EMPTY_ROOT,
        0,
        undo,
        (_, _, _) -> true);
  }

  boolean fillsIndex() {
    return owedBelow > 0;
  }

  boolean mayLackEntries() {
    return mayLackEntries;
  }

  boolean hasFilledIndex() {
    return tally.window() >= owedBelow;
  }

  /** Whether it has counted every sealed window. */
  boolean isLevel() {
    return tally.window() == windows.sealedWindows();
  }

  /**
   * Counts some more windows. After damage to the entries it may be called again, but not after
   * {@link MissingPages}, which is damage to its own files.
   */
  void step() {
    for (long entries = 0; entries < ENTRIES_IN_STEP && !isLevel(); ) {
      entries += countNext() + Tile.WIDTH;
    }
    counts.clean();
    if (++steps % STEPS_IN_SAVE == 0) {
      CountsMark.Paged mark = counts.save(false);
      counts.sync();
      counts.dropBefore(mark);
    }
  }

  /** A window that needs undo records is sealed alone, and so is the one before the first such. */
  private int countNext() {
    long first = tally.window();
    boolean filling = !hasFilledIndex();
    long limit =
        filling ? Math.max(first + 1, Math.min(undoFrom, owedBelow)) : windows.sealedWindows();
    var leaves = new ArrayList<StoredLeaf>();
    long end = first;
    for (long work = 0; end < limit && work < ENTRIES_IN_STEP; end++) {
      List<StoredLeaf> held = filling ? windows.leaves(end) : windows.lost.otherLeaves(end);
      leaves.addAll(held);
      work += held.size() + 1;
    }
    noteGaps(first, end, leaves);
    mayLackEntries |= !filling && windows.lost.areGivenUp();
    tally.skipTo(end - 1);
    WindowWriter.Closed closed = counting.countAndClose(leaves);
    var _ = counts.seal(closed.counts());
    if (filling) {
      counts
          .lostUndo()
          .ifPresent(
              damage -> {
                throw damage;
              });
      index.write(hasFilledIndex() ? closed.anchors().delete(OWED_BELOW) : closed.anchors());
    }
    return leaves.size() + (int) (end - first);
  }

  private void noteGaps(long firstWindow, long endWindow, List<StoredLeaf> leaves) {
    int next = 0;
    for (long window = firstWindow; window < endWindow; window++) {
      long end = Windows.firstSlot(window) + windows.sealed(window).used();
      for (long slot = Windows.firstSlot(window); slot < end; slot++) {
        boolean held = next < leaves.size() && leaves.get(next).slot() == slot;
        if (held) {
          long link = leaves.get(next++).link();
          if (inGap) {
            gaps.add(new Gap(lastLink, link));
          }
          lastLink = link;
        } else {
          lostSlots.put(slot + 1, Objects.requireNonNullElse(lostSlots.remove(slot), slot));
        }
        inGap = !held;
      }
    }
  }

  @Override
  public boolean areWrittenOff() {
    return lostSlots.entrySet().stream()
        .allMatch(run -> windows.writtenOff.hasAll(run.getValue(), run.getKey()));
  }

  @Override
  public LongStream links() {
    return LongStream.concat(
        gaps.stream().flatMapToLong(gap -> LongStream.range(gap.after() + 1, gap.before())),
        LongStream.range(lastLink + 1, inGap ? windows.nextLink() : 0));
  }

  /**
   * Takes a step of a {@link Relinking}, and says whether that is over.
   *
   * @param nextSlot the first that the archive has not filled
   */
  boolean relink(CountsMap borrowed, long nextSlot) {
    Relinking pass =
        relinking == null ? new Relinking(borrowed, counts, this, windows.writtenOff) : relinking;
    boolean over = pass.step(nextSlot);
    relinking = over ? null : pass;
    return over;
  }

  /** See {@link CountsMap#adoptLinkSums}. After a success, only close it. */
  boolean giveLinkSumsTo(CountsMap other) {
    return other.adoptLinkSums(counts);
  }

  Loan lend(Loan.Request request) {
    return counts.lend(request);
  }

  @Override
  public void close() {
    counts.close();
    deleteFiles(directory);
  }
}
