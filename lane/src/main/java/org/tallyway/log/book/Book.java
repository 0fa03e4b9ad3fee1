package org.tallyway.log.book;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.loss.Loss;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Fact;
import org.tallyway.spend.Offsets;
import org.tallyway.spend.OutcomeRule;

/**
 * What became of each of a lane's decisions, and the feed of changes. It is part of the replicated
 * state, so a new leader knows what is still owed. It lives on disk, and one thread uses it.
 *
 * <p>After a crash the store may be ahead of the lane, whose commands are then applied again. So it
 * keeps the index of the last news that it took, and passes over any up to that.
 */
public final class Book {
  /** For {@link #uncheckedFrom}. A book that format version 2 told of no return starts so. */
  public static final long ALL_CHECKED = Long.MAX_VALUE;

  /** About 1.5 MB. */
  private static final int MAX_CHANGED_PAGES = 256;

  /** Over 3 s at 300,000 a second, in about 6 MB. */
  private static final int MAX_UNCHANGED_PAGES = 1024;

  private static final int CHANGES_IN_RECORD = 1024;
  private static final byte[] NOTHING = {};
  private static final byte[] ONLY_AWAITING = {1};

  /** A reopening changes no standing, so a review that began before it could not be told apart. */
  private static final byte[] REVIEW_TWICE = {1};

  /** A page that is being changed, and the shares that the store has for it. */
  private record Open(Page page, Map<Group, Share> stored, Map<String, BatchCounts> batches) {
    Open(Page page) {
      this(page, page.shares(), page.batchCounts());
    }

    /** Its value under {@link Keys#UNFINISHED}, if it has one. */
    byte @Nullable [] listing() {
      if (!stored.isEmpty()) {
        return NOTHING;
      }
      return batches.values().stream().anyMatch(its -> its.of(BatchCounts.Unsent.AWAITING) > 0)
          ? ONLY_AWAITING
          : null;
    }
  }

  private final KeyValue store;
  private final PartRecords parts;
  private final StoredBook stored;
  private final Groups groups;
  private final ActList acts;
  private final Map<Integer, ActList> shardsActs = new TreeMap<>();
  private final Map<Long, Open> changed = new TreeMap<>();

  /**
   * The pages written last that are still open. Their facts come within seconds, a few at a time.
   */
  private final LinkedHashMap<Long, Open> unchanged = new LinkedHashMap<>();

  private final Map<String, BatchCounts> unwrittenCounts = new HashMap<>();
  private Batch unwritten = new Batch();
  private Events announced = new Events();
  private final Set<Long> announcedPages = new TreeSet<>();
  private Consumer<List<Loss>> lossReader = _ -> {};
  private long timeUtcMs;
  private long appliedIndex;
  private long writtenIndex;
  private long events;
  private String cursor;
  private long uncheckedFrom;
  private long reservingFrom;

  /** A book of a lane that has no key for amounts. */
  public Book(KeyValue store) {
    this(store, new AmountKeys());
  }

  public Book(KeyValue store, AmountKeys keys) {
    this.store = store;
    parts = new PartRecords(keys);
    stored = new StoredBook(store, keys);
    groups = new Groups(store);
    acts = new ActList(store, Keys.ACTS.prefix());
    Position position = stored.position();
    appliedIndex = position.appliedIndex();
    writtenIndex = appliedIndex;
    events = position.events();
    timeUtcMs = position.utcMs();
    cursor = position.cursor();
    uncheckedFrom = position.uncheckedFrom();
    reservingFrom = stored.reservingFrom();
    if (!position.grouped()) {
      groupAll();
    }
  }

  /** Opens a book of format version 2, in one write, so that a crash leaves it either way. */
  private void groupAll() {
    Keys.UNFINISHED.scan(
        store,
        0,
        (key, _) -> {
          long number = Keys.numberIn(key);
          groups.update(unwritten, number, Map.of(), stored.page(number).shares());
          unwritten.delete(Keys.TO_CARRY.of(number));
          return true;
        });
    write();
  }

  /**
   * Moves the book's time on. It never goes back, and nothing is later entered under an earlier
   * time, so a period that it has passed is closed.
   */
  public void advanceTo(long utcMs) {
    timeUtcMs = Math.max(timeUtcMs, utcMs);
  }

