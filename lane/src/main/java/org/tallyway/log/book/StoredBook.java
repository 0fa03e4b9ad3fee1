package org.tallyway.log.book;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.loss.Loss;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.KeyValue;

/** The book as far as it has been written out. It holds no state, and any thread may read it. */
public final class StoredBook {
  /** Older releases' returns have been marked for a review, and so has what they left at banks. */
  public static final long ALL_REVIEWED = Decoder.MAX_NUMBER;

  /** Bounds the time that one search takes. */
  static final int PAGES_IN_SEARCH = 64;

  /**
   * Part of a search.
   *
   * @param next the slot to go on from, unless the search has reached the end
   */
  public record Found(List<Tracked> items, OptionalLong next) {}

  private final KeyValue store;
  private final PartRecords parts;

  public StoredBook(KeyValue store, AmountKeys keys) {
    this.store = store;
    parts = new PartRecords(keys);
  }

  public List<Optional<Tracked>> get(List<Long> slots) {
    Map<Long, Page> pages = new HashMap<>();
    UnaryOperator<Tracked> withTurns = withTurns();
    return slots.stream()
        .map(
            slot -> pages.computeIfAbsent(Page.numberOf(slot), this::page).get(slot).map(withTurns))
        .toList();
  }

  /**
   * Up to {@code limit} wanted decisions that are unfinished or wait for a person, from a slot on.
   */
  public Found open(long fromSlot, Predicate<Tracked> wanted, int limit) {
    return open(fromSlot, _ -> true, wanted, limit);
  }

  /**
   * The same for those that wait for a person. It reads no page that only waits for its batches.
   */
  public Found needingPerson(long fromSlot, Predicate<Tracked> wanted, int limit) {
    return open(fromSlot, listing -> listing.length == 0, wanted.and(Tracked::needsPerson), limit);
  }

  /** The same for those that are cleared, and have not ended. */
  public Found cleared(long fromSlot, int limit) {
    return open(
        fromSlot,
        listing -> listing.length == 0,
        each -> !each.isFinished() && !each.withheld(),
        limit);
  }

  public BatchIndex batches() {
    return new BatchIndex(store);
  }

  /** Up to {@code limit} of a batch's unsent payouts, from a slot on. */
  public Found inBatch(String name, BatchCounts.Unsent part, long fromSlot, int limit) {
    return search(
        batches().pages(name, part, Page.numberOf(fromSlot), PAGES_IN_SEARCH + 1),
        page -> page.inBatch(name, part, fromSlot),
        limit);
  }

  private Found open(
      long fromSlot, Predicate<byte[]> listed, Predicate<Tracked> wanted, int limit) {
    UnaryOperator<Tracked> withTurns = withTurns();
    return search(
        openPages(fromSlot, listed),
        page -> page.open(fromSlot).map(this::withBank).map(withTurns).filter(wanted),
        limit);
  }

  /** Up to {@code limit} decisions whose cancellation by id has not ended, from a slot on. */
  public Found cancelledById(long fromSlot, int limit) {
    return search(openPages(fromSlot, _ -> true), page -> page.cancelledById(fromSlot), limit);
  }

  /**
   * Up to {@code limit} wanted payouts that are unfinished and may name another, from a slot on.
   */
  public Found followers(long fromSlot, Predicate<Tracked> wanted, int limit) {
    return search(
        openPages(fromSlot, _ -> true),
        page -> page.followers(fromSlot).filter(Tracked::asked).filter(wanted),
        limit);
  }

  private List<Long> openPages(long fromSlot, Predicate<byte[]> listed) {
    List<Long> pages = new ArrayList<>();
    Keys.UNFINISHED.scan(
        store,
        Page.numberOf(fromSlot),
        (key, listing) ->
            !listed.test(listing)
                || (pages.add(Keys.numberIn(key)) && pages.size() <= PAGES_IN_SEARCH));
    return pages;
  }

  /** The offsets of the unfinished decisions in this slot's page. */
  public BitSet unfinishedAround(long slot) {
    return page(Page.numberOf(slot)).unfinished();
  }

  /** It reads one small record for each page of the group. */
  public QueuePlaces places(Group group) {
    return new QueuePlaces(store, group);
  }

