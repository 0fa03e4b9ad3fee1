package org.tallyway.archive.window;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Refills a log's lost or damaged entries from an archive that nobody need trust. A record is taken
 * only if its leaf is under the board's root, its body is the leaf's, and the account's entry
 * before is found here. Those fix all of its bytes.
 */
public final class EntryRefill {
  private final WindowStore store;
  private final LongFunction<Optional<WindowRecord>> onBoard;

  /** {@code onBoard} gives the board's verified record of a window. */
  public EntryRefill(WindowStore store, LongFunction<Optional<WindowRecord>> onBoard) {
    this.store = store;
    this.onBoard = onBoard;
  }

  /** For each flaw among the sealed entries, the slots from which to ask for records. */
  public List<Long> wantedSlots() {
    return store.entries.flaws().stream()
        .flatMap(flaw -> store.lost.tileAround(flaw).stream())
        .flatMap(tile -> startsIn(tile).stream())
        .toList();
  }

  /**
   * A tile's first slot, and the first of each run of bad entries after the first such run. Records
   * end at one that their lender lacks too.
   */
  public List<Long> startsIn(long tile) {
    List<Long> sound =
        new TileSalvage(store).readableIn(tile).stream().map(StoredLeaf::slot).toList();
    long window = Windows.windowOf(tile);
    long end = Math.min(tile + Tile.WIDTH, Windows.firstSlot(window) + store.sealed(window).used());
    Stream<Long> runs =
        LongStream.range(tile, end)
            .filter(slot -> !sound.contains(slot) && (slot == tile || sound.contains(slot - 1)))
            .boxed();
    return Stream.concat(Stream.of(tile), runs.skip(1)).toList();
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
   * Takes what {@link #recordsFrom} gave elsewhere for one of the {@link #wantedSlots}, up to the
   * first record that is not shown to be right.
   *
   * @return whether that mended a flaw
   */
  public boolean take(long firstSlot, List<Bytes> offered) {
    return take(firstSlot, offered, entries -> areSealed(entries, firstSlot));
  }

  /**
   * The same with no need of this archive's tiles.
   *
   * @param proven the entries from that slot on, as another's proof has shown them
   */
  public boolean takeProven(long firstSlot, List<Bytes> offered, List<RawEntry> proven) {
    return take(
        firstSlot,
        offered.stream().limit(proven.size()).toList(),
        entries ->
            entries.stream()
                .map(StoredEntry::raw)
                .toList()
                .equals(proven.subList(0, entries.size())));
  }

  private boolean take(
      long firstSlot, List<Bytes> offered, Predicate<List<StoredEntry>> areSealed) {
    long window = Windows.windowOf(firstSlot);
    SealedWindow sealed = store.sealed(window);
    int first = Windows.indexOf(firstSlot);
    var tiles = new TileSalvage(store);
    OptionalLong sureStart = tiles.sureStart(firstSlot);
    if (sureStart.isEmpty()) {
      return false;
    }
    long start = sureStart.getAsLong();
    requireLinkedEntries(firstSlot, offered);
    var accepted = new LinkedHashMap<Long, StoredEntry>();
    var search = new LinkSearch(store, tiles);
    Map<Hash, Latest> newest = new HashMap<>();
    long position = start;
    for (Bytes record : offered.subList(0, Math.min(offered.size(), sealed.used() - first))) {
      long slot = firstSlot + accepted.size();
      Optional<StoredEntry> entry =
          store
              .entries
              .soundRecord(position)
              .flatMap(own -> parse(Bytes.wrap(own), slot))
              .or(() -> parse(record, slot).flatMap(theirs -> relinked(theirs, newest, search)));
      if (entry.isEmpty()) {
        break;
      }
      Leaf leaf = entry.orElseThrow().leaf();
      newest.put(leaf.tag(), new Latest(leaf.ordinal(), StoredEntry.linkTo(position)));
      accepted.put(position, entry.orElseThrow());
      position += SegmentedFile.span(entry.orElseThrow().toRecord().length);
    }
    List<StoredEntry> entries = List.copyOf(accepted.values());
    if (entries.isEmpty() || !areSealed.test(entries)) {
      return false;
    }
    boolean mends = store.entries.flaws().stream().anyMatch(accepted::containsKey);
    store.entries.mend(start, entries.stream().map(StoredEntry::toRecord).toList());
    return mends;
  }

  /**
   * How many records, from the first on, are whole entries. A watch may have only a lost one's
   * leaf.
   */
  public static int wholeIn(long firstSlot, List<Bytes> offered) {
    return (int)
        IntStream.range(0, offered.size())
            .takeWhile(i -> parse(offered.get(i), firstSlot + i).isPresent())
            .count();
  }

  /** Has all the packed entries that the links lead to fetched at once. */
  private void requireLinkedEntries(long firstSlot, List<Bytes> offered) {
    List<Long> positions =
        IntStream.range(0, offered.size())
            .boxed()
            .flatMap(i -> parse(offered.get(i), firstSlot + i).stream())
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

  private static Optional<StoredEntry> parse(Bytes record, long slot) {
    try {
      return Optional.of(StoredEntry.parse(record.array()))
          .filter(entry -> entry.raw().wellFormed(slot).isPresent());
    } catch (InvalidException garbled) {
      return Optional.empty();
    }
  }

  /** {@code newest} has the accounts of the records before it in the same offer. */
  private static Optional<StoredEntry> relinked(
      StoredEntry theirs, Map<Hash, Latest> newest, LinkSearch search) {
    Leaf leaf = theirs.leaf();
    Latest before = newest.getOrDefault(leaf.tag(), new Latest(0, 0));
    Optional<Long> link =
        before.count() == leaf.ordinal() - 1 ? Optional.of(before.link()) : search.linkOf(theirs);
    return link.map(own -> new StoredEntry(own, theirs.raw()));
  }
}