  /** As the next, where the lane's clocks agree. */
  public void add(long firstSlot, List<Handling> handlings, long utcMs) {
    add(firstSlot, handlings, Stamp.at(utcMs));
  }

  /** Takes the decisions of one signed batch. */
  public void add(long firstSlot, List<Handling> handlings, Stamp stamp) {
    StoredHandlings.put(
        unwritten,
        StoredHandlings.Span.ofBatch(firstSlot, handlings, loggedAt(firstSlot, stamp.reachedMs())));

    // Older releases called no decision plain.
    if (firstSlot < reservingFrom && handlings.stream().anyMatch(Handling::plain)) {
      reservingFrom = firstSlot;
      unwritten.put(Keys.RESERVING_FROM.of(firstSlot), NOTHING);
    }
    Page page = toChange(firstSlot);
    for (int i = 0; i < handlings.size(); i++) {
      long slot = firstSlot + i;
      page = page.number() == Page.numberOf(slot) ? page : toChange(slot);
      page.add(slot, handlings.get(i), stamp.utcMs());
    }
    limitMemory();
  }

  public void ask(long index, List<Ask> asks, long utcMs) {
    if (!isNew(index)) {
      return;
    }
    for (Ask ask : asks) {
      long slot = ask.placement().slot();
      Page page = toChange(slot);
      if (page.get(slot).isEmpty()) {
        StoredHandlings.putLate(
            unwritten, new StoredHandlings.Span(ask.placement(), List.of(ask.handling()), 0));
      }
      page.ask(slot, ask.handling(), utcMs);
      page.takeEarly(slot).ifPresent(change -> takeReturn(change));
    }
    publish();
  }

  /** Taking the same again changes nothing, so they need no index. */
  public void take(Verdicts verdicts) {
    for (Verdicts.Verdict verdict : verdicts.each()) {
      for (long slot = verdict.firstSlot(); slot < verdict.firstSlot() + verdict.count(); slot++) {
        toChange(slot)
            .judge(slot, verdict.finding(), verdicts.sinceUtcMs())
            .ifPresent(this::announce);
      }
    }
    publish();
  }

  /** Keeps a batch that was approved or cancelled. It may be given again, too. */
  public void end(BatchRecord batch) {
    writeOut();
    stored.batches().end(unwritten, batch);
    write();
  }

  public void take(long index, List<Note> notes, long utcMs) {
    if (isNew(index)) {
      notes.forEach(note -> take(note, utcMs));
      if (!notes.isEmpty() && notes.getFirst().next() == Note.Next.TURN) {
        addTurn(
            notes.getFirst().slot(),
            notes.stream().skip(1).mapToLong(Note::slot).findAny(),
            Movement.UNBROKEN,
            utcMs);
      }
      takeBackTurns(notes);
      publish();
    }
  }

  /** Resumes those that have had no event since the feed had so many. */
  public void resume(long index, long eventsSeen, List<Long> slots, long utcMs) {
    writeOut();
    Set<Long> changedSince = stored.firstChangesAfter(eventsSeen, slots).keySet();
    take(
        index,
        slots.stream()
            .filter(slot -> !changedSince.contains(slot))
            .map(slot -> new Note(slot, Note.Next.RESUME))
            .toList(),
        utcMs);
  }

  private void take(Note note, long utcMs) {
    Page page = toChange(note.slot());
    boolean mayFollow = page.mayFollow(note.slot());
    Optional<Change> change = page.take(note, utcMs);
    change.ifPresent(this::announce);
    if (change.filter(now -> OutcomeRule.hasEnded(now.outcome())).isPresent()) {
      if (mayFollow) {
        noteOverturned(change.get());
      } else if (note.next() == Note.Next.RESUME) {
        stored
            .grounds(note.slot())
            .ifPresent(
                grounds ->
                    keep(change.get(), new Listing.Grounds(grounds.listed(), grounds.listed())));
      }
    } else if (mayFollow) {
      // Its claim may have come after the review of what it follows, and a file can be recalled.
      change
          .filter(now -> now.outcome() == PaymentOutcome.AT_BANK)
          .ifPresent(
              now -> {
                noteOverturned(now);
                unwritten.put(Keys.FOLLOWER_AT_BANK.of(now.slot()), NOTHING);
              });
    }
  }

