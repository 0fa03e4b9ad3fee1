package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.pack.WindowSlots;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.tree.TiledTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;

/** A window in the streams of entries and tiles. Its slots share their reads. */
final class RecentWindow implements WindowSlots {
  /** The stored form of a window's tiles. */
  interface TileRecords {
    byte[] read(int tier, long index);
  }

  private final long firstSlot;
  private final int used;
  private final WindowStore store;
  private final TileRecords records;
  private final Subtrees tree;
  private long loadedIndex = -1;
  private byte[] loadedTile = new byte[0];
  private @Nullable List<byte[]> loadedEntries;
  private @Nullable List<StoredLeaf> loadedSound;

  RecentWindow(long window, int used, WindowStore store, TileRecords records) {
    this.used = used;
    this.store = store;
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
        try {
          loadedEntries = store.entries.readAll(tile.start(), tile.end());
        } catch (DamagedException damage) {
          found.addAll(
              besideDamage(tile, first, Math.max(from, first), Math.min(to, first + tile.size()))
                  .orElseThrow(() -> damage));
          continue;
        }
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

  /** Some entries of a tile that has a bad record, if each of them is sound. */
  private Optional<List<PlacedEntry>> besideDamage(LeafTile tile, int first, int from, int to) {
    if (to - from == tile.size()) {
      return Optional.empty();
    }
    if (loadedSound == null) {
      loadedSound = store.lost.readableIn(tile, firstSlot + first);
    }
    var found = new ArrayList<PlacedEntry>();
    for (StoredLeaf leaf : loadedSound) {
      int index = Windows.indexOf(leaf.slot());
      if (index == from + found.size()
          && index < to
          && tile.hash(index - first).equals(Merkle.leaf(leaf.bytes().array()))) {
        StoredEntry stored = StoredEntry.parse(store.entries.read(leaf.position()));
        found.add(new PlacedEntry(leaf.slot(), leaf.position(), stored));
      }
    }
    return found.size() == to - from ? Optional.of(found) : Optional.empty();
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
      loadedSound = null;
    }
    return loadedTile;
  }
}
