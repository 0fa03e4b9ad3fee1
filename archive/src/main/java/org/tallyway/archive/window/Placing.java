package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;

/**
 * Works out where a lender's entries lay in this archive, and with which links. For one refill on
 * one thread.
 */
final class Placing {
  /** A start changes only the lengths of links within the run, so it soon settles. */
  private static final int TRIES_FROM_THE_END = 3;

  private final WindowStore store;
  private final long firstSlot;
  private final List<Optional<StoredEntry>> offered;
  private final LinkSearch search;
  private final OptionalLong start;
  private final Optional<TileSalvage.Boundary> end;

  /** {@code offered} has the slots from the first on, and is empty where the lender lacks one. */
  Placing(
      WindowStore store, LinkSearch search, long firstSlot, List<Optional<StoredEntry>> offered) {
    this.store = store;
    this.firstSlot = firstSlot;
    this.offered = offered;
    this.search = search;
    var tiles = new TileSalvage(store);
    start = tiles.sureStart(firstSlot);
    end = tiles.endOfDamageFrom(firstSlot);
  }

  /** Up to the first entry whose place or link is not sure. */
  List<PlacedEntry> sure() {
    return placed(Optional.empty());
  }

  /**
   * The same, with an {@link StoredEntry#isUnknown unknown link} for each that is not found. It has
   * the length that fills the room, or else the likeliest.
   */
  List<PlacedEntry> withUnknownLinks() {
    search.keepNear();
    long near = start.orElse(end.map(TileSalvage.Boundary::position).orElse(0L));
    List<List<PlacedEntry>> ways =
        StoredEntry.unknownLinksBefore(near).stream().map(Optional::of).map(this::placed).toList();
    return ways.stream()
        .filter(way -> excessOf(way).equals(Optional.of(0L)))
        .findFirst()
        .or(() -> ways.stream().limit(1).filter(way -> excessOf(way).isEmpty()).findFirst())
        .orElseGet(this::sure);
  }

  /** Behind a lost entry only the end of the damage is known. */
  private List<PlacedEntry> placed(Optional<Long> ifNoLink) {
    if (start.isPresent()) {
      return placedFrom(start.getAsLong(), ifNoLink);
    }
    // Too late by nearly the whole run, and no sound record starts there.
    Optional<Long> guess = end.map(its -> its.position() - 1);
    for (int tries = 0; tries < TRIES_FROM_THE_END && guess.isPresent(); tries++) {
      long from = guess.get();
      List<PlacedEntry> placed = placedFrom(from, ifNoLink);
      if (excessOf(placed).equals(Optional.of(0L))) {
        return placed;
      }
      guess = excessOf(placed).map(excess -> from - excess).filter(position -> position >= 0);
    }
    return List.of();
  }

  private List<PlacedEntry> placedFrom(long from, Optional<Long> ifNoLink) {
    var placed = new ArrayList<PlacedEntry>();
    Map<Hash, Latest> newest = new HashMap<>();
    long position = from;
    long most = start.isPresent() ? offered.size() : end.orElseThrow().slot() - firstSlot;
    for (Optional<StoredEntry> theirs : offered.stream().limit(most).toList()) {
      long slot = firstSlot + placed.size();
      Optional<StoredEntry> entry =
          store
              .entries
              .soundRecord(position)
              .flatMap(own -> EntryRefill.parse(own, slot))
              .or(() -> theirs.flatMap(its -> relinked(its, newest, ifNoLink)));
      if (entry.isEmpty()) {
        break;
      }
      Leaf leaf = entry.get().leaf();
      newest.put(leaf.tag(), new Latest(leaf.ordinal(), StoredEntry.linkTo(position)));
      placed.add(new PlacedEntry(slot, position, entry.get()));
      position += entry.get().span();
    }
    return placed;
  }

  /** By how many bytes they overrun the end of the damage, if they reach its last slot. */
  private Optional<Long> excessOf(List<PlacedEntry> placed) {
    return end.flatMap(
        boundary ->
            placed.stream()
                .filter(each -> each.slot() == boundary.slot() - 1)
                .map(last -> last.position() + last.stored().span() - boundary.position())
                .findFirst());
  }

  /** {@code newest} has the accounts of the records before it in the same offer. */
  private Optional<StoredEntry> relinked(
      StoredEntry theirs, Map<Hash, Latest> newest, Optional<Long> ifNoLink) {
    Leaf leaf = theirs.leaf();
    Latest before = newest.getOrDefault(leaf.tag(), new Latest(0, 0));
    Optional<Long> link =
        before.count() == leaf.ordinal() - 1 ? Optional.of(before.link()) : search.linkOf(theirs);
    return link.or(() -> ifNoLink).map(own -> new StoredEntry(own, theirs.raw()));
  }
}