  /** It is written out at once, since a resumption reads the grounds from the store. */
  public void relist(long index, List<Listing> listings) {
    if (isNew(index)) {
      for (Listing listing : listings) {
        Change seen = listing.seen();
        if (listing.fitsOutcome() && stands(seen)) {
          // A listing for another amount is a new one, which an earlier resumption must not end.
          boolean owesOtherwise =
              listing.reason().isPresent()
                  && stored
                      .grounds(seen.slot())
                      .filter(had -> !had.listed().equals(listing.grounds().listed()))
                      .isPresent();
          toChange(seen.slot())
              .finish(seen.with(listing.reason()))
              .or(() -> Optional.of(seen).filter(_ -> owesOtherwise))
              .ifPresent(this::announce);
          keep(seen, listing.grounds());
        }
      }
      publish();
      writeOut();
    }
  }

  /** The facts may have changed since the grounds were worked out, so they are reviewed again. */
  private void keep(Change standing, Listing.Grounds grounds) {
    unwritten.put(Keys.GROUNDS.of(standing.slot()), grounds.toBytes());
    noteOverturned(standing);
  }

  private boolean stands(Change seen) {
    return toChange(seen.slot())
        .get(seen.slot())
        .filter(now -> now.outcome() == seen.outcome() && now.remarks().equals(seen.remarks()))
        .isPresent();
  }

  /** Keeps that these followers, which were logged over a limit, may have their whole receipts. */
  public void give(long index, List<Long> slots) {
    if (isNew(index)) {
      slots.forEach(slot -> unwritten.put(Keys.GIVEN.of(slot), NOTHING));
    }
  }

  private void takeBackTurns(List<Note> notes) {
    Set<String> banks = new TreeSet<>();
    for (Note note : notes) {
      if (note.outcome() == PaymentOutcome.NOT_SENT) {
        toChange(note.slot()).get(note.slot()).ifPresent(payout -> banks.add(payout.bank()));
      }
    }
    boolean any = false;
    for (String bank : banks) {
      any |= Turn.takeBack(unwritten, store, bank, this::outcomeOf);
    }
    if (any) {
      publish();
      writeOut();
    }
  }

  /** Makes a {@link Turn}. The news of its witness may not have come yet. */
  public void takeTurn(long index, long slot, OptionalLong witness, Movement movement, long utcMs) {
    if (isNew(index)) {
      witness.ifPresent(
          taken -> take(new Note(taken, PaymentOutcome.AT_BANK, Note.Next.WITNESS), utcMs));
      addTurn(slot, witness, movement, utcMs);
    }
  }

  /** It is written out at once, since the next is added to what the store has. */
  private void addTurn(long slot, OptionalLong witness, Movement movement, long utcMs) {
    toChange(slot)
        .get(slot)
        .filter(payout -> !payout.isFinished() && !payout.stopped())
        .filter(_ -> witness.stream().allMatch(taken -> outcomeOf(taken).hasReachedBank()))
        .ifPresent(
            payout ->
                new Turn(slot, payout.urgent(), payout.sinceUtcMs(), utcMs, witness, movement)
                    .addTo(unwritten, store, payout.bank()));
    publish();
    writeOut();
  }

  /**
   * Takes notes that format version 2 logged, which also told of returns. They give the events that
   * they gave then, since a replica that took them then must number the feed alike.
   */
  public void takeUndated(long index, List<Note> notes) {
    if (isNew(index)) {
      for (Note note : notes) {
        Page page = toChange(note.slot());
        boolean cameBack =
            note.outcome() == PaymentOutcome.RETURNED
                && outcomeOf(note.slot()) == PaymentOutcome.PAID;
        uncheckedFrom = note.outcome() == PaymentOutcome.RETURNED ? 0 : uncheckedFrom;
        Optional<Change> change =
            cameBack
                ? page.finish(new Change(note.slot(), note.outcome()))
                : page.take(note, Page.UNDATED);
        change.ifPresent(this::announce);
      }
      publish();
    }
  }

