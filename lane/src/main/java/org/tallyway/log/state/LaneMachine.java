package org.tallyway.log.state;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.loss.Loss;
import org.tallyway.log.book.ActKeys;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.ids.IdIndex;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.RecentIds;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.journal.Event;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.store.Run;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.store.Settings;

/**
 * Gives each new id the next slot and its account's next ordinal. Hashing, signing, writing and
 * sealing all happen on other threads.
 */
public final class LaneMachine implements StateMachine<List<Fate>> {
  /**
   * What the store keeps for the machine at each durable point. Earlier releases wrote only its
   * first two fields, or its first five.
   *
   * @param barrings how many commands have barred ids
   * @param tenureOwed see {@link LaneMachine#tenureOwed}
   */
  private record Marker(
      long appliedIndex,
      Schedule schedule,
      int level,
      Tenure tenure,
      Cession cession,
      Terms terms,
      long barrings,
      long tenureOwed,
      Optional<RecentIds> recent,
      Bytes clearing,
      long tenureAfterChanges,
      Unmarked unmarked)
      implements Wire {
    static Marker decode(Decoder in) {
      long appliedIndex = in.number();
      Schedule schedule = Schedule.decode(in);
      if (in.remaining() == 0) {
        return atFirstLevel(appliedIndex, schedule);
      }
      int level = in.number(Level.NEWEST);
      Tenure tenure = Tenure.decode(in);
      Cession cession = Cession.decode(in);
      Terms terms = in.remaining() == 0 ? Terms.NONE : Terms.decode(in);
      long barrings = in.remaining() == 0 ? 0 : in.number();
      long tenureOwed = in.remaining() == 0 ? 0 : in.number();
      Optional<RecentIds> recent =
          in.remaining() == 0 ? Optional.empty() : Optional.of(RecentIds.decode(in));
      Bytes clearing = in.remaining() == 0 ? Clearing.NEW : in.bytes(in.remaining());
      return new Marker(
          appliedIndex,
          schedule,
          level,
          tenure,
          cession,
          terms,
          barrings,
          tenureOwed,
          recent,
          clearing,
          in.remaining() == 0 ? 0 : in.number(),
          in.remaining() == 0 ? Unmarked.ALL : Unmarked.decode(in));
    }

    static Marker atFirstLevel(long appliedIndex, Schedule schedule) {
      return atFirstLevel(appliedIndex, schedule, Terms.NONE, Optional.empty(), Unmarked.ALL);
    }

    static Marker atFirstLevel(
        long appliedIndex,
        Schedule schedule,
        Terms terms,
        Optional<RecentIds> recent,
        Unmarked unmarked) {
      return new Marker(
          appliedIndex,
          schedule,
          Level.FIRST,
          Tenure.NONE,
          Cession.NONE,
          terms,
          0,
          0,
          recent,
          Clearing.NEW,
          0,
          unmarked);
    }

    @Override
    public void encode(Encoder out) {
      out.number(appliedIndex).put(schedule);
      out.number(level).put(tenure).put(cession);
      out.put(terms).number(barrings).number(tenureOwed);
      recent.ifPresent(
          ids -> out.put(ids).bytes(clearing).number(tenureAfterChanges).put(unmarked));
    }
  }

  /** Spares a command that was just prepared a second parsing. */
  private record Parsed(byte[] bytes, Command command) {}

  private static final RowMarks NO_MARKS = new RowMarks(Collections.emptySortedMap());

  private final LaneStore store;
  private final Supplier<List<Hash>> secrets;
  private final IdIndex ids;
  private final Clearing clearing;
  private final AtomicLong bookEntries = new AtomicLong();
  private long appliedIndex;
  private Schedule schedule;
  private long nextSlot;
  private volatile int level;
  private volatile Tenure tenure;
  private volatile Cession cession;
  private volatile Terms terms;
  private long barrings;
  private long tenureOwed;
  private volatile long tenureAfterChanges;
  private long tenureAfterTerms;
  private volatile Unmarked unmarked;
  private @Nullable Parsed lastParsed;

