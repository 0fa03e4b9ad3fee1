package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallyway.client.gateway.ReturnChanges.Change;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Fact;

/**
 * What came back of executed payments, and a numbered list of every change to that. Returns are
 * few, so they are kept apart from the pages.
 */
public final class Returns {
  /** All numbers from before the first resumption are below this. */
  private static final long FIRST_AFTER_A_ROLLBACK = 1L << 36;

  /** More changes than can be made while the board adds a block, or reserves a window. */
  private static final long NUMBERS_IN_STEP = 1L << 18;

  /** In place of a generation. None is stored for the first, so this one is free. */
  private static final long ON_A_BANKS_WORD = 0;

  private static final PaymentReport PAID = PaymentReport.of(PaymentOutcome.PAID);

  private final KeyValue store;
  private final History history;
  private final Bar bar;
  private final Facts facts;
  private final LastWords lastWords;
  private final UnnumberedReturns unnumbered;
  private final UnsureReturns unsure;
  private final BankTurns turns;
  private final Map<Run, Map<Integer, MoneyBack>> unwritten = new TreeMap<>();
  private final Map<Integer, List<Change>> unwrittenChanges = new TreeMap<>();
  private final Map<SlotId, Long> unwrittenGenerations = new TreeMap<>();
  private final Map<SlotId, ListedWords> unwrittenWords = new TreeMap<>();
  private long lastNumber;

  /** The returns in doubt in {@link #doubtsGeneration}, so that counting them reads no disk. */
  private final NavigableSet<SlotId> doubts = new TreeSet<>();

  private long doubtsGeneration;

  Returns(KeyValue store, History history, Bar bar, Facts facts, LastWords lastWords) {
    this.lastWords = lastWords;
    this.facts = facts;
    this.bar = bar;
    this.store = store;
    this.history = history;
    unnumbered = new UnnumberedReturns(store);
    unsure = new UnsureReturns(store);
    turns = new BankTurns(store);
    byte[] last = store.get(Keys.LAST_RETURN_CHANGE.first());
    lastNumber = last == null ? 0 : Decoder.parse(last, Decoder::number);
  }

  public UnnumberedReturns unnumbered() {
    return unnumbered;
  }

  /** Says how executed payments stand, reading each run once. Use it within one call. */
  public Function<SlotId, PaymentReport> reader() {
    Map<Run, Map<Integer, MoneyBack>> read = new HashMap<>();
    return slot -> {
      MoneyBack back =
          unnumbered.contains(slot)
              ? MoneyBack.ALL
              : read.computeIfAbsent(slot.run(), this::in).get(slot.offset());
      return back == null ? PAID : back.report();
    };
  }

  /** The payment must be executed. A word that changes nothing that is told gets no number. */
  public void record(Return word) {
    numberAll();
    SlotId slot = word.slot();
    if (word.unlessUndone() && wasUndone(slot)) {
      return;
    }
    Map<Integer, MoneyBack> run = in(slot.run());
    MoneyBack before = run.getOrDefault(slot.offset(), MoneyBack.NONE);
    if (!turns.admit(word, before)) {
      return;
    }
    boolean mayBeNew =
        word.listing().stream().anyMatch(its -> !heard(slot, before).isRepeat(word, its));
    Optional<ListedWords> listedBefore = listedOf(slot);
    MoneyBack after = before.after(word, hearAsNew(word, before) || word.turn().isPresent());
    // Gateways repeat a bank's word for ever, and a statement can be read again.
    boolean isRepeated = !word.bank().isEmpty() || word.unlessUndone();
    if (!isRepeated || !after.equals(before) || !listedOf(slot).equals(listedBefore)) {
      lastWords.note(LastWords.Subject.RETURN, List.of(slot));
    }
    if (word.bank().isEmpty() || after.report().outcome() == PaymentOutcome.RETURNED) {
      unsure.set(slot, false);
    } else if (mayBeNew && !before.after(word, true).isAsMuchAs(after)) {
      unsure.set(slot, true);
    }
    if (!after.equals(before)) {
      run.compute(slot.offset(), (_, _) -> after.equals(MoneyBack.NONE) ? null : after);
      unwritten.put(slot.run(), run);
    }
    if (mayRepeatAnUndoneWord(word, before, after)) {
      unwrittenGenerations.put(slot, ON_A_BANKS_WORD);
    } else if (isNews(word, before, after)) {
      announce(slot, after.report(), false);
      facts.add(Fact.ofReturn(slot, after.report(), word.bank()));
      if (history.generation() > 0) {
        unwrittenGenerations.put(slot, history.generation());
      }
    }
    if (mayHaveBeenUndone(slot, after.report())) {
      doubts.add(slot);
    } else {
      doubts.remove(slot);
    }
  }