  /**
   * Takes the ledger's facts between two cursors, if they are the next. So each is taken once and
   * in order, whichever leader read it.
   */
  public void takeFacts(long index, String from, String to, List<Fact> facts) {
    if (isNew(index) && from.equals(cursor)) {
      cursor = to;
      facts.forEach(this::takeFact);
      publish();
    }
  }

  private void takeFact(Fact fact) {
    PaymentReport report = OutcomeRule.reportOf(fact);
    Remarks remarks = Remarks.of(report);
    long first = fact.run().slot(0).slot();
    if (fact.kind() == Fact.Kind.RETURNED || fact.kind() == Fact.Kind.PART_RETURNED) {
      fact.offsets().stream()
          .mapToObj(at -> new Change(first + at, report.outcome(), remarks))
          .forEach(
              change -> {
                takeExecution(change.slot());
                takeReturn(change);
                follow(change);
              });
      return;
    }
    if (fact.kind() == Fact.Kind.REOPENED) {
      fact.offsets().stream()
          .forEach(
              at -> {
                unwritten.put(Keys.OVERTURNED.of(first + at), REVIEW_TWICE);
                unwritten.put(Keys.CHANGED_OUTCOME.of(first + at), NOTHING);
              });
      return;
    }
    if (!toChange(first).hasAll(fact.offsets())) {
      noteUnopened();
    }
    BitSet ended = toChange(first).end(fact, report.outcome(), remarks, this::noteOverturned);
    if (!ended.isEmpty()) {
      announce(fact.run().number(), ended, report.outcome(), remarks);
    }
  }

  /** The same for the changes to returns that an older release read, and for disputed returns. */
  public void takeReturns(long index, String from, String to, List<Change> news) {
    if (isNew(index) && from.equals(cursor)) {
      cursor = to;
      for (Change change : news) {
        if (change.isExecution()) {
          takeExecution(change.slot());
        } else {
          takeReturn(change);
        }
      }
      news.forEach(this::follow);
      publish();
    }
  }

  /** The ledger will list this return's undo, so if it only lacks the return, it has lost it. */
  private void follow(Change change) {
    if (change.outcome() == PaymentOutcome.RETURNED) {
      unwritten.put(Keys.FOLLOWED_RETURN.of(change.slot()), NOTHING);
    }
  }

  /** A return that the book has stands, since a rollback may have made the ledger lose it. */
  private void takeExecution(long slot) {
    switch (outcomeOf(slot)) {
      case UNKNOWN, PAID, RETURNED, RECORDED -> {}
      case NOT_SENT, AT_BANK, IN_DOUBT, REJECTED, CANCELLED ->
          takeReturn(new Change(slot, PaymentOutcome.PAID));
    }
  }

  private void takeReturn(Change change) {
    Page page = toChange(change.slot());
    if (page.get(change.slot()).isEmpty()) {
      // Release 0.1.0 logged it, and it may yet be asked for.
      page.keepEarly(change);
      noteUnopened();
      return;
    }
    // Only a payment that was executed can come back, and the feed says so first.
    page.take(new Note(change.slot(), PaymentOutcome.PAID, Note.Next.NO_CHANGE), Page.UNDATED)
        .ifPresent(this::announce);
    PaymentOutcome outcome = outcomeOf(change.slot());
    // A bank may also have paid what was rejected or cancelled.
    if (outcome == PaymentOutcome.PAID
        || outcome == PaymentOutcome.RETURNED
        || (OutcomeRule.hasEnded(outcome) && change.outcome() == PaymentOutcome.PAID)) {
      page.finish(change)
          .ifPresent(
              news -> {
                announce(news);
                noteOverturned(news);
                unwritten.put(Keys.CHANGED_OUTCOME.of(news.slot()), NOTHING);
              });
    }
  }

  /** Such news gets no event, so no total of this moment can be whole. */
  private void noteUnopened() {
    if (timeUtcMs > 0) {
      unwritten.put(Keys.UNOPENED_NEWS.of(timeUtcMs), NOTHING);
    }
  }

