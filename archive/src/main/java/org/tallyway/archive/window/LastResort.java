package org.tallyway.archive.window;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.archive.store.Flaw;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.window.Windows;

/**
 * Says which unreadable entries a replica has sought in every other copy, as it must before they
 * are written off, and again before it packs without them. It names a tile of entries by its first
 * slot. Any thread may use it.
 */
public final class LastResort {
  /** How many records one {@link #lend} gives at most. */
  public static final int MOST_LENT = Tile.WIDTH + SealedWindow.TIERS;

  private final WindowStore store;
  private final NavigableSet<Long> wanted = new ConcurrentSkipListSet<>();
  private final Set<Long> sought = ConcurrentHashMap.newKeySet();
  private final Set<Long> soughtWithoutAWatch = ConcurrentHashMap.newKeySet();
  private volatile boolean hasOtherCopies;

  LastResort(WindowStore store) {
    this.store = store;
  }

  /** From now on, nothing of a tile is given up until the owner says that it {@link #wasSought}. */
  public void seekFirst() {
    hasOtherCopies = true;
  }

  /** The next tile for which a survey or the packing waits. */
  public Optional<Long> wanted() {
    return wanted.stream().findFirst();
  }

  public void wasSought(long tile, boolean everyWatchAnswered) {
    if (everyWatchAnswered) {
      soughtWithoutAWatch.remove(tile);
    } else {
      soughtWithoutAWatch.add(tile);
    }
    sought.add(tile);
    wanted.remove(tile);
  }

  /**
   * Every entry of a tile that can be read here, packed or not, and the recent tiles over it. It is
   * empty if the window is not sealed here yet.
   */
  public Optional<List<Excerpt>> lend(long tile) {
    long window = Windows.windowOf(tile);
    int first = Windows.indexOf(tile);
    if (window >= store.sealedWindows()) {
      return Optional.empty();
    }
    SealedWindow sealed = store.sealed(window);
    if (!isPacked(window)) {
      List<Excerpt> recent =
          Stream.concat(
                  tilesOver(sealed, first),
                  new TileSalvage(store)
                      .readableIn(tile).stream()
                          .map(
                              leaf ->
                                  excerpt(leaf.position(), store.entries.read(leaf.position()))))
              .toList();
      // Files that were dropped meanwhile would pass for lost entries.
      return Optional.of(recent).filter(_ -> !isPacked(window));
    }
    return Optional.of(
        store.reader(window).held(first, Math.min(sealed.used(), first + Tile.WIDTH)).stream()
            .map(entry -> excerpt(entry.position(), entry.stored().toRecord()))
            .toList());
  }

  /** A copy that lacked an entry may have been restored since. */
  void forgetSought() {
    sought.clear();
  }

  /** Whether a tile's unreadable entries are nowhere else. If that is not known, it is wanted. */
  boolean isBeyondHelp(long tile) {
    if (!hasOtherCopies || sought.contains(tile)) {
      return true;
    }
    wanted.add(tile);
    return false;
  }

  /** Whether a watch stayed silent when the tile was last sought, and so may have its entries. */
  boolean wasWatchSilentOn(long tile) {
    return soughtWithoutAWatch.contains(tile);
  }

  private Stream<Excerpt> tilesOver(SealedWindow sealed, int index) {
    return IntStream.range(0, SealedWindow.tiers(sealed.used()))
        .mapToObj(tier -> sealed.tileAt(tier, index >> ((tier + 1) * Tile.HEIGHT)))
        .flatMap(
            at ->
                store.tiles.soundRecord(at).stream()
                    .map(record -> new Excerpt(new Flaw(WindowStore.TILES, at), List.of(record))));
  }

  private boolean isPacked(long window) {
    return window < store.packed.saved().windows();
  }

  private static Excerpt excerpt(long position, byte[] record) {
    return new Excerpt(new Flaw(WindowStore.ENTRIES, position), List.of(record));
  }
}
