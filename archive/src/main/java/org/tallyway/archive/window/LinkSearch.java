package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.archive.pack.BlockSpan;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;

/**
 * Turns another archive's links into this one's. A watch keeps less room for an entry that was lost
 * before it got it, so its later links fall short by that much. For one refill on one thread.
 */
final class LinkSearch {
  /** A full window. It bounds what false links can cost. */
  private static final int MOST_TILES = Windows.SIZE / Tile.WIDTH;

  /** A read may wait for a store only so often, and this lets it for each entry of a tile. */
  private static final int FEW_PACKED_TILES = 16;

  private final WindowStore store;
  private final TileSalvage tiles;
  private final Map<Long, Optional<Long>> bySlot = new HashMap<>();
  private int tilesLeft = MOST_TILES;
  private int packedTilesForEach = MOST_TILES;
  private long lastShift;
  private long endSlot = Long.MAX_VALUE;
  private long endPosition = Long.MAX_VALUE;

  LinkSearch(WindowStore store) {
    this.store = store;
    tiles = new TileSalvage(store);
  }

  /** Has each search end soon, where a long one would make the whole refill fail. */
  void keepNear() {
    packedTilesForEach = FEW_PACKED_TILES;
  }

  /** Keeps it out of a block that cannot be read, and of all that follows. */
  LinkSearch before(BlockSpan block) {
    endSlot = block.firstSlot();
    endPosition = block.position();
    return this;
  }

  /** The link to the entry before this one of its account, if this archive shows where that lay. */
  Optional<Long> linkOf(StoredEntry theirs) {
    return bySlot.computeIfAbsent(theirs.leaf().slot(), _ -> find(theirs));
  }

  private Optional<Long> find(StoredEntry theirs) {
    Leaf leaf = theirs.leaf();
    Optional<Long> found =
        Stream.of(theirs.previous(), theirs.previous() + lastShift)
            .filter(link -> StoredEntry.positionOf(link) < endPosition)
            .filter(link -> store.leadsTo(link, leaf.tag(), leaf.ordinal() - 1))
            .findFirst()
            .or(() -> searchFrom(StoredEntry.positionOf(theirs.previous()), leaf));
    found.ifPresent(link -> lastShift = link - theirs.previous());
    return found;
  }

  /**
   * A watch that lacks the entry before links to an earlier one. If only one slot since that cannot
   * be read here, it must hold the entry.
   */
  private Optional<Long> searchFrom(long position, Leaf next) {
    List<Long> lost = new ArrayList<>();
    boolean seesAll = position < 0;
    if (position >= endPosition || (seesAll && isFarFromTheFirst(next.slot()))) {
      return Optional.empty();
    }
    int packedLeft = packedTilesForEach;
    for (Optional<Long> tile = tileNear(Math.max(0, position));
        tile.isPresent() && tile.get() < Math.min(next.slot(), endSlot);
        tile = tiles.after(tile.get())) {
      if (tilesLeft-- <= 0 || (isPacked(tile.get()) && packedLeft-- <= 0)) {
        return Optional.empty();
      }
      var readable = new ArrayDeque<>(leavesIn(tile.get()));
      long end = Math.min(next.slot(), tiles.endOf(tile.get()));
      for (long slot = tile.get(); slot < end; slot++) {
        if (readable.isEmpty() || readable.getFirst().slot() != slot) {
          lost.add(slot);
          continue;
        }
        StoredLeaf stored = readable.removeFirst();
        Optional<Leaf> own =
            Leaf.wellFormed(stored.bytes(), slot).filter(leaf -> leaf.tag().equals(next.tag()));
        if (own.filter(leaf -> leaf.ordinal() == next.ordinal() - 1).isPresent()) {
          return Optional.of(stored.link());
        } else if (own.isPresent()) {
          seesAll = true;
          lost.clear();
        }
      }
    }
    return seesAll && lost.size() == 1
        ? startOf(lost.getFirst()).map(StoredEntry::linkTo)
        : Optional.empty();
  }

  private boolean isFarFromTheFirst(long slot) {
    return store.sealed(Windows.windowOf(slot)).tilesAt() > SealedWindow.tilesBytes(Windows.SIZE);
  }

  private boolean isPacked(long slot) {
    return Windows.windowOf(slot) < store.packed.saved().windows();
  }

  /** For a lost entry that is the first, or follows one that can be read. */
  private Optional<Long> startOf(long slot) {
    if (!isPacked(slot)) {
      return tiles.sureStart(slot).stream().boxed().findFirst();
    }
    long window = Windows.windowOf(slot);
    int end = Windows.indexOf(slot);
    while (end == 0 && window > 0) {
      end = store.sealed(--window).used();
    }
    return end == 0
        ? Optional.of(0L)
        : store.reader(window).held(end - 1, end).stream()
            .map(before -> before.position() + before.stored().span())
            .findFirst();
  }

  private Optional<Long> tileNear(long position) {
    return store.slotNear(position).map(slot -> slot - slot % Tile.WIDTH);
  }

  private List<StoredLeaf> leavesIn(long tile) {
    long window = Windows.windowOf(tile);
    if (!isPacked(tile)) {
      return tiles.readableIn(tile);
    }
    int first = Windows.indexOf(tile);
    return store
        .reader(window)
        .leaves(first, Math.min(store.sealed(window).used(), first + Tile.WIDTH));
  }
}
