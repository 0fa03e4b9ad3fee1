package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * Every window of a lane in three streams: the entries, the hash tiles, and a row for each window.
 * A void slot takes no space. One thread appends entries, one seals, and any may read.
 */
public final class WindowStore implements Stored {
  /**
   * The store's state at one moment.
   *
   * @param openAt where the entries of the first unsealed window start
   */
  public record Mark(long sealedWindows, long tilesSize, long openAt, long entriesSize)
      implements Wire {
    public static final Mark EMPTY = new Mark(0, 0, 0, 0);

    public static Mark decode(Decoder in) {
      return new Mark(in.number(), in.number(), in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(sealedWindows).number(tilesSize).number(openAt).number(entriesSize);
    }
  }

  public final LostEntries lost = new LostEntries(this);
  final SegmentedFile entries;
  final SegmentedFile tiles;
  private final Table sealed;
  private final Map<Long, OpenWindow> unsealed = new ConcurrentHashMap<>();

  /** It opens though its files are cut short or lost. Reads of what they lack fail as damage. */
  public WindowStore(Directory directory, long segmentBytes, Mark mark) {
    entries = SegmentedFile.withGaps(directory, "entries", segmentBytes, mark.entriesSize());
    tiles = SegmentedFile.withGaps(directory, "tiles", segmentBytes, mark.tilesSize());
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

  public WindowReader reader(SealedWindow window) {
    return new WindowReader(
        window.used(),
        entries,
        (tier, index) -> tiles.read(window.tileAt(tier, index), window.tileBytes(tier, index)));
  }

  /** The entries from a slot on, within its window, whether that is sealed or not. */
  public List<RawEntry> entries(long firstSlot, int limit) {
    long window = Windows.windowOf(firstSlot);
    int index = Windows.indexOf(firstSlot);
    // A seal adds the window's row before it removes the open window, so look in this order.
    OpenWindow open = unsealed.get(window);
    if (open != null) {
      return new WindowReader(open.used(), entries, (_, tile) -> open.leafTile(tile))
          .entries(index, limit);
    }
    return window < sealedWindows() ? reader(sealed(window)).entries(index, limit) : List.of();
  }

  /** Every leaf of a sealed window whose entry is held, in order. */
  public List<StoredLeaf> leaves(long window) {
    return reader(sealed(window)).leaves(Windows.firstSlot(window));
  }

  /** Whether a link, which may be anybody's guess, leads to a tag's entry with this ordinal. */
  public boolean leadsTo(long link, Hash tag, long ordinal) {
    try {
      return entries
          .soundRecord(StoredEntry.positionOf(link))
          .map(record -> StoredEntry.parse(record).leaf())
          .filter(leaf -> leaf.tag().equals(tag) && leaf.ordinal() == ordinal)
          .isPresent();
    } catch (InvalidException malformed) {
      return false;
    }
  }

  /** Whether a borrowed link may be used: it {@link #leadsTo} its entry, or that is lost. */
  public boolean accepts(long link, Hash tag, long ordinal) {
    try {
      return leadsTo(link, tag, ordinal) || lost.excuses(link, tag);
    } catch (DamagedException inTheTiles) {
      return false;
    }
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

  /** The records that an archive must read to open at a mark, unless they are very many. */
  public List<Excerpt> neededToOpen(Mark mark) {
    long rowSpan = SegmentedFile.span(SealedWindow.BYTES);
    long rowsEnd = mark.sealedWindows() * rowSpan;
    return Stream.of(
            Excerpt.of(entries, mark.openAt(), mark.entriesSize()),
            Excerpt.of(sealed.files().getFirst(), Math.max(0, rowsEnd - rowSpan), rowsEnd))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Reads those records.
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
    return List.of(entries, tiles, sealed.files().getFirst());
  }

  OpenWindow open(long window, long start) {
    var open = new OpenWindow(start);
    unsealed.put(window, open);
    return open;
  }

  /** A link that was taken while its entry was lost is only a lender's word. */
  StoredEntry follow(long link, Hash tag) {
    StoredEntry stored = follow(link);
    if (!stored.leaf().tag().equals(tag)) {
      throw new DamagedException("A link leads to another account's entry.");
    }
    return stored;
  }

  StoredEntry follow(long link) {
    return StoredEntry.parse(entries.read(StoredEntry.positionOf(link)));
  }

  /** Call it on the thread that seals. */
  Mark mark(long openAt, long entriesSize) {
    return new Mark(sealedWindows(), tiles.size(), openAt, entriesSize);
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
