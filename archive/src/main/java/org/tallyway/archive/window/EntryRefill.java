package org.tallyway.archive.window;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Refills a log's lost or damaged entries from an archive that nobody need trust. A record is taken
 * only if its leaf is under the board's root, its body is the leaf's, and its link is this
 * archive's own. Those fix all of its bytes.
 */
public final class EntryRefill {
  private final WindowStore store;
  private final LongFunction<Optional<WindowRecord>> onBoard;

  /** {@code onBoard} gives the board's verified record of a window. */
  public EntryRefill(WindowStore store, LongFunction<Optional<WindowRecord>> onBoard) {
    this.store = store;
    this.onBoard = onBoard;
  }

  /** For each flaw among the sealed entries, the first slot of its tile. */
  public List<Long> wantedSlots() {
    return store.entries.flaws().stream()
        .flatMap(flaw -> store.lost.tileAround(flaw).stream())
        .toList();
  }

  /** The first slot of a tile, from one on, that is bad here and whole among the tile's records. */
  public Optional<Long> nextOffered(long tile, long from, List<Bytes> records) {
    return badIn(tile).stream()
        .filter(slot -> slot >= from && slot - tile < records.size())
        .filter(slot -> parse(records.get((int) (slot - tile)).array(), slot).isPresent())
        .findFirst();
  }

  private List<Long> badIn(long tile) {
    var tiles = new TileSalvage(store);
    List<Long> sound = tiles.readableIn(tile).stream().map(StoredLeaf::slot).toList();
    return LongStream.range(tile, tiles.endOf(tile))
        .filter(slot -> !sound.contains(slot))
        .boxed()
        .toList();
  }

  /** Up to {@code limit} stored records from a slot on, within its window, if that is sealed. */
  public List<Bytes> recordsFrom(long slot, int limit) {
    long window = Windows.windowOf(slot);
    if (window >= store.sealedWindows()) {
      return List.of();
    }
    return store.reader(window).stored(Windows.indexOf(slot), limit).stream()
        .map(stored -> Bytes.wrap(stored.toRecord()))
        .toList();
  }

  /**
   * Takes what {@link #recordsFrom} gave elsewhere for one of the {@link #wantedSlots}, as far as
   * it is shown to be right. A watch has a record for every slot, even one whose entry it lacks.
   *
   * @return whether that mended anything
   */
  public boolean take(long tile, List<Bytes> offered) {
    var search = new LinkSearch(store);
    boolean mended = false;
    for (Optional<Long> next = Optional.of(tile);
        next.isPresent();
        next = nextOffered(tile, next.get() + 1, offered)) {
      long slot = next.get();
      Placing placing = placing(slot, offered.subList((int) (slot - tile), offered.size()), search);
      mended |= mend(placing.sure(), entries -> areSealed(entries, slot));
    }
    return mended;
  }

  /**
   * The same for one run of entries, with no need of this archive's tiles.
   *
   * @param proven the entries from that slot on, as another's proof has shown them
   * @param lastChance whether they will be given up otherwise. An entry is then taken though the
   *     one before it of its account is not found.
   */
  public boolean takeProven(
      long firstSlot, List<Bytes> offered, List<RawEntry> proven, boolean lastChance) {
    Placing placing =
        placing(firstSlot, offered.stream().limit(proven.size()).toList(), new LinkSearch(store));
    return mend(
        lastChance ? placing.withUnknownLinks() : placing.sure(),
        entries ->
            entries.stream()
                .map(StoredEntry::raw)
                .toList()
                .equals(proven.subList(0, entries.size())));
  }

  private Placing placing(long firstSlot, List<Bytes> offered, LinkSearch search) {
    int left = store.sealed(Windows.windowOf(firstSlot)).used() - Windows.indexOf(firstSlot);
    List<Optional<StoredEntry>> parsed =
        IntStream.range(0, Math.min(offered.size(), left))
            .mapToObj(i -> parse(offered.get(i).array(), firstSlot + i))
            .toList();
    requireLinkedEntries(parsed);
    return new Placing(store, search, firstSlot, parsed);
  }

  private boolean mend(List<PlacedEntry> placed, Predicate<List<StoredEntry>> areSealed) {
    List<StoredEntry> entries = placed.stream().map(PlacedEntry::stored).toList();
    if (entries.isEmpty() || !areSealed.test(entries)) {
      return false;
    }
    List<Long> flaws = store.entries.flaws();
    boolean mends =
        placed.stream()
            .map(PlacedEntry::position)
            .anyMatch(at -> flaws.contains(at) || store.entries.soundRecord(at).isEmpty());
    store.entries.mend(
        placed.getFirst().position(), entries.stream().map(StoredEntry::toRecord).toList());
    return mends;
  }

  /**
   * How many records, from the first on, are whole entries. A watch may have only a lost one's
   * leaf.
   */
  public static int wholeIn(long firstSlot, List<Bytes> offered) {
    return (int)
        IntStream.range(0, offered.size())
            .takeWhile(i -> parse(offered.get(i).array(), firstSlot + i).isPresent())
            .count();
  }

  /** Has all the packed entries that the links lead to fetched at once. */
  private void requireLinkedEntries(List<Optional<StoredEntry>> offered) {
    List<Long> positions =
        offered.stream()
            .flatMap(Optional::stream)
            .map(entry -> StoredEntry.positionOf(entry.previous()))
            .filter(position -> position >= 0 && position < store.packed.saved().entriesEnd())
            .toList();
    var _ = NotFetched.each(positions, position -> store.packed.at(position, _ -> false));
  }

  private boolean areSealed(List<StoredEntry> entries, long firstSlot) {
    long window = Windows.windowOf(firstSlot);
    int first = Windows.indexOf(firstSlot);
    List<WindowProof.Placed> leaves =
        IntStream.range(0, entries.size())
            .mapToObj(i -> new WindowProof.Placed(first + i, entries.get(i).raw().leaf()))
            .toList();
    var page =
        new EntryPage(
            store.reader(window).prove(leaves),
            entries.stream().map(entry -> entry.raw().body()).toList());
    Optional<WindowRecord> record = onBoard.apply(window);
    try {
      record.ifPresent(its -> page.check(its, first));
      return record.isPresent();
    } catch (InvalidException falseRecords) {
      return false;
    }
  }

  static Optional<StoredEntry> parse(byte[] record, long slot) {
    try {
      return Optional.of(StoredEntry.parse(record))
          .filter(entry -> entry.raw().wellFormed(slot).isPresent());
    } catch (InvalidException garbled) {
      return Optional.empty();
    }
  }
}
