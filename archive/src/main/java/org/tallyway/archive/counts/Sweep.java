package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.runtime.store.DamagedException;

/**
 * Goes round the lowest tiles, and stores the rows that have changed below each. It moves in step
 * with the changes, so its writes are even, and each write of a tile carries many changes. A round
 * also frees the front of every stream. For the thread that changes the map.
 */
final class Sweep {
  /** A tile's next records, for the buckets that have a bit in {@code slots}. */
  private record Draft(Branch tile, boolean asBases, int slots, byte[][] records) {}

  private static final byte[] NO_ROWS = {};

  /** Stands for a record that cannot be read, whose bucket is from then on missing. */
  private static final byte[] UNREADABLE = new byte[1];

  /** Bounds the records in memory to about 40 MB, and spares a quiet lane many small syncs. */
  private static final int TILES_AT_ONCE = 128;

  /** A patch costs each decision a second read, so a map of so few rounds' bytes has none. */
  private static final int ROUNDS_WITHOUT_PATCHES = 4;

  private final TileTree tree;
  private final ChangeLog log;
  private final SegmentedFile bases;
  private final SegmentedFile patches;
  private final long roundBytes;
  private long owedBytes;
  private long hurriedTiles;

  /** It makes one round for each {@code roundBytes} that it is {@link #owe owed}. */
  Sweep(TileTree tree, ChangeLog log, SegmentedFile bases, SegmentedFile patches, long roundBytes) {
    this.tree = tree;
    this.log = log;
    this.bases = bases;
    this.patches = patches;
    this.roundBytes = roundBytes;
  }

  void owe(long bytes) {
    owedBytes += bytes;
  }

  /** Has a round made within 256 steps, though nothing changes. */
  void hurry() {
    hurriedTiles = Page.LOWEST_TILES;
  }

  void step() {
    log.write();
    owedBytes += log.takeCost();
    long tiles = Math.min(owedBytes, roundBytes) * Page.LOWEST_TILES / roundBytes;
    if (tiles < TILES_AT_ONCE && hurriedTiles <= 0) {
      return;
    }
    tiles = Math.max(tiles, TILES_AT_ONCE);
    owedBytes = 0;
    hurriedTiles -= tiles;
    int period = roundsForEachBase();
    boolean due = period == 1;
    if (!due) {
      renewOldestBases((double) tiles / Page.LOWEST_TILES / period);
    }
    var drafts = new ArrayList<Supplier<Draft>>();
    for (long next = log.sweptTiles(); next < log.sweptTiles() + tiles; ) {
      int index = (int) (next % Page.LOWEST_TILES);
      next +=
          tree.visit(
              index, tile -> drafts.add(() -> draft(tile, due || isMostlyNew(tile.rows()), -1)));
    }
    store(drafts);
    log.noteSwept(tiles);
  }

  /**
   * Writes whole the tiles in the first part of the stream, which frees as much as it takes. The
   * log keeps their changes until the sweep passes, and reading those back changes nothing.
   */
  private void renewOldestBases(double part) {
    long oldest = Math.min(tree.rootPlace().oldestBase(), bases.size());
    long end = oldest + (long) Math.ceil(part * (double) (bases.size() - oldest));
    var drafts = new ArrayList<Supplier<Draft>>();
    tree.visitWithBaseBefore(end, Page.ROOT, tile -> drafts.add(() -> draft(tile, true, -1)));
    store(drafts);
  }

  /** Stores the changed buckets of some tiles at once. The log must have no change to them. */
  void storeNow(List<Branch> tiles) {
    var drafts = new ArrayList<Supplier<Draft>>();
    tiles.forEach(tile -> drafts.add(() -> draft(tile, true, tile.rows().unsweptSlots())));
    store(drafts);
  }

  /** Whether a tile's records all read well and have been hashed, which two reads mostly show. */
  boolean isSound(Branch tile) {
    TileRows rows = tile.rows();
    return IntStream.range(0, Tile.WIDTH).noneMatch(rows::isUnchecked)
        && Stream.of(
                read(
                    bases,
                    slot -> rows.records(slot).baseAt(),
                    slot -> rows.records(slot).baseRows()),
                read(
                    patches,
                    slot -> rows.records(slot).patchAt(),
                    slot -> rows.records(slot).patchRows()))
            .flatMap(Arrays::stream)
            .noneMatch(Sweep::isUnreadable);
  }

  /** By then a bucket's patches have cost as much as its base, which keeps their sum least. */
  private int roundsForEachBase() {
    double rounds = (double) tree.rootPlace().rows() * Rows.BYTES / roundBytes;
    return rounds <= ROUNDS_WITHOUT_PATCHES ? 1 : (int) Math.sqrt(3 * rounds);
  }