  /** Whether an executed payment stands as it would after a person's word. */
  public boolean agreesWith(Return word) {
    MoneyBack now = in(word.slot().run()).getOrDefault(word.slot().offset(), MoneyBack.NONE);
    return now.after(word).isAsMuchAs(now);
  }

  /** Keeps a word from a bank's list, and says whether that list had not said it before. */
  private boolean hearAsNew(Return word, MoneyBack before) {
    SlotId slot = word.slot();
    if (word.extent() instanceof Return.Undo) {
      listedOf(slot).ifPresent(words -> keep(slot, words.undone()));
      return false;
    }
    if (word.listing().isEmpty()) {
      if (!word.bank().isEmpty()) {
        // A look-up can find a return before the list shows it.
        listedOf(slot).ifPresent(words -> keep(slot, words.with(word, "")));
      }
      return false;
    }
    ListedWords heard = heard(slot, before);
    Return.Listing listing = word.listing().get();
    keep(slot, heard.with(word, listing.id()).counting(word, listing));
    return heard.isNew(word, listing);
  }

  private ListedWords heard(SlotId slot, MoneyBack before) {
    return listedOf(slot).orElseGet(() -> ListedWords.from(before.told()));
  }

  private void keep(SlotId slot, ListedWords words) {
    if (!listedOf(slot).equals(Optional.of(words))) {
      unwrittenWords.put(slot, words);
    }
  }

  private Optional<ListedWords> listedOf(SlotId slot) {
    return Optional.ofNullable(unwrittenWords.get(slot))
        .or(
            () ->
                Optional.ofNullable(store.get(Keys.LISTED_WORDS.of(slot.lane(), slot.slot())))
                    .map(stored -> Decoder.parse(stored, ListedWords::decode)));
  }

  /** A person's undo leaves nothing but its place in the list of changes. */
  private boolean wasUndone(SlotId slot) {
    Predicate<Change> isUndo =
        change ->
            change.slot() == slot.slot()
                && !change.executionOnly()
                && change.after().outcome() == PaymentOutcome.PAID
                && change.after().returnedMinor() == 0;
    return !changes(slot.lane(), 0, isUndo, 1).isEmpty();
  }

  /** Gateways go on repeating a bank's word, and a rollback may have lost it and its undo. */
  private boolean mayRepeatAnUndoneWord(Return word, MoneyBack before, MoneyBack after) {
    return !word.bank().isEmpty()
        && !(word.extent() instanceof Return.Undo)
        && !before.isAsMuchAs(after)
        && bar.covers(word.slot());
  }

  /** After a rollback, a log may hold a change that the shard has lost. */
  private boolean isNews(Return word, MoneyBack before, MoneyBack after) {
    return (isFromBeforeARollback(word.slot()) && settles(word, after))
        || (!mayHaveBeenUndone(word.slot(), before.report())
            && !after.report().equals(before.report()));
  }

  /** Whether a word shows by itself how much is back, whatever was recorded before a rollback. */
  private static boolean settles(Return word, MoneyBack after) {
    return (word.bank().isEmpty() || word.extent() instanceof Return.Undo)
        && MoneyBack.NONE.after(word).isAsMuchAs(after);
  }

