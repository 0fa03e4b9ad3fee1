package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockWriter;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.runtime.store.DamagedException;

/**
 * Turns the oldest recent windows into the next object. Where an object ends follows from the
 * windows' sizes and the write-offs alone, so every node of a lane makes the same bytes, whenever
 * it comes to them.
 */
public final class Packer {
  /**
   * The least that an object holds, as bytes of tiles, of which a decision has 34. So a young log's
   * objects hold about 4,000 decisions. Every node of a deployment must use the same.
   */
  public static final long LEAST_TILE_BYTES = 128 << 10;

  /** A million decisions, which keeps 150 billion in 150,000 objects. */
  private static final long MOST_TILE_BYTES = 32 << 20;

  /** Between those, an object is this part of the history before it. */
  private static final int GROWTH = 64;

  private final WindowStore store;
  private final long leastTileBytes;

  /** Whether the object in hand lacks an entry that another copy may have. */
  private boolean awaitsOthers;

  public Packer(WindowStore store, long leastTileBytes) {
    this.store = store;
    this.leastTileBytes = leastTileBytes;
  }

  /**
   * Adds an object, if the first few windows fill one and leave some over, and says whether it did.
   * It gives up as soon as {@code goesOn} is false.
   *
   * @throws DamagedException at a bad record, which is then among the flaws
   */
  public synchronized boolean packNext(long windows, BooleanSupplier goesOn) {
    PackedMark before = store.packed.added();
    Optional<Long> next = endOfNext(before, windows);
    if (next.isEmpty()) {
      return false;
    }
    long end = next.get();
    long entriesEnd = before.entriesEnd();
    awaitsOthers = false;
    var salvage = new TileSalvage(store);
    try (PackedWindows.Draft object = store.packed.draft()) {
      for (long window = before.windows(); window < end; window++) {
        SealedWindow sealed = store.sealed(window);
        Subtrees tree = salvage.tree(window);
        for (int first = 0; first < sealed.used(); first += Block.SLOTS) {
          if (!goesOn.getAsBoolean()) {
            return false;
          }
          entriesEnd = packBlock(Windows.firstSlot(window) + first, sealed, tree, salvage, object);
        }
      }
      if (awaitsOthers) {
        throw new DamagedException(
            "Some entries cannot be read, and are left out only once they are written off, and every peer and watch has been asked for them.");
      }
      SealedWindow last = store.sealed(end - 1);
      object.finish(end, entriesEnd, last.tilesAt() + SealedWindow.tilesBytes(last.used()));
    }
    return true;
  }

  /** Every replica stands before the same lost entry, so a write-off's end keeps them alike. */
  private Optional<Long> endOfNext(PackedMark before, long windows) {
    long full = fullAt(before.tilesEnd(), leastTileBytes);
    Optional<Long> early =
        store.writtenOff.objectEndAfter(before.windows()).filter(end -> end <= windows);
    if (windows <= before.windows() || store.sealed(windows - 1).tilesAt() < full) {
      return early;
    }
    long usual =
        before.windows()
            + Bisection.first(
                windows - before.windows(),
                later -> store.sealed(before.windows() + later).tilesAt() >= full);
    return Optional.of(Math.min(usual, early.orElse(usual)));
  }

  /** False while it would only meet a flaw that is known. */
  public boolean mayGoOn() {
    return !store.hasRecentFlaws()
        || (store.writtenOff.hasAnyIn(store.packed.added().windows(), store.sealedWindows())
            && store.lastResort.wanted().isEmpty());
  }

  /** Where the object that begins at a window ends, if every window has so many entries. */
  public static long endOfObject(long firstWindow, int used) {
    long each = SealedWindow.tilesBytes(used);
    return Math.ceilDiv(fullAt(firstWindow * each, LEAST_TILE_BYTES), each);
  }

  private static long fullAt(long tilesAt, long leastTileBytes) {
    return tilesAt + Math.clamp(tilesAt / GROWTH, leastTileBytes, MOST_TILE_BYTES);
  }

  /** Returns where the block's entries end. */
  private long packBlock(
      long firstSlot,
      SealedWindow sealed,
      Subtrees tree,
      TileSalvage salvage,
      PackedWindows.Draft object) {
    long end = firstSlot + Math.min(sealed.used() - Windows.indexOf(firstSlot), Block.SLOTS);
    List<LeafTile> tiles =
        LongStream.iterate(firstSlot, slot -> slot < end, slot -> slot + Tile.WIDTH)
            .mapToObj(salvage::leafTile)
            .toList();
    long position = tiles.getFirst().start();
    var block = new BlockWriter(firstSlot, position);
    recordsOf(position, tiles.getLast().end())
        .filter(_ -> !salvage.hasRebuiltAny() || tiles.stream().noneMatch(LeafTile::lacksHashes))
        .ifPresentOrElse(
            records -> addAll(tiles, records.iterator(), block),
            () -> addReadable(tiles, firstSlot, block));
    byte[] bytes = block.finish(sealed.used(), tree);
    if (salvage.hasRebuiltAny()) {
      Block.check(bytes, sealed.root());
    }
    object.add(firstSlot, position, bytes);
    return tiles.getLast().end();
  }

  /** Empty if some are bad. */
  private Optional<List<byte[]>> recordsOf(long from, long to) {
    try {
      return Optional.of(store.entries.readAll(from, to));
    } catch (DamagedException nowAmongTheFlaws) {
      return Optional.empty();
    }
  }

  private void addReadable(List<LeafTile> tiles, long firstSlot, BlockWriter block) {
    long window = Windows.windowOf(firstSlot);
    if (!store.writtenOff.hasAnyIn(window)) {
      throw new DamagedException("An entry of window " + window + " cannot be read.");
    }
    long slot = firstSlot;
    for (LeafTile tile : tiles) {
      Queue<StoredLeaf> readable = new ArrayDeque<>(store.lost.readableIn(tile, slot));
      for (int index = 0; index < tile.size(); index++, slot++) {
        StoredLeaf next = readable.peek();
        if (next != null && next.slot() == slot) {
          block.add(checked(store.entries.read(readable.remove().position()), tile.hash(index)));
        } else {
          awaitsOthers |=
              !store.lastResort.isBeyondHelp(slot - index) || !store.writtenOff.has(slot);
          block.addHash(tile.hash(index), next == null ? tile.end() : next.position());
        }
      }
    }
  }

  private static void addAll(List<LeafTile> tiles, Iterator<byte[]> records, BlockWriter block) {
    for (LeafTile tile : tiles) {
      for (int slot = 0; slot < tile.size(); slot++) {
        if (tile.entryOf(slot) < 0) {
          block.addHash(tile.hash(slot), block.position());
        } else {
          block.add(checked(records.next(), tile.hash(slot)));
        }
      }
    }
  }

  /** The object will be the only form of the entry, so it must be sure to read back. */
  private static StoredEntry checked(byte[] record, Hash leaf) {
    StoredEntry entry = StoredEntry.parse(record);
    if (entry.span() != SegmentedFile.span(record.length)
        || !Merkle.leaf(entry.raw().leaf().array()).equals(leaf)) {
      throw new DamagedException("An entry is not the one that its tile holds.");
    }
    return entry;
  }
}
