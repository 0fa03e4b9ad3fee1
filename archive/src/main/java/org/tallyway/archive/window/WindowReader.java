package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.tree.TiledTree;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/** Reads one window for one request, so that its slots share their tiles. For one thread. */
public final class WindowReader {
  /** The stored form of a window's tiles. */
  interface TileRecords {
    byte[] read(int tier, long index);
  }

  private final int used;
  private final SegmentedFile entries;
  private final TileRecords records;
  private final Subtrees tree;
  private final Map<Long, byte[]> leafTiles = new HashMap<>();
  private int loadedTile = -1;
  private List<byte[]> loadedEntries = List.of();

  WindowReader(int used, SegmentedFile entries, TileRecords records) {
    this.used = used;
    this.entries = entries;
    this.records = records;
    tree = new TiledTree(this::tile);
  }

  /** What stands at an index, unless it is unused or only its hash is held. */
  public Optional<RawEntry> entry(int index) {
    return stored(index).map(StoredEntry::raw);
  }

  Optional<StoredEntry> stored(int index) {
    if (index >= used) {
      return Optional.empty();
    }
    var tile = new LeafTile(leafTile(index / Tile.WIDTH));
    int entry = tile.entryOf(index % Tile.WIDTH);
    if (entry < 0) {
      return Optional.empty();
    }
    if (loadedTile != index / Tile.WIDTH) {
      loadedEntries = entries.readAll(tile.start(), tile.end());
      loadedTile = index / Tile.WIDTH;
    }
    return Optional.of(StoredEntry.parse(loadedEntries.get(entry)));
  }

  /**
   * Up to {@code limit} entries from an index on, ending at the first that is unused or not held.
   */
  public List<RawEntry> entries(int firstIndex, int limit) {
    var found = new ArrayList<RawEntry>();
    while (found.size() < limit) {
      Optional<RawEntry> next = entry(firstIndex + found.size());
      if (next.isEmpty()) {
        break;
      }
      found.add(next.get());
    }
    return found;
  }

  /** Every leaf whose entry is held, in order. */
  List<StoredLeaf> leaves(long firstSlot) {
    var leaves = new ArrayList<StoredLeaf>();
    for (int first = 0; first < used; first += Tile.WIDTH) {
      var tile = new LeafTile(records.read(0, first / Tile.WIDTH));
      List<byte[]> held = entries.readAll(tile.start(), tile.end());
      long position = tile.start();
      for (int slot = 0; slot < tile.size(); slot++) {
        if (tile.entryOf(slot) >= 0) {
          byte[] record = held.get(tile.entryOf(slot));
          Bytes leaf = StoredEntry.parse(record).raw().leaf();
          leaves.add(new StoredLeaf(firstSlot + first + slot, leaf, position));
          position += SegmentedFile.span(record.length);
        }
      }
    }
    return leaves;
  }

  /** The leaf at an index, which is a void past the used slots. Empty if only its hash is held. */
  public Optional<Bytes> leaf(int index) {
    return index >= used ? Optional.of(Windows.VOID_LEAF) : entry(index).map(RawEntry::leaf);
  }

  /** Whether these bytes are the leaf at a used index. It reads no entry. */
  public boolean holds(int index, Bytes leaf) {
    return index < used && tree.hash(0, index).equals(Merkle.leaf(leaf.array()));
  }

  /** A sealed window's proof for some of its leaves. */
  public WindowProof prove(List<WindowProof.Placed> leaves) {
    return WindowProof.of(leaves, used, tree);
  }

  /** A sealed window's 20 hashes from a slot to its root, leaf first. */
  public List<Hash> path(int index) {
    return Merkle.inclusionPath(index, Windows.SIZE, Windows.withVoids(used, tree));
  }

  /** A sealed window's frontier. */
  public Frontier frontier() {
    return Frontier.of(used, tree);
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
    return leafTiles.computeIfAbsent(index, _ -> records.read(0, index));
  }
}