  private static boolean isMostlyNew(TileRows rows) {
    long excess = 0;
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      excess += 2L * rows.rows(slot) - 3L * rows.records(slot).baseRows();
    }
    return excess > 0;
  }

  private Draft draft(Branch tile, boolean asBases, int slots) {
    TileRows rows = tile.rows();
    var stored = new TileRows.Records[Tile.WIDTH];
    Arrays.setAll(
        stored, slot -> (slots >>> slot & 1) == 0 ? TileRows.Records.NONE : rows.records(slot));
    byte[][] patch =
        read(patches, slot -> stored[slot].patchAt(), slot -> stored[slot].patchRows());
    byte[][] records =
        read(bases, slot -> stored[slot].baseAt(), slot -> asBases ? stored[slot].baseRows() : 0);
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      records[slot] =
          isUnreadable(records[slot]) || isUnreadable(patch[slot]) || rows.isMissing(slot)
              ? UNREADABLE
              : Bucket.of(records[slot], patch[slot], rows.unswept(slot)).toRecord();
    }
    return new Draft(tile, asBases, slots, records);
  }

  /** A tile's records mostly lie together, and then take one read. */
  private static byte[][] read(SegmentedFile file, IntToLongFunction at, IntUnaryOperator rows) {
    var records = new byte[Tile.WIDTH][];
    Arrays.fill(records, NO_ROWS);
    int[] run = new int[Tile.WIDTH];
    for (int slot = 0; slot < Tile.WIDTH; ) {
      int length = 0;
      long end = 0;
      for (; slot < Tile.WIDTH; slot++) {
        if (rows.applyAsInt(slot) > 0) {
          if (length > 0 && at.applyAsLong(slot) != end) {
            break;
          }
          end = at.applyAsLong(slot) + SegmentedFile.span(rows.applyAsInt(slot) * Rows.BYTES);
          run[length++] = slot;
        }
      }
      List<byte[]> found = length == 0 ? List.of() : readable(file, at.applyAsLong(run[0]), end);
      for (int i = 0; i < length; i++) {
        records[run[i]] =
            found.size() == length
                ? found.get(i)
                : file.soundRecord(at.applyAsLong(run[i])).orElse(UNREADABLE);
      }
    }
    return records;
  }

  private static List<byte[]> readable(SegmentedFile file, long from, long to) {
    try {
      return file.readAll(from, to);
    } catch (DamagedException someAreBad) {
      return List.of();
    }
  }

  private static boolean isUnreadable(byte[] record) {
    return record.length % Rows.BYTES != 0;
  }

  private void store(List<Supplier<Draft>> all) {
    for (int from = 0; from < all.size(); from += TILES_AT_ONCE) {
      List<Supplier<Draft>> some = all.subList(from, Math.min(all.size(), from + TILES_AT_ONCE));
      List<Draft> drafts = Reads.BACKGROUND.each(some.size(), Tile.WIDTH, i -> some.get(i).get());
      long[] positions = new long[drafts.size() * Tile.WIDTH];
      try (var toBases = new Appender(bases);
          var toPatches = new Appender(patches)) {
        for (int i = 0; i < positions.length; i++) {
          Draft draft = drafts.get(i / Tile.WIDTH);
          byte[] record = draft.records()[i % Tile.WIDTH];
          positions[i] =
              record.length < Rows.BYTES
                  ? Place.NONE
                  : (draft.asBases() ? toBases : toPatches).add(record);
        }
      }
      for (int i = 0; i < drafts.size(); i++) {
        place(drafts.get(i), positions, i * Tile.WIDTH);
      }
      tree.moved(drafts.stream().map(Draft::tile).toList());
    }
  }

  private static void place(Draft draft, long[] positions, int from) {
    synchronized (draft.tile()) {
      TileRows rows = draft.tile().rows();
      for (int left = draft.slots(); left != 0; left &= left - 1) {
        int slot = Integer.numberOfTrailingZeros(left);
        byte[] record = draft.records()[slot];
        TileRows.Records old = rows.records(slot);
        long at = positions[from + slot];
        int count = record.length / Rows.BYTES;
        if (isUnreadable(record)) {
          rows.setMissing(slot);
        } else if (draft.asBases()) {
          rows.setRecords(slot, new TileRows.Records(at, count, Place.NONE, 0));
        } else {
          rows.setRecords(slot, new TileRows.Records(old.baseAt(), old.baseRows(), at, count));
        }
      }
      rows.dropUnswept();
    }
  }
}