  /** The mark makes no event, so replicas that differ in it still number the feed alike. */
  private void noteOverturned(Change change) {
    unwritten.put(Keys.OVERTURNED.of(change.slot()), NOTHING);
  }

  /** Marks for a review what {@link StoredBook#olderReturns} found below {@code nextSlot}. */
  public void reviewOlder(long index, List<Long> slots, long nextSlot) {
    if (isNew(index)) {
      slots.forEach(slot -> unwritten.put(Keys.OVERTURNED.of(slot), NOTHING));
      Wire reached = out -> out.number(nextSlot);
      unwritten.put(Keys.UNREVIEWED_FROM.of(0), reached.toBytes());
      publish();
    }
  }

  /** Ends the review of each decision that still stands as it was reviewed. */
  public void reviewed(long index, List<Change> standings) {
    writeOut();
    if (isNew(index)) {
      for (Change seen : standings) {
        byte[] mark = Keys.OVERTURNED.of(seen.slot());
        if (Arrays.equals(store.get(mark), REVIEW_TWICE)) {
          unwritten.put(mark, NOTHING);
        } else if (stands(seen)) {
          unwritten.delete(mark);
          for (Keys pressing : List.of(Keys.CHANGED_OUTCOME, Keys.FOLLOWER_AT_BANK)) {
            if (store.get(pressing.of(seen.slot())) != null) {
              unwritten.delete(pressing.of(seen.slot()));
            }
          }
        }
      }
      publish();
    }
  }

  /** Gives it the record of write-offs so far, and from now on each addition. */
  public void showLossesTo(Consumer<List<Loss>> reader) {
    lossReader = reader;
    Keys.LOSSES.scan(
        store,
        0,
        (_, lines) -> {
          reader.accept(Decoder.parse(lines, Loss::decodeAll));
          return true;
        });
  }

  public void writeOff(long index, List<Loss> lines) {
    if (isNew(index) && !lines.isEmpty()) {
      unwritten.put(Keys.LOSSES.of(index), Loss.all(lines).toBytes());
      writeOut();
      lossReader.accept(lines);
    }
  }

  /** Takes each that is its key's next version. No key may come twice. */
  public void reserve(long index, List<StoredReservations> versions) {
    if (isNew(index)) {
      for (StoredReservations next : versions) {
        if (next.version() == stored.reservations(next.key()).version() + 1) {
          unwritten.put(Keys.RESERVATIONS.of(next.key()), next.toBytes());
        }
      }
      writeOut();
    }
  }

  public void record(long index, Act act) {
    if (isNew(index)) {
      acts.add(act);
    }
  }

  public List<ActList.Placed> actsAfter(long place) {
    return acts.after(place);
  }

  public void copyActs(long index, int shard, List<ActList.Placed> page) {
    if (isNew(index)) {
      page.forEach(actsOf(shard)::copy);
    }
  }

  /** The copy of the orders that a ledger shard has recorded. */
  public ActList actsOf(int shard) {
    return shardsActs.computeIfAbsent(shard, _ -> new ActList(store, Keys.SHARDS_ACTS.of(shard)));
  }

  /** The first slot whose return the leader has yet to compare with the ledger. */
  public long uncheckedFrom() {
    return uncheckedFrom;
  }

  /**
   * Format version 2 took no news of an undo, so its returns are compared with the ledger once.
   * This only saves doing that again, so it is not replicated.
   */
  public void checkedBelow(long slot) {
    uncheckedFrom = slot;
    writeOut();
    write();
  }

  /** Gives the store all that has changed, in one write. It still has to flush it. */
  public void writeOut() {
    if (!changed.isEmpty() || writtenIndex != appliedIndex) {
      changed.values().forEach(this::put);
      changed.clear();
      write();
    }
  }

  /** The book for reading, with all that has changed so far. */
  public StoredBook written() {
    writeOut();
    return stored;
  }

  /** How many decisions each group has, for those that have any. */
  public Map<Group, Long> sizes() {
    writeOut();
    return groups.sizes();
  }

  /** The cursor from which {@link #takeFacts} goes on. */
  public String cursor() {
    return cursor;
  }