  /** For one query, which then reads each bank's turns once. */
  UnaryOperator<Tracked> withTurns() {
    Map<String, List<Turn>> byBank = new HashMap<>();
    return payout ->
        !payout.isFinished()
            ? payout.withTurns(byBank.computeIfAbsent(payout.bank(), bank -> Turn.of(store, bank)))
            : payout;
  }

  Tracked withBank(Tracked decision) {
    return decision.isFinished()
        ? StoredHandlings.bankOf(store, decision.slot()).map(decision::withBank).orElse(decision)
        : decision;
  }

  /** Up to {@code limit} returns that only format version 2 told of, from a slot on. */
  public Found oldReturns(long fromSlot, int limit) {
    return search(
        pagesFrom(fromSlot),
        page ->
            page.returned()
                .filter(slot -> slot >= fromSlot)
                .filter(slot -> store.get(Keys.FOLLOWED_RETURN.of(slot)) == null)
                .mapToObj(page::get)
                .flatMap(Optional::stream),
        limit);
  }

  /**
   * The next {@code limit} decisions of releases that reserved nothing, of which money is back.
   * Such a release marked no return for a review. See {@link Book#reviewOlder}.
   */
  public Found olderReturns(int limit) {
    long from = unreviewedFrom();
    long end = reservingFrom();
    return search(
        pagesFrom(from).stream().filter(page -> page * Page.SLOTS < end).toList(),
        page ->
            page.withMoneyBack()
                .filter(slot -> slot >= from && slot < end)
                .mapToObj(page::get)
                .flatMap(Optional::stream),
        limit);
  }

  /** Where {@link #olderReturns} goes on, or {@link #ALL_REVIEWED}. */
  public long unreviewedFrom() {
    byte[] reached = store.get(Keys.UNREVIEWED_FROM.of(0));
    return reached == null ? 0L : Decoder.parse(reached, Decoder::number);
  }

  private List<Long> pagesFrom(long slot) {
    return numbers(Keys.PAGE, Page.numberOf(slot), PAGES_IN_SEARCH + 1);
  }

  /** How many the feed has. */
  public long events() {
    return position().events();
  }

  /** Up to {@code limit} events, after the first {@code seen}. Empty if there are not so many. */
  public Optional<List<DatedChange>> changes(long seen, int limit) {
    if (seen > events()) {
      return Optional.empty();
    }
    List<DatedChange> found = new ArrayList<>();
    Keys.CHANGES.scan(
        store,
        seen + 1,
        (key, value) -> {
          List<DatedChange> stored = Events.parse(parts.read(value));
          long skipped = Math.max(0, seen - (Keys.numberIn(key) - stored.size()));
          stored.stream().skip(skipped).limit(limit - found.size()).forEach(found::add);
          return found.size() < limit;
        });
    return Optional.of(found);
  }

  /** See {@link Book#advanceTo}. */
  public long timeUtcMs() {
    return position().utcMs();
  }

  /** The moments, from one on, at which news came of a decision that the book does not have. */
  public List<Long> unopenedNewsFrom(long utcMs) {
    List<Long> found = new ArrayList<>();
    Keys.UNOPENED_NEWS.scan(store, utcMs, (key, _) -> found.add(Keys.numberIn(key)));
    return found;
  }

  /** The last event of each of these slots, unless it has none or an earlier release entered it. */
  public Map<Long, DatedChange> lastChanges(List<Long> slots) {
    Map<Long, DatedChange> last = new HashMap<>();
    eachChange(slots, 0, each -> last.put(each.change().slot(), each));
    return last;
  }

  /** All such events of each, in order. */
  public Map<Long, List<DatedChange>> changesOf(List<Long> slots) {
    Map<Long, List<DatedChange>> all = new HashMap<>();
    eachChange(
        slots,
        0,
        each -> all.computeIfAbsent(each.change().slot(), _ -> new ArrayList<>()).add(each));
    return all;
  }

  /** The first of each since {@link #events} gave this number. */
  public Map<Long, Change> firstChangesAfter(long seen, List<Long> slots) {
    Map<Long, Change> first = new HashMap<>();
    eachChange(slots, seen, each -> first.putIfAbsent(each.change().slot(), each.change()));
    return first;
  }