  LaneMachine(LaneStore store, int recentIds, int foundingLanes, Supplier<List<Hash>> secrets) {
    this.store = store;
    this.secrets = secrets;
    Marker marker =
        store
            .marker()
            .map(bytes -> Decoder.parse(bytes, Marker::decode))
            .orElse(Marker.atFirstLevel(0, Schedule.NEW));
    appliedIndex = marker.appliedIndex();
    schedule = marker.schedule();
    level = marker.level();
    tenure = marker.tenure();
    cession = marker.cession();
    terms = marker.terms();
    barrings = marker.barrings();
    tenureOwed = marker.tenureOwed();
    tenureAfterChanges = marker.tenureAfterChanges();
    unmarked = marker.unmarked();
    nextSlot = store.archive().nextSlot();
    ids = new IdIndex(store.ids(), recentIds, marker.recent().orElse(RecentIds.none(nextSlot)));
    var _ = openAmountKeys();
    clearing = new Clearing(marker.clearing(), foundingLanes, store.amountKeys(), this::enter);
    clearing.follow(terms);
    store.requireBarrings(barrings);
  }

  /**
   * The marker under which a new group takes over an archive that has these windows sealed. None of
   * the archive's ids may be irregular, since the lane will look for no marks in it.
   */
  public static byte[] foundingMarker(long sealedWindows, long nextSlot, Terms terms) {
    var schedule = new Schedule(sealedWindows, List.of(), Grant.NONE, Pause.NONE);
    return Marker.atFirstLevel(
            0,
            schedule,
            terms,
            Optional.of(RecentIds.none(nextSlot)),
            new Unmarked(0, false, false))
        .toBytes();
  }

  /** Read it on the replica's loop. */
  public Schedule schedule() {
    return schedule;
  }

  /** The first slot that is free. Read it on the replica's loop. */
  public long nextSlot() {
    return nextSlot;
  }

  /** Any thread. */
  public int level() {
    return level;
  }

  /** The newest that the group has committed, which the board may lack. Any thread. */
  public Tenure tenure() {
    return tenure;
  }

  /**
   * The number of the first tenure after the bars and reservations that were made with no window in
   * hand, or 0 once the lane is at work again. Read it on the loop.
   */
  public long tenureOwed() {
    return tenureOwed;
  }

  /**
   * The same for every change to the book and the terms, though that tenure is taken only when an
   * answer waits for it. Any thread.
   */
  public long tenureAfterChanges() {
    return tenureAfterChanges;
  }

  /** The same for the terms alone, since this machine was opened. Read it on the loop. */
  public long tenureAfterTerms() {
    return tenureAfterTerms;
  }

  /** How many commands have barred ids. Read it on the loop. */
  public long barrings() {
    return barrings;
  }

  /** Any thread. */
  public Unmarked unmarked() {
    return unmarked;
  }

  /** Any thread. */
  public Cession cession() {
    return cession;
  }

  /** Any thread. */
  public Terms terms() {
    return terms;
  }

  /** Rises with each command that may change the book. Any thread. */
  public long bookEntries() {
    return bookEntries.get();
  }

  /** What the terms lack of the keys for amounts, and of those for acts. Any thread. */
  public Settings keysToOffer(List<SigningKey> held) {
    Settings news = openAmountKeys();
    return news.with(new ActKeys(store.amountKeys(), terms.settings().with(news)).lacking(held));
  }

  /** Any thread. */
  public ActKeys actKeys() {
    return new ActKeys(store.amountKeys(), terms.settings());
  }

  /** Gives what the terms lack of them. See {@link AmountKeys#follow}. */
  private Settings openAmountKeys() {
    return store.amountKeys().follow(secrets.get(), terms.settings());
  }

  public Clearing clearing() {
    return clearing;
  }