  /**
   * Up to {@code limit} wanted decisions of one group, from a slot on.
   *
   * @param mayBeWanted false only for a share of which none is wanted
   */
  public StoredBook.Found in(
      Group group,
      long fromSlot,
      Predicate<Share> mayBeWanted,
      Predicate<Tracked> wanted,
      int limit) {
    writeOut();
    UnaryOperator<Tracked> withTurns = stored.withTurns();
    return stored.search(
        groups.pages(group, Page.numberOf(fromSlot), mayBeWanted, StoredBook.PAGES_IN_SEARCH + 1),
        page -> page.in(group, fromSlot).map(stored::withBank).map(withTurns).filter(wanted),
        limit);
  }

  /** A batch that is applied again after a crash keeps its time, though the book's has moved on. */
  private long loggedAt(long firstSlot, long utcMs) {
    return toChange(firstSlot)
        .get(firstSlot)
        .flatMap(_ -> StoredHandlings.unpacked(store, firstSlot))
        .map(StoredHandlings.Span::loggedAtMs)
        .orElse(Math.max(utcMs, timeUtcMs));
  }

  private boolean isNew(long index) {
    boolean isNew = index > appliedIndex;
    appliedIndex = Math.max(appliedIndex, index);
    return isNew;
  }

  private PaymentOutcome outcomeOf(long slot) {
    return toChange(slot).get(slot).map(Tracked::outcome).orElse(PaymentOutcome.UNKNOWN);
  }

  private void announce(Change change) {
    announce(
        Page.numberOf(change.slot()),
        Offsets.only((int) (change.slot() % Page.SLOTS)),
        change.outcome(),
        change.remarks());
  }

  private void announce(long page, BitSet offsets, PaymentOutcome outcome, Remarks remarks) {
    announced.add(page, offsets, outcome, remarks);
    announcedPages.add(page);
    if (announced.size() >= CHANGES_IN_RECORD) {
      endRecord();
    }
  }

  /** Ends a command. */
  private void publish() {
    if (announced.size() > 0) {
      endRecord();
    }
    limitMemory();
  }

  private void endRecord() {
    events += announced.size();
    unwritten.put(
        Keys.CHANGES.of(events), parts.toStore(announced.toBytes(timeUtcMs), announced.hasPart()));
    announcedPages.forEach(page -> unwritten.put(Keys.CHANGES_OF_PAGE.of(page, events), NOTHING));
    announcedPages.clear();
    announced = new Events();
  }

  private void put(Open open) {
    long number = open.page().number();
    var now = new Open(open.page());
    Map<Group, Share> shares = now.stored();
    unwritten.put(
        Keys.PAGE.of(number), parts.toStore(open.page().toBytes(), open.page().hasPart()));
    byte[] listing = now.listing();
    if (listing == null && open.listing() != null) {
      unwritten.delete(Keys.UNFINISHED.of(number));
    } else if (listing != null && !Arrays.equals(listing, open.listing())) {
      unwritten.put(Keys.UNFINISHED.of(number), listing);
    }
    stored.batches().update(unwritten, unwrittenCounts, number, open.batches(), now.batches());
    groups.update(unwritten, number, open.stored(), shares);
    if (!shares.isEmpty()) {
      unchanged.put(number, now);
    }
    if (unchanged.size() > MAX_UNCHANGED_PAGES) {
      unchanged.pollFirstEntry();
    }
  }

  private void write() {
    var position = new Position(appliedIndex, events, cursor, uncheckedFrom, true, timeUtcMs);
    acts.writeTo(unwritten);
    shardsActs.values().forEach(copy -> copy.writeTo(unwritten));

    store.write(unwritten.put(Keys.POSITION.of(0), position.toBytes()));
    unwritten = new Batch();
    unwrittenCounts.clear();
    writtenIndex = appliedIndex;
  }

  private void limitMemory() {
    if (changed.size() > MAX_CHANGED_PAGES) {
      writeOut();
    }
  }

  private Page toChange(long slot) {
    return changed.computeIfAbsent(Page.numberOf(slot), this::open).page();
  }

  private Open open(long number) {
    Open kept = unchanged.remove(number);
    if (kept != null) {
      return kept;
    }
    Page page = stored.page(number);
    return new Open(page);
  }
}
