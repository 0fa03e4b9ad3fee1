package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.pack.WindowSlots;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.tree.TiledTree;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.Windows;

/** A window in the streams of entries and tiles. Its slots share their reads. */
final class RecentWindow implements WindowSlots {
  /** The stored form of a window's tiles. */
  interface TileRecords {
    byte[] read(int tier, long index);
  }

  private final long firstSlot;
  private final int used;
  private final SegmentedFile entries;
  private final TileRecords records;
  private final Subtrees tree;
  private long loadedIndex = -1;
  private byte[] loadedTile = new byte[0];
  private @Nullable List<byte[]> loadedEntries;

  RecentWindow(long window, int used, SegmentedFile entries, TileRecords records) {
    this.used = used;
    this.entries = entries;
    this.records = records;
    firstSlot = Windows.firstSlot(window);
    tree = new TiledTree(this::tile);
  }

  @Override
  public List<PlacedEntry> held(int from, int to) {
    var found = new ArrayList<PlacedEntry>();
    for (int first = from - from % Tile.WIDTH; first < to; first += Tile.WIDTH) {
      var tile = new LeafTile(leafTile(first / Tile.WIDTH));
      if (loadedEntries == null) {
        loadedEntries = entries.readAll(tile.start(), tile.end());
      }
      long position = tile.start();
      for (int index = first; index < Math.min(to, first + Tile.WIDTH); index++) {
        int entry = tile.entryOf(index - first);
        if (entry >= 0) {
          byte[] record = loadedEntries.get(entry);
          if (index >= from) {
            found.add(new PlacedEntry(firstSlot + index, position, StoredEntry.parse(record)));
          }
          position += SegmentedFile.span(record.length);
        }
      }
    }
    return found;
  }

  @Override
  public Subtrees treeAround(List<Integer> indexes) {
    return tree;
  }

  private Tile tile(int tier, long index) {
    if (tier == 0) {
      return SealedWindow.tile(tier, leafTile(index));
    }
    // Above the stored tiers there is only the root of the tile below, and voids.
    return SealedWindow.tile(
        tier,
        tier < SealedWindow.tiers(used)
            ? records.read(tier, index)
            : tile(tier - 1, 0).root().raw());
  }

  private byte[] leafTile(long index) {
    if (index != loadedIndex) {
      loadedTile = records.read(0, index);
      loadedIndex = index;
      loadedEntries = null;
    }
    return loadedTile;
  }
}
