package org.tallyway.archive.window;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/**
 * The sealed entries that cannot be read. The repair of the counts waits for them while they are
 * being refilled, and then does without them: the sealed root proves a count, so an entry that
 * nobody has need not stop the lane. Any thread may use it.
 */
public final class LostEntries {
  /** Long enough to ask each peer and watch twice. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A borrowed link that leads into damage, and how many loans in turn have brought no better. */
  private record Doubt(long lastLoan, int loans, long acceptedLink) {}

  private final WindowStore store;
  private final Map<Hash, Doubt> doubts = new HashMap<>();
  private List<Long> flaws = List.of();
  private long changedAtNanos;
  private volatile boolean givenUp;
  private long loan;
  private int lenders = Integer.MAX_VALUE;

  LostEntries(WindowStore store) {
    this.store = store;
  }

  /** Notes whether a refill is under way. It reads nothing. */
  public synchronized void review(long nowNanos) {
    List<Long> known = store.entries.flaws();
    if (!known.equals(flaws)) {
      flaws = known;
      changedAtNanos = nowNanos;
    }
    givenUp = !known.isEmpty() && nowNanos - changedAtNanos > PATIENCE_NANOS;
    if (known.isEmpty()) {
      doubts.clear();
    }
  }

  /** Whether some entries cannot be read, and none has been refilled for a long while. */
  public boolean areGivenUp() {
    return givenUp;
  }

  /** Says that the next of this many lenders is asked for the links that failed their checks. */
  public synchronized void askingNextOf(int lenders) {
    this.lenders = lenders;
    loan++;
  }

  /**
   * Whether to take a link that fails its check. It must lead into entries that are given up, and
   * every lender must have had its turn to offer one that passes.
   */
  boolean excuses(long link, Hash tag) {
    return covers(StoredEntry.positionOf(link)) && outlastsEveryLender(link, tag);
  }

  private synchronized boolean outlastsEveryLender(long link, Hash tag) {
    Doubt old = doubts.getOrDefault(tag, new Doubt(-1, 0, 0));
    int loans = old.loans() + (old.lastLoan() == loan ? 0 : 1);
    long accepted = givenUp && loans > lenders ? link : old.acceptedLink();
    doubts.put(tag, new Doubt(loan, loans, accepted));
    return accepted == link;
  }

  /** A sealed window's leaves. Damage fails the read until it is given up, and is then left out. */
  public List<StoredLeaf> otherLeaves(long window) {
    if (!givenUp || window < store.packed.saved().windows()) {
      return store.leaves(window);
    }
    SealedWindow sealed = store.sealed(window);
    var leaves = new ArrayList<StoredLeaf>();
    boolean inGap = false;
    for (int first = 0; first < sealed.used(); first += Tile.WIDTH) {
      LeafTile tile = leafTile(sealed, first / Tile.WIDTH);
      // Searching every byte of a long gap would take minutes.
      long slot = Windows.firstSlot(window) + first;
      boolean isAllLost =
          store.writtenOff.hasAnyIn(window)
              ? store.writtenOff.hasAll(slot, slot + tile.size())
              : inGap && store.entries.soundRecord(tile.start()).isEmpty();
      if (!isAllLost) {
        inGap = !leaves.addAll(readableIn(tile, slot));
      }
    }
    return leaves;
  }

  List<StoredLeaf> readableIn(LeafTile tile, long firstSlot) {
    return Stream.iterate(
            nextReadable(tile.start(), tile.end()),
            Optional::isPresent,
            last ->
                last.map(StoredLeaf::position)
                    .flatMap(
                        at ->
                            nextReadable(
                                at + SegmentedFile.span(store.entries.read(at).length),
                                tile.end())))
        .map(Optional::orElseThrow)
        .filter(leaf -> leaf.slot() >= firstSlot && leaf.slot() < firstSlot + tile.size())
        .toList();
  }

  /** A bad record's length is not known, so the next sound one is searched for. */
  Optional<StoredLeaf> nextReadable(long from, long to) {
    if (to > from && store.entries.isInOneGap(from, to - 1)) {
      return Optional.empty();
    }
    return LongStream.range(from, to)
        .mapToObj(at -> store.entries.soundRecord(at).flatMap(record -> leafIn(record, at)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<StoredLeaf> leafIn(byte[] record, long position) {
    try {
      Bytes bytes = StoredEntry.parse(record).raw().leaf();
      long slot = Decoder.parse(bytes.array(), Leaf::decode).slot();
      return Leaf.wellFormed(bytes, slot).map(_ -> new StoredLeaf(slot, bytes, position));
    } catch (InvalidException noEntry) {
      return Optional.empty();
    }
  }

  /** Whether a position lies at or behind a bad record of its tile, which is noted as a flaw. */
  boolean covers(long position) {
    Optional<Long> slot = position < 0 ? Optional.empty() : tileAround(position);
    if (slot.isEmpty() || store.entries.soundRecord(position).isPresent()) {
      return false;
    }
    SealedWindow sealed = store.sealed(Windows.windowOf(slot.get()));
    long start = leafTile(sealed, Windows.indexOf(slot.get()) / Tile.WIDTH).start();
    if (store.entries.isInGap(position)) {
      return true;
    }
    try {
      for (long at = start; at <= position; ) {
        at += SegmentedFile.span(store.entries.read(at).length);
      }
      return false;
    } catch (DamagedException nowAmongTheFlaws) {
      return true;
    }
  }

  /** The first slot of the recent, sealed tile whose entries include a position. */
  Optional<Long> tileAround(long position) {
    long packed = store.packed.saved().windows();
    long window =
        Bisection.first(
                store.sealedWindows(), each -> each >= packed && entriesStart(each) > position)
            - 1;
    if (window < packed) {
      return Optional.empty();
    }
    SealedWindow sealed = store.sealed(window);
    int tiles = Math.ceilDiv(sealed.used(), Tile.WIDTH);
    long tile = Bisection.first(tiles, each -> leafTile(sealed, each).end() > position);
    return tile == tiles
        ? Optional.empty()
        : Optional.of(Windows.firstSlot(window) + tile * Tile.WIDTH);
  }

  /** An empty window has no tiles, so its place holds the first tile of the next that has some. */
  private long entriesStart(long window) {
    long tilesAt = store.sealed(window).tilesAt();
    return tilesAt < store.tiles.size()
        ? new LeafTile(store.tiles.read(tilesAt)).start()
        : Long.MAX_VALUE;
  }

  LeafTile leafTile(SealedWindow window, long index) {
    return new LeafTile(store.tiles.read(window.tileAt(0, index), window.tileBytes(0, index)));
  }
}