  public LaneStore store() {
    return store;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public CompletableFuture<?> prepare(byte[] bytes) {
    return prepare(parse(bytes));
  }

  private CompletableFuture<?> prepare(Command command) {
    return switch (command) {
      case Command.WithMarks(_, Command inner) -> prepare(inner);
      case Command.Issue issue -> prepareIssue(issue);
      case Command.IssueTracked(var issue, _, _, _) -> prepareIssue(issue);
      case Command.Bar(long absentBelow, var absent) ->
          ids.prepare(absent, absentBelow, store.fetchers());
      case Command.Restore(var runs) ->
          store.fetchCounts(
              runs.stream().flatMap(run -> run.drafts().stream()).map(Draft::tag).toList());
      default -> store.fetchCounts(List.of());
    };
  }

  private CompletableFuture<?> prepareIssue(Command.Issue issue) {
    Drafts drafts = Drafts.of(issue.drafts());
    return CompletableFuture.allOf(
        store.fetchCounts(drafts.tags()),
        ids.prepare(drafts.ids(), issue.absentBelow(), store.fetchers()));
  }

  @Override
  public void check(byte[] bytes) {
    var _ = parse(bytes);
  }

  private Command parse(byte[] bytes) {
    if (lastParsed == null || !Arrays.equals(lastParsed.bytes(), bytes)) {
      lastParsed = new Parsed(bytes, Decoder.parse(bytes, Command::decode));
    }
    return lastParsed.command();
  }

  @Override
  public List<Fate> apply(long index, byte[] bytes) {
    appliedIndex = index;
    switch (parse(bytes)) {
      case Command.Issue issue -> {
        return issue(
            new Command.IssueTracked(issue, Stamp.at(0), List.of(), Figures.NONE), NO_MARKS);
      }
      case Command.IssueTracked tracked -> {
        bookEntries.incrementAndGet();
        return issue(tracked, NO_MARKS);
      }
      case Command.WithMarks(var marks, Command.IssueTracked tracked) -> {
        bookEntries.incrementAndGet();
        return issue(tracked, marks);
      }
      case Command.WithMarks(var marks, var bar) -> bar((Command.Bar) bar, marks);
      case Command.Mark(var marks, var left) -> {
        ids.mark(marks, nextSlot);
        store.mark(marks);
        unmarked = unmarked.after(left, nextSlot, barrings > 0);
      }
      case Command.Clear(var command) -> clearing.apply(command, schedule.inHand());
      case Command.WriteOff(var lines) -> writeOff(Loss.appliedBefore(nextSlot, lines));
      case Command.ForBook news -> enter(news, bytes);
      case Command.Encrypted news -> enter(news.open(store.amountKeys()), bytes);
      case Command.Restore(var runs) -> runs.forEach(this::restore);
      case Command.Steer steer -> {
        steer.confirmed().forEach(window -> schedule = schedule.taking(window));
        tenureOwed = schedule.inHand().isEmpty() ? tenureOwed : 0;
        tenureAfterChanges = schedule.inHand().isEmpty() ? tenureAfterChanges : 0;
        closeBelow(steer.closeBelow());
        schedule = schedule.granting(steer.grant());
      }
      case Command.Bar bar -> bar(bar, NO_MARKS);
      case Command.Agree(Terms news) -> {
        if (!terms.covers(news)) {
          noteChange();
          tenureAfterTerms = tenureAfterChanges;
        }
        terms = terms.with(news);
        var _ = openAmountKeys();
        clearing.follow(terms);
        store.record(new Event.Agreed(Bytes.wrap(bytes)));
      }
      case Command.Cede(int from, int below) -> {
        cession = cession.orWider(new Cession(from, below, nextSlot));
        store.record(new Event.Agreed(Bytes.wrap(bytes)));
      }
      case Command.Raise raise -> level = Math.max(level, raise.level());
      case Command.BeginJournal(var secret) -> store.beginJournal(secret, barrings);
      case Command.BeginTenure(Tenure next) -> takeIf(next.number() == tenure.number() + 1, next);
      case Command.AdoptTenure(Tenure lost) -> takeIf(lost.number() >= tenure.number(), lost);
      case Command.SetPaused(boolean paused) ->
          schedule = schedule.pausing(paused ? Pause.BY_OPERATOR : Pause.NONE);
      case Command.SetShutdown(boolean begun) ->
          schedule = schedule.pausing(schedule.pause().withShutdown(begun));
    }
    return List.of();
  }

  private void enter(ClearingCommand.Result result) {
    var news = new Command.Clear(result);
    enter(news, news.toBytes());
  }

  /** The next entry may be appended before the book has shown the archive these lines. */
  private void writeOff(List<Loss> lines) {
    store.archive().writtenOff().links().add(lines);
    var news = new Command.WriteOff(lines);
    enter(news, news.toBytes());
  }

  private void enter(Command.ForBook news, byte[] journalled) {
    long index = appliedIndex;
    noteChange();
    bookEntries.incrementAndGet();
    store.enter(new Event.Booked(index, Bytes.wrap(journalled)), book -> news.enter(book, index));
    if (news.mustOutlastBackups()) {
      oweTenureIfAtRest();
    }
  }

  private void bar(Command.Bar command, RowMarks marks) {
    List<IdKey> barred = new ArrayList<>();
    List<IdKey> left = new ArrayList<>();
    for (int row = 0; row < command.ids().size(); row++) {
      IdKey id = command.ids().get(row);
      if (cession.heirOf(id).isEmpty() && ids.bar(id, nextSlot, command.absentBelow())) {
        barred.add(id);
        left.addAll(marks.of(row));
      }
    }
    ids.mark(left, nextSlot);
    ids.endCommand();
    store.bar(left, new Event.Barred(++barrings, barred));
    oweTenureIfAtRest();
  }

  /** A lane that has never had a window cannot catch up, so a tenure would not help it. */
  private void noteChange() {
    if (schedule.inHand().isEmpty() && schedule.known() > 0) {
      tenureAfterChanges = tenure.number() + 1;
    }
  }

  private void oweTenureIfAtRest() {
    tenureOwed = schedule.inHand().isEmpty() ? tenure.number() + 1 : 0;
  }

  private void takeIf(boolean counts, Tenure next) {
    if (counts) {
      tenure = next;
      store.record(new Event.Tenured(next));
    }
  }

  private void restore(Command.Restore.Run lost) {
    if (lost.firstSlot() != nextSlot || schedule.inHand().isEmpty()) {
      return;
    }
    var run =
        new Run(
            schedule.inHand().getFirst(),
            lost.stamp(),
            lost.drafts().size(),
            row -> lost.drafts().get(row).body());
    run.handlings().addAll(lost.handlings());
    for (Draft draft : lost.drafts()) {
      // The seal has settled that the id has this slot.
      var _ = ids.claim(draft.id(), nextSlot, Long.MAX_VALUE);
      place(run, run.size(), draft.id(), draft.tag(), draft.commitment());
    }
    bookEntries.incrementAndGet();
    store.add(run);
  }

  private void place(Run run, int row, IdKey id, Hash tag, Hash commitment) {
    long ordinal = store.nextOrdinal(run.window().window(), tag, commitment);
    run.add(row, id, new Leaf(nextSlot++, tag, ordinal, commitment));
  }

  /** See {@link LaneStore#rebuildIndex}. */
  Optional<CompletableFuture<Boolean>> rebuildIndex() {
    return store.rebuildIndex(
        (event, book) -> {
          Command command = Decoder.parse(event.command().array(), Command::decode);
          Command.ForBook news =
              command instanceof Command.Encrypted encrypted
                  ? encrypted.open(store.amountKeys())
                  : (Command.ForBook) command;
          news.enter(book, event.index());
        });
  }

  private List<Fate> issue(Command.IssueTracked tracked, RowMarks marks) {
    Command.Issue command = tracked.issue();
    closeBelow(command.usableFrom());
    Drafts drafts = Drafts.of(command.drafts());
    ids.expect(drafts.ids());
    List<Amount> amounts = clearing.read(tracked.amounts(), tracked::readAmounts);
    List<Fate> fates = new ArrayList<>(drafts.size());
    while (fates.size() < drafts.size() && !schedule.paused() && !schedule.inHand().isEmpty()) {
      fillBatch(tracked, marks, amounts, fates);
    }
    ids.endCommand();
    clearing.endCommand();
    fates.addAll(Collections.nCopies(drafts.size() - fates.size(), Fate.Passed.OVER));
    return fates;
  }

  /** Settles the next drafts, until they run out or the batch or its window is full. */
  private void fillBatch(
      Command.IssueTracked tracked, RowMarks marks, List<Amount> amounts, List<Fate> fates) {
    Command.Issue command = tracked.issue();
    List<Handling> handlings = tracked.handlings();
    ReservedWindow window = schedule.inHand().getFirst();
    long windowEnd = Windows.firstSlot(window.window() + 1);
    long batchEnd = Math.min(windowEnd, nextSlot + BatchHeader.MAX_COUNT);
    Drafts drafts = Drafts.of(command.drafts());
    var run =
        new Run(
            window,
            tracked.stamp(),
            Math.min(drafts.size() - fates.size(), BatchHeader.MAX_COUNT),
            drafts::body);
    var batch = new LeafBatch(window, run.leaves());
    for (int row = fates.size(); row < drafts.size() && nextSlot < batchEnd; row++) {
      IdKey id = drafts.ids().get(row);
      if (!drafts.isOverlong(row)
          && cession.heirOf(id).isEmpty()
          && (handlings.isEmpty() || !terms.hasRetired(handlings.get(row).bank()))
          && (amounts.isEmpty() || clearing.admits(handlings.get(row), amounts.get(row)))
          && ids.claim(id, nextSlot, command.absentBelow())) {
        if (!handlings.isEmpty()) {
          run.handlings()
              .add(clearing.judge(nextSlot, handlings.get(row), amounts.get(row), window));
        }
        fates.add(
            handlings.isEmpty() || run.handlings().getLast().isCleared()
                ? new Fate.Placed(batch, run.size())
                : new Fate.Uncleared(batch, run.size(), run.handlings().getLast().overLimit()));
        place(run, row, id, drafts.tags().get(row), drafts.commitment(row));
        if (!marks.isEmpty()) {
          run.marks().addAll(marks.of(row));
        }
      } else {
        fates.add(Fate.Passed.OVER);
      }
    }
    if (run.size() > 0) {
      ids.mark(run.marks(), nextSlot);
      store.add(run);
    }
    if (nextSlot == windowEnd) {
      closeBelow(window.window() + 1);
    }
  }

  private void closeBelow(long window) {
    while (schedule.closed() < window && !schedule.inHand().isEmpty()) {
      schedule = schedule.closingOne();
      nextSlot = Windows.firstSlot(schedule.closed());
      clearing.endWindow();
      store.closeWindow();
    }
  }

  @Override
  public CompletableFuture<Void> persist() {
    return store.persist(marker());
  }

  @Override
  public CompletableFuture<Void> fetchRest() {
    return store.objects().gather();
  }

  @Override
  public CompletableFuture<Void> export(Path target) {
    return store.export(marker(), target);
  }

  private byte[] marker() {
    return new Marker(
            appliedIndex,
            schedule,
            level,
            tenure,
            cession,
            terms,
            barrings,
            tenureOwed,
            Optional.of(ids.recent(nextSlot)),
            clearing.save(),
            tenureAfterChanges,
            unmarked)
        .toBytes();
  }

  @Override
  public void abandon() {
    store.abandon();
  }

  @Override
  public void close() {
    store.close();
  }
}