  /** The payments whose return {@link #mayHaveBeenUndone} or is {@link UnsureReturns unsure}. */
  public NavigableSet<SlotId> inDoubt() {
    if (doubtsGeneration != history.generation()) {
      BiConsumer<Run, Map<Integer, MoneyBack>> add =
          (run, all) ->
              all.forEach(
                  (offset, back) -> {
                    if (mayHaveBeenUndone(run.slot(offset), back.report())) {
                      doubts.add(run.slot(offset));
                    }
                  });
      forEachRun(Keys.RETURNS.first(), Keys.RETURNS.end(), add, () -> true);
      doubtsGeneration = history.generation();
    }
    if (unsure.all().isEmpty()) {
      return Collections.unmodifiableNavigableSet(doubts);
    }
    var both = new TreeSet<>(doubts);
    both.addAll(unsure.all());
    return both;
  }

  /** Whether a report tells of money back whose undo a rollback may have lost. */
  public boolean mayHaveBeenUndone(SlotId slot, PaymentReport report) {
    boolean cameBack = report.outcome() == PaymentOutcome.RETURNED || report.returnedMinor() > 0;
    return cameBack && isFromBeforeARollback(slot);
  }

  /** The lane's slots with a later change than that one. */
  public Set<Long> changedAfter(int lane, long number) {
    return number >= lastNumber
        ? Set.of()
        : changes(lane, number, _ -> true, Integer.MAX_VALUE).stream()
            .map(Change::slot)
            .collect(Collectors.toSet());
  }

  /** Rises with every change that is listed. The board keeps it, so a lost change shows. */
  public long lastNumber() {
    return lastNumber;
  }

  /**
   * Whether a rollback may have lost a return of a payment that is on record as paid. The shard
   * knows only that returns were lost, and not which, so any earlier payment may have come back
   * unless a person has spoken of it since.
   */
  public boolean mayHaveBeenLost(SlotId slot, PaymentReport report) {
    return history.mayLackReturns()
        && report.outcome() == PaymentOutcome.PAID
        && bar.covers(slot)
        && isFromBeforeARollback(slot);
  }

  private boolean isFromBeforeARollback(SlotId slot) {
    return history.generation() > 0
        && !unnumbered.contains(slot)
        && generationOf(slot).orElse(0L) < history.generation();
  }

  private Optional<Long> generationOf(SlotId slot) {
    return Optional.ofNullable(unwrittenGenerations.get(slot))
        .or(
            () ->
                Optional.ofNullable(store.get(Keys.RETURN_GENERATION.of(slot.lane(), slot.slot())))
                    .map(stored -> Decoder.parse(stored, Decoder::number)));
  }

  /** Lists a payment that was executed after all, since nobody asks again about a final outcome. */
  public void announcePaid(SlotId slot) {
    announce(slot, PAID, true);
  }

  private void announce(SlotId slot, PaymentReport report, boolean executionOnly) {
    lastNumber = Math.max(lastNumber, numbersBefore()) + 1;
    unwrittenChanges
        .computeIfAbsent(slot.lane(), _ -> new ArrayList<>())
        .add(new Change(lastNumber, slot.slot(), report, executionOnly));
  }

  /**
   * A resumption starts above every number that may have been given out. If its order gave no
   * height, the generation says nothing of the time that has passed, and the barred windows do.
   */
  private long numbersBefore() {
    long steps = history.generation() + Math.min(bar.windows(), Resumption.MAX_HEIGHT / 2);
    return history.generation() == 0 ? 0 : FIRST_AFTER_A_ROLLBACK + steps * NUMBERS_IN_STEP;
  }

  public void numberAll() {
    unnumbered.takeAll().forEach(slot -> record(new Return(slot, true)));
  }

  /**
   * The first few changes that a query asks for, oldest first. A return that is in doubt is left
   * out, and is listed anew once it is confirmed.
   */
  public List<Change> changes(ChangeQuery query, int limit) {
    Predicate<Change> stands =
        change -> !mayHaveBeenUndone(new SlotId(query.lane(), change.slot()), change.after());
    return changes(query.lane(), query.after(), stands, limit);
  }

