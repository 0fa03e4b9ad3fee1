package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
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

  /** An object of under 30,000 decisions is packed in one go. */
  private static final long SMALL_TILE_BYTES = 1 << 20;

  /** What one call of {@link #packSome} has come to. */
  public enum Step {
    /** The windows fill no object. */
    IDLE,
    /** The object in hand needs more. */
    PART,
    OBJECT
  }

  /** The object that is being written, and how far it has come. */
  private final class InHand {
    final PackedWindows.Draft object;
    final TileSalvage salvage = new TileSalvage(store);
    final long endWindow;
    final boolean isSmall;
    long nextSlot;
    long entriesEnd;

    InHand(PackedMark before, long endWindow) {
      this.endWindow = endWindow;
      isSmall = tilesEndOf(endWindow - 1) - before.tilesEnd() < SMALL_TILE_BYTES;
      nextSlot = Windows.firstSlot(before.windows());
      entriesEnd = before.entriesEnd();
      object = store.packed.draft();
    }
  }

  private final WindowStore store;
  private final long leastTileBytes;
  private @Nullable InHand inHand;

  /** Whether the object in hand lacks an entry that another copy may have. */
  private boolean awaitsOthers;

  public Packer(WindowStore store, long leastTileBytes) {
    this.store = store;
    this.leastTileBytes = leastTileBytes;
  }

  /**
   * Packs up to so many more blocks, or all of a small object. It begins an object only if the
   * first few windows fill one and leave some over.
   *
   * @throws DamagedException at a bad record, which is then among the flaws. The object in hand is
   *     given up.
   */
  public synchronized Step packSome(long windows, int blocks) {
    InHand now = inHand;
    if (now == null) {
      PackedMark before = store.packed.added();
      Optional<Long> end = endOfNext(before, windows);
      if (end.isEmpty()) {
        return Step.IDLE;
      }
      awaitsOthers = false;
      now = new InHand(before, end.get());
    }
    inHand = null;
    try {
      if (!addBlocks(now, now.isSmall ? Integer.MAX_VALUE : blocks)) {
        inHand = now;
        return Step.PART;
      }
      // A write-off that has come meanwhile may end the object sooner on every other node.
      if (!endOfNext(store.packed.added(), windows).equals(Optional.of(now.endWindow))) {
        return Step.PART;
      }
      finish(now);
      return Step.OBJECT;
    } finally {
      if (inHand == null) {
        now.object.close();
      }
    }
  }

  public synchronized boolean hasObjectInHand() {
    return inHand != null;
  }

  /** Drops the object in hand, if there is one. */
  public synchronized void abandon() {
    if (inHand != null) {
      inHand.object.close();
      inHand = null;
    }
  }

  /** Whether the windows would fill the largest object more than twice. */
  public boolean isFarBehind(long windows) {
    return windows > 0
        && store.sealed(windows - 1).tilesAt() - store.packed.added().tilesEnd()
            > 2 * MOST_TILE_BYTES;
  }

  /** Says whether the object then has all of its blocks. */
  private boolean addBlocks(InHand now, int most) {
    int left = most;
    for (long window = Windows.windowOf(now.nextSlot); window < now.endWindow; window++) {
      SealedWindow sealed = store.sealed(window);
      Subtrees tree = now.salvage.tree(window);
      for (;
          now.nextSlot < Windows.firstSlot(window) + sealed.used();
          now.nextSlot += Block.SLOTS) {
        if (left-- == 0) {
          return false;
        }
        now.entriesEnd = packBlock(now.nextSlot, sealed, tree, now.salvage, now.object);
      }
      now.nextSlot = Windows.firstSlot(window + 1);
    }
    return true;
  }

  private void finish(InHand now) {
    if (awaitsOthers) {
      throw new DamagedException(
          "Some entries cannot be read, and are left out only once they are written off, and every peer and watch has been asked for them.");
    }
    now.object.finish(now.endWindow, now.entriesEnd, tilesEndOf(now.endWindow - 1));
  }

  private long tilesEndOf(long window) {
    SealedWindow sealed = store.sealed(window);
    return sealed.tilesAt() + SealedWindow.tilesBytes(sealed.used());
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
