package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.BlockRow;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.SpareTail;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.ObjectId;

/**
 * Every window of a lane. Each has a row. The recent ones are in two streams, of entries and of
 * hash tiles, and the others in {@link PackedWindows}. A void slot takes no space. One thread
 * appends entries, one seals, and any may read.
 */
public final class WindowStore implements Stored {
  /**
   * The store's state at one moment.
   *
   * @param openAt where the entries of the first unsealed window start
   */
  public record Mark(
      long sealedWindows, long tilesSize, long openAt, long entriesSize, PackedMark packed)
      implements Wire {
    public static final Mark EMPTY = new Mark(0, 0, 0, 0, PackedMark.NONE);

    /** Added to the first number. Releases that packed nothing stored no {@link PackedMark}. */
    private static final long HAS_PACKED = 1L << 48;

    public static Mark decode(Decoder in) {
      long first = in.number();
      return new Mark(
          first % HAS_PACKED,
          in.number(),
          in.number(),
          in.number(),
          first < HAS_PACKED ? PackedMark.NONE : PackedMark.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(HAS_PACKED + sealedWindows)
          .number(tilesSize)
          .number(openAt)
          .number(entriesSize)
          .put(packed);
    }
  }

  static final String ENTRIES = "entries";
  static final String TILES = "tiles";

  /** A recent file goes once all of it is packed. This is half a second at the highest load. */
  private static final long ENTRIES_FILE_BYTES = 32 << 20;

  private static final long TILES_FILE_BYTES = 8 << 20;

  public final PackedWindows packed;
  public final WrittenOff writtenOff = new WrittenOff();
  public final LostEntries lost = new LostEntries(this);
  public final LastResort lastResort = new LastResort(this);

  /** The entries of the open window, without which it cannot be sealed. */
  public final SpareTail spareEntries;

  final SegmentedFile entries;
  final SegmentedFile tiles;
  private final Table sealed;
  private final Map<Long, OpenWindow> unsealed = new ConcurrentHashMap<>();

  /** It opens though its files are cut short or lost. Reads of what they lack fail as damage. */
  public WindowStore(Directory directory, long segmentBytes, Mark mark) {
    packed =
        new PackedWindows(
            directory,
            mark.packed(),
            window -> sealed(window).root(),
            window -> sealed(window).used(),
            writtenOff);
    entries =
        SegmentedFile.withGaps(
            directory, ENTRIES, ENTRIES_FILE_BYTES, mark.packed().entriesEnd(), mark.entriesSize());
    spareEntries = new SpareTail(directory, entries);
    tiles =
        SegmentedFile.withGaps(
            directory, TILES, TILES_FILE_BYTES, mark.packed().tilesEnd(), mark.tilesSize());
    sealed =
        Table.withGaps(
            directory, "windows", segmentBytes, SealedWindow.BYTES, mark.sealedWindows());
  }

  public long sealedWindows() {
    return sealed.size();
  }

  /** A window that this store has sealed. */
  public SealedWindow sealed(long window) {
    return SealedWindow.parse(sealed.get(window));
  }

  public WindowReader reader(long window) {
    return reader(window, sealed(window));
  }

  public WindowReader reader(long window, SealedWindow sealed) {
    return new WindowReader(window, sealed.used(), recent(window, sealed), packed);
  }

  /** Drops the recent files that a durable mark has in objects. */
  public void dropPacked(Mark saved) {
    packed.noteSaved(saved.packed());
    entries.beginAt(saved.packed().entriesEnd());
    tiles.beginAt(saved.packed().tilesEnd());
  }

  /** The link that the next entry will have. */
  public long nextLink() {
    return StoredEntry.linkTo(entries.size());
  }

  public long slotOf(long link) {
    return follow(link).leaf().slot();
  }

  public boolean hasRecentFlaws() {
    return !entries.flaws().isEmpty() || !tiles.flaws().isEmpty();
  }

  /** The entries from a slot on, within its window, whether that is sealed or not. */
  public List<RawEntry> entries(long firstSlot, int limit) {
    long window = Windows.windowOf(firstSlot);
    int index = Windows.indexOf(firstSlot);
    // A seal adds the window's row before it removes the open window, so look in this order.
    OpenWindow open = unsealed.get(window);
    if (open != null) {
      int used = open.used();
      var recent = new RecentWindow(window, used, this, (_, tile) -> open.leafTile(tile));
      return new WindowReader(window, used, recent, packed).entries(index, limit);
    }
    if (window >= sealedWindows()) {
      return List.of();
    }
    SealedWindow row = sealed(window);
    List<RawEntry> found = reader(window, row).entries(index, limit);
    if (found.size() < Math.min(limit, row.used() - index) && window < packed.saved().windows()) {
      throw packed.neverComes();
    }
    return found;
  }

  /** Where the entries of the sealed windows end, unless a seal has just passed that by. */
  OptionalLong endOfSealed() {
    OpenWindow next = unsealed.get(sealedWindows());
    return next == null ? OptionalLong.empty() : OptionalLong.of(next.start());
  }

  /** Every leaf of a sealed window whose entry is held, in order. */
  public List<StoredLeaf> leaves(long window) {
    return reader(window).leaves();
  }

  /** Whether a link, which may be anybody's guess, leads to a tag's entry with this ordinal. */
  public boolean leadsTo(long link, Hash tag, long ordinal) {
    try {
      return find(StoredEntry.positionOf(link), _ -> false)
          .map(StoredEntry::leaf)
          .filter(leaf -> leaf.tag().equals(tag) && leaf.ordinal() == ordinal)
          .isPresent();
    } catch (InvalidException malformed) {
      return false;
    }
  }

  /** The same, as far as this node's own disk shows. */
  public boolean leadsToLocalEntry(long link, Hash tag, long ordinal) {
    try {
      return leadsTo(link, tag, ordinal);
    } catch (NotFetched | DamagedException notHere) {
      return false;
    }
  }

  /** For a map with no sums of its links: whether a link leads to its entry, or that is lost. */
  public boolean accepts(long link, Hash tag, long ordinal) {
    try {
      return leadsTo(link, tag, ordinal) || lost.excuses(link, tag);
    } catch (DamagedException inTheTiles) {
      return false;
    }
  }

  /** Whether a link leads into entries that cannot be read, or that the packing has given up. */
  public boolean leadsIntoLoss(long link) {
    long position = StoredEntry.positionOf(link);
    return packed.isGivenUp(position) || lost.covers(position);
  }

  /** Hashes the next window, which must be closed, and writes its tiles. */
  public SealedWindow seal(Hash countsRoot) {
    long window = sealedWindows();
    OpenWindow closed = Objects.requireNonNull(unsealed.get(window));
    long tilesAt = tiles.size();
    List<byte[]> records =
        IntStream.range(0, Math.ceilDiv(closed.used(), Tile.WIDTH))
            .mapToObj(closed::leafTile)
            .toList();
    for (int tier = 0; tier < SealedWindow.TIERS; tier++) {
      if (tier < SealedWindow.tiers(closed.used())) {
        tiles.append(records);
      }
      records = tierAbove(tier, records);
    }
    Hash root = records.isEmpty() ? Windows.voidSubtree(Windows.BITS) : Hash.of(records.getFirst());
    var result = new SealedWindow(closed.used(), root, countsRoot, tilesAt);
    sealed.append(List.of(result.toRow()));
    unsealed.remove(window);
    return result;
  }

  /**
   * For a store with no recent windows: adds an object that was made elsewhere, with its windows.
   *
   * @return the mark at which to open the store
   */
  public Mark adopt(ObjectId object, List<BlockRow> blocks, List<Seal> seals, long entriesEnd) {
    long tilesAt = packed.added().tilesEnd();
    var rows = new ArrayList<byte[]>();
    for (Seal seal : seals) {
      rows.add(new SealedWindow(seal.used(), seal.root(), seal.countsRoot(), tilesAt).toRow());
      tilesAt += SealedWindow.tilesBytes(seal.used());
    }
    sealed.append(rows);
    packed.list(object, blocks, sealedWindows(), entriesEnd, tilesAt);
    return new Mark(sealedWindows(), tilesAt, entriesEnd, entriesEnd, packed.added());
  }

  /** The records that an archive must read to open at a mark, besides {@link #spareEntries}. */
  public List<Excerpt> neededToOpen(Mark mark) {
    long rowSpan = SegmentedFile.span(SealedWindow.BYTES);
    long rowsEnd = mark.sealedWindows() * rowSpan;
    return Excerpt.of(sealed.files().getFirst(), Math.max(0, rowsEnd - rowSpan), rowsEnd).stream()
        .toList();
  }

  /**
   * Reads those records and entries.
   *
   * @throws DamagedException if one is bad
   */
  public void checkNeededToOpen(Mark mark) {
    for (long position = mark.openAt(); position < mark.entriesSize(); ) {
      position += SegmentedFile.span(entries.read(position).length);
    }
    var _ = sealed.get(Math.max(0, mark.sealedWindows() - 1), mark.sealedWindows());
  }

  @Override
  public List<SegmentedFile> files() {
    return Stream.concat(
            Stream.of(entries, tiles), Stored.filesOf(List.of(sealed, packed)).stream())
        .toList();
  }

  OpenWindow open(long window, long start) {
    var open = new OpenWindow(start);
    unsealed.put(window, open);
    return open;
  }

  /**
   * A link that was taken while its entry was lost is only a lender's word.
   *
   * @param goesOn whether the caller follows the link of an entry with this leaf too
   */
  StoredEntry follow(long link, Hash tag, Predicate<Leaf> goesOn) {
    StoredEntry stored = follow(link, entry -> goesOn.test(entry.leaf()));
    if (!stored.leaf().tag().equals(tag)) {
      throw StoredEntry.isUnknown(link)
          ? packed.neverComes()
          : new DamagedException("A link leads to another account's entry.");
    }
    return stored;
  }

  /** The sealed slot whose entry includes a position, or one shortly before it. */
  Optional<Long> slotNear(long position) {
    return position >= packed.saved().entriesEnd()
        ? lost.tileAround(position)
        : Optional.of(packed.slotNear(position));
  }

  RecentWindow recent(long window, SealedWindow sealed) {
    return new RecentWindow(
        window,
        sealed.used(),
        this,
        (tier, index) -> tiles.read(sealed.tileAt(tier, index), sealed.tileBytes(tier, index)));
  }

  /**
   * It looks among the recent entries first, since an entry is packed before it is dropped there.
   */
  private Optional<StoredEntry> find(long position, Predicate<StoredEntry> wantsPrevious) {
    return entries
        .soundRecord(position)
        .map(StoredEntry::parse)
        .or(
            () ->
                position >= 0 && position < packed.saved().entriesEnd()
                    ? packed.at(position, wantsPrevious)
                    : Optional.empty());
  }

  StoredEntry follow(long link) {
    return follow(link, _ -> false);
  }

  private StoredEntry follow(long link, Predicate<StoredEntry> wantsPrevious) {
    long position = StoredEntry.positionOf(link);
    Optional<StoredEntry> found = find(position, wantsPrevious);
    if (found.isEmpty()
        && (StoredEntry.isUnknown(link)
            || (position >= 0 && position < packed.saved().entriesEnd()))) {
      throw packed.neverComes();
    }
    return found.orElseGet(() -> StoredEntry.parse(entries.read(position)));
  }

  /** Call it on the thread that seals. */
  Mark mark(long openAt, long entriesSize) {
    return new Mark(sealedWindows(), tiles.size(), openAt, entriesSize, packed.added());
  }

  private static List<byte[]> tierAbove(int tier, List<byte[]> records) {
    var above = new ArrayList<byte[]>();
    for (int from = 0; from < records.size(); from += Tile.WIDTH) {
      var roots = new Encoder(Tile.WIDTH * Hash.BYTES);
      for (byte[] record : records.subList(from, Math.min(records.size(), from + Tile.WIDTH))) {
        roots.put(SealedWindow.tile(tier, record).root());
      }
      above.add(roots.toArray());
    }
    return above;
  }
}