  private void eachChange(List<Long> slots, long seen, Consumer<DatedChange> visitor) {
    NavigableSet<Long> records = new TreeSet<>();
    slots.stream()
        .map(Page::numberOf)
        .distinct()
        .forEach(
            page ->
                Keys.CHANGES_OF_PAGE.scan(
                    store,
                    page,
                    page + 1,
                    (key, _) -> {
                      records.add(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
                      return true;
                    }));
    Set<Long> wanted = new HashSet<>(slots);
    for (long record : records.tailSet(seen, false)) {
      for (DatedChange each :
          Events.parse(parts.read(Objects.requireNonNull(store.get(Keys.CHANGES.of(record)))))) {
        if (each.utcMs() != Page.UNDATED && wanted.contains(each.change().slot())) {
          visitor.accept(each);
        }
      }
    }
  }

  /** A page beyond {@link #PAGES_IN_SEARCH} only shows where to go on. */
  Found search(List<Long> pages, Function<Page, Stream<Tracked>> matches, int limit) {
    List<Tracked> found = new ArrayList<>();
    for (int i = 0; i < pages.size(); i++) {
      if (i == PAGES_IN_SEARCH) {
        return new Found(found, OptionalLong.of(pages.get(i) * Page.SLOTS));
      }
      matches.apply(page(pages.get(i))).limit(limit - found.size()).forEach(found::add);
      if (found.size() == limit) {
        return new Found(found, OptionalLong.of(found.getLast().slot() + 1));
      }
    }
    return new Found(found, OptionalLong.empty());
  }

  public StoredReservations reservations(long key) {
    byte[] stored = store.get(Keys.RESERVATIONS.of(key));
    return stored == null
        ? new StoredReservations(key, 0, Bytes.wrap(new byte[0]))
        : Decoder.parse(stored, StoredReservations::decode);
  }

  /**
   * A decision below this slot may have followed another, or been followed, with no reservation.
   */
  public long reservingFrom() {
    return numbers(Keys.RESERVING_FROM, 0, 1).stream().findFirst().orElse(Long.MAX_VALUE);
  }

  public boolean hasReservations(long slot) {
    return IntStream.range(0, StoredReservations.LINKS)
        .anyMatch(link -> reservations(StoredReservations.keyOf(slot, link)).exists());
  }

  public Optional<Listing.Grounds> grounds(long slot) {
    return Optional.ofNullable(store.get(Keys.GROUNDS.of(slot)))
        .map(bytes -> Decoder.parse(bytes, Listing.Grounds::decode));
  }

  /** The first addition to the record of write-offs from a place on, by its own place. */
  public Optional<Map.Entry<Long, List<Loss>>> lossesFrom(long place) {
    return numbers(Keys.LOSSES, place, 1).stream()
        .findFirst()
        .map(
            at ->
                Map.entry(
                    at,
                    Decoder.parse(
                        Objects.requireNonNull(store.get(Keys.LOSSES.of(at))), Loss::decodeAll)));
  }

  /** See {@link Book#give}. */
  public boolean wasGiven(long slot) {
    return store.get(Keys.GIVEN.of(slot)) != null;
  }

  /**
   * The lines of the decisions that are due for a review. A bank file may wait on the first two.
   */
  public enum Review {
    CHANGED_OUTCOMES(Keys.CHANGED_OUTCOME),
    FOLLOWERS_AT_BANKS(Keys.FOLLOWER_AT_BANK),
    ALL(Keys.OVERTURNED);

    private final Keys marks;

    Review(Keys marks) {
      this.marks = marks;
    }
  }

  /** Up to {@code limit} decisions of one line, from a slot on. */
  public Found dueFor(Review line, long fromSlot, int limit) {
    List<Long> slots = numbers(line.marks, fromSlot, limit);
    return new Found(
        get(slots).stream().flatMap(Optional::stream).toList(),
        slots.size() < limit ? OptionalLong.empty() : OptionalLong.of(slots.getLast() + 1));
  }

  private List<Long> numbers(Keys kind, long from, int limit) {
    List<Long> found = new ArrayList<>();
    kind.scan(store, from, (key, _) -> found.add(Keys.numberIn(key)) && found.size() < limit);
    return found;
  }

  Position position() {
    byte[] stored = store.get(Keys.POSITION.of(0));
    return stored == null ? Position.START : Decoder.parse(stored, Position::decode);
  }

  Page page(long number) {
    byte[] stored = store.get(Keys.PAGE.of(number));
    return stored == null
        ? new Page(number)
        : Decoder.parse(parts.read(stored), in -> Page.decode(number, in))
            .withCancelled(name -> batches().is(name, BatchStanding.Phase.CANCELLED));
  }
}