  private List<Change> changes(int lane, long after, Predicate<Change> wanted, int limit) {
    var found = new ArrayList<Change>();
    store.scan(
        Keys.RETURN_CHANGE.of(lane, after + 1),
        Keys.RETURN_CHANGE.of(lane + 1, 0),
        (_, stored) -> {
          Optional.of(LedgerWire.CHANGE.decode(stored)).filter(wanted).ifPresent(found::add);
          return found.size() < limit;
        });
    unwrittenChanges.getOrDefault(lane, List.of()).stream()
        .filter(change -> change.number() > after)
        .filter(wanted)
        .limit(limit - found.size())
        .forEach(found::add);
    return found;
  }

  /** The first few payments in a lane that came back whole, from a slot on. */
  public List<SlotId> from(SlotId first, int limit) {
    InvalidException.require(unnumbered.isEmpty(), "the shard has only just been upgraded");
    var found = new TreeSet<SlotId>();
    BiConsumer<Run, Map<Integer, MoneyBack>> add =
        (run, all) ->
            all.entrySet().stream()
                .filter(each -> each.getValue().report().outcome() == PaymentOutcome.RETURNED)
                .filter(
                    each -> !mayHaveBeenUndone(run.slot(each.getKey()), each.getValue().report()))
                .map(each -> run.slot(each.getKey()))
                .filter(slot -> slot.lane() == first.lane() && slot.compareTo(first) >= 0)
                .forEach(found::add);
    forEachRun(
        Keys.RETURNS.of(first.run()),
        Keys.RETURNS.of(first.lane() + 1, 0),
        add,
        () -> found.size() < limit);
    return found.stream().limit(limit).toList();
  }

  /** Visits the stored runs between two keys while more are wanted, and then all unwritten ones. */
  private void forEachRun(
      byte[] from,
      byte[] end,
      BiConsumer<Run, Map<Integer, MoneyBack>> visitor,
      BooleanSupplier wantsMore) {
    store.scan(
        from,
        end,
        (key, stored) -> {
          if (!unwritten.containsKey(Keys.runOf(key))) {
            visitor.accept(Keys.runOf(key), parse(stored));
          }
          return wantsMore.getAsBoolean();
        });
    unwritten.forEach(visitor);
  }

  private Map<Integer, MoneyBack> in(Run run) {
    Map<Integer, MoneyBack> changed = unwritten.get(run);
    if (changed != null) {
      return changed;
    }
    byte[] stored = store.get(Keys.RETURNS.of(run));
    return stored == null ? new TreeMap<>() : parse(stored);
  }

  private static Map<Integer, MoneyBack> parse(byte[] stored) {
    return Decoder.parse(
        stored,
        in -> {
          Map<Integer, MoneyBack> all = new TreeMap<>();
          for (int left = in.number(Run.SLOTS); left > 0; left--) {
            all.put(in.number(Run.SLOTS - 1), MoneyBack.decode(in));
          }
          return all;
        });
  }

  void writeTo(Batch batch) {
    unnumbered.writeTo(batch);
    unsure.writeTo(batch);
    turns.writeTo(batch);
    unwritten.forEach(
        (run, all) -> {
          var out = new Encoder().u8(Wire.VERSION).number(all.size());
          all.forEach((offset, back) -> out.number(offset).put(back));
          batch.put(Keys.RETURNS.of(run), out.toArray());
        });
    unwritten.clear();
    unwrittenGenerations.forEach(
        (slot, generation) ->
            batch.put(
                Keys.RETURN_GENERATION.of(slot.lane(), slot.slot()),
                new Encoder().u8(Wire.VERSION).number(generation).toArray()));
    unwrittenGenerations.clear();
    unwrittenWords.forEach(
        (slot, words) ->
            batch.put(Keys.LISTED_WORDS.of(slot.lane(), slot.slot()), words.toBytes()));
    unwrittenWords.clear();
    if (!unwrittenChanges.isEmpty()) {
      batch.put(
          Keys.LAST_RETURN_CHANGE.first(),
          new Encoder().u8(Wire.VERSION).number(lastNumber).toArray());
    }
    unwrittenChanges.forEach(
        (lane, changes) ->
            changes.forEach(
                change ->
                    batch.put(
                        Keys.RETURN_CHANGE.of(lane, change.number()),
                        LedgerWire.CHANGE.encode(change))));
    unwrittenChanges.clear();
  }
}
