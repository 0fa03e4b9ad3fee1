package org.tallyway.archive.window;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

  private final WindowStore store;
  private final TileSalvage tiles;
  private int tilesLeft = MOST_TILES;
  private long lastShift;

  LinkSearch(WindowStore store, TileSalvage tiles) {
    this.store = store;
    this.tiles = tiles;
  }

  /** The link to the entry before this one of its account, if that can be read here. */
  Optional<Long> linkOf(StoredEntry theirs) {
    Leaf leaf = theirs.leaf();
    Optional<Long> found =
        Stream.of(theirs.previous(), theirs.previous() + lastShift)
            .filter(link -> store.leadsTo(link, leaf.tag(), leaf.ordinal() - 1))
            .findFirst()
            .or(() -> searchFrom(StoredEntry.positionOf(theirs.previous()), leaf));
    found.ifPresent(link -> lastShift = link - theirs.previous());
    return found;
  }

  private Optional<Long> searchFrom(long position, Leaf next) {
    for (Optional<Long> tile = tileNear(position);
        tile.isPresent() && tile.get() < next.slot() && tilesLeft-- > 0;
        tile = tiles.after(tile.get())) {
      for (StoredLeaf stored : leavesIn(tile.get())) {
        Optional<Leaf> own =
            Leaf.wellFormed(stored.bytes(), stored.slot())
                .filter(leaf -> leaf.tag().equals(next.tag()));
        if (own.filter(leaf -> leaf.ordinal() == next.ordinal() - 1).isPresent()) {
          return Optional.of(stored.link());
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Long> tileNear(long position) {
    if (position >= store.packed.saved().entriesEnd()) {
      return store.lost.tileAround(position);
    }
    return Optional.of(position)
        .filter(at -> at >= 0)
        .map(store.packed::slotNear)
        .map(slot -> slot - slot % Tile.WIDTH);
  }

  private List<StoredLeaf> leavesIn(long tile) {
    long window = Windows.windowOf(tile);
    if (window >= store.packed.saved().windows()) {
      return tiles.readableIn(tile);
    }
    int first = Windows.indexOf(tile);
    return store
        .reader(window)
        .held(first, Math.min(store.sealed(window).used(), first + Tile.WIDTH))
        .stream()
        .map(entry -> new StoredLeaf(entry.slot(), entry.stored().raw().leaf(), entry.position()))
        .toList();
  }
}
