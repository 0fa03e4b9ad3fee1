package org.tallyway.records;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.records.RowTable.Row;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * All that the index holds of one lane. One thread changes it, and any may read. Each page is
 * written together with the place after it, so after a crash the rest is simply read again.
 */
final class LaneIndex {
  /** Leaders' clocks differ, so times rise with slots only roughly. */
  static final long CLOCK_SLACK_MS = Duration.ofDays(1).toMillis();

  /**
   * @param closedBeforeMs it has every row before this time
   * @param keptFromMs 0 unless rows before it were dropped, or passed over
   * @param keptFromSlot the same for decisions
   */
  record Progress(LanePage.Place place, long closedBeforeMs, long keptFromMs, long keptFromSlot)
      implements Wire {
    static final Progress NEW = new Progress(new LanePage.Place(0, 0, Hash.ZERO), 0, 0, 0);

    static Progress decode(Decoder in) {
      return new Progress(LanePage.Place.decode(in), in.number(), in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.put(place).number(closedBeforeMs).number(keptFromMs).number(keptFromSlot);
    }
  }

  private final KeyValue store;
  private final int lane;
  private final LaneSource source;
  private final RowTable rows;
  private final SumTable sums;
  private final TermTable terms;
  private final LossTable losses;
  private final BatchTable batches;
  private final LinkedRowTable linkedRows;
  private volatile long listedFromMs;
  private volatile DecisionTable decisions;
  private volatile List<LoggedDecision> lastFetched = List.of();
  private volatile Progress progress;

  LaneIndex(KeyValue store, int lane, LaneSource source) {
    this.store = store;
    this.lane = lane;
    this.source = source;
    rows = new RowTable(store, lane);
    sums = new SumTable(store, lane);
    terms = new TermTable(store, lane);
    losses = new LossTable(store, lane);
    decisions = new DecisionTable(store, lane);
    byte[] stored = store.get(Table.PROGRESS.key(lane, 0));
    progress = stored == null ? Progress.NEW : Decoder.parse(stored, Progress::decode);
    batches = new BatchTable(store, lane);
    linkedRows = new LinkedRowTable(store, lane);
    byte[] listedFrom = store.get(Table.PROGRESS.key(lane, 1));
    listedFromMs = listedFrom == null ? 0 : new Decoder(listedFrom).number();
  }

  /**
   * What release 0.4.0 wrote lacks tables, so it is read again. Call it before any lane is open.
   */
  static void dropIfOfEarlierRelease(KeyValue store) {
    for (int lane = 0; store.get(Table.KNOWN.key(lane, 0)) != null; lane++) {
      if (store.get(Table.PROGRESS.key(lane, 0)) != null
          && store.get(Table.PROGRESS.key(lane, 1)) == null) {
        var batch = new Batch();
        Table.dropLane(batch, lane);
        store.write(batch);
      }
    }
  }

  /**
   * 0 unless decisions before it were never read. Those that were dropped later are still listed.
   */
  long listedFromMs() {
    return listedFromMs;
  }

  BatchTable batches() {
    return batches;
  }

  int lane() {
    return lane;
  }

  Progress progress() {
    return progress;
  }

  /** Has an empty index pass over the decisions that it would not keep. */
  void beginAt(FirstPlace.Found first) {
    long low = first.slot();
    if (low > 0) {
      listedFromMs = first.keptFromMs();
      write(
          new Batch(),
          new Progress(new LanePage.Place(low, 0, Hash.ZERO), 0, first.keptFromMs(), low));
    }
  }

  /** False if the lane no longer has the history that this index was built from. */
  boolean isContinuedBy(LanePage page) {
    Hash check = progress.place().check();
    return check.equals(Hash.ZERO) || check.equals(page.startCheck());
  }

  /** For {@link #take}. Any thread. */
  List<byte[]> termKeysOf(LanePage page) {
    return terms.keysOf(page.decisions());
  }

  void take(LanePage page, List<byte[]> termKeys) {
    Progress old = progress;
    var after =
        new Progress(
            page.end(),
            Math.max(old.closedBeforeMs(), page.closedBeforeMs().orElse(0L)),
            Math.max(old.keptFromMs(), page.unopened().loggedBeforeMs()),
            old.keptFromSlot());
    if (!after.equals(old)) {
      var batch = new Batch();
      var update = new Update(batch);
      page.lost().forEach(update::addLoss);
      page.unopened().newsAtMs().forEach(atMs -> losses.addRowAt(batch, atMs));
      page.decisions().forEach(update::addDecision);
      long number = old.place().events();
      for (LanePage.Change change : page.changes()) {
        update.addChange(number++, change);
      }
      decisions.add(batch, page.decisions());
      terms.add(batch, termKeys);
      rows.add(batch, update.added);
      sums.add(batch, update.bySecond);
      update.outcomes.writeTo(batch);
      update.batchChanges.writeTo(batch);
      update.picker.writeTo(batch, page.end().slot() + page.end().events());
      listedFromMs = Math.max(listedFromMs, page.unopened().loggedBeforeMs());
      write(batch, after);
    }
  }

  /** The rows of one page, and what they change. */
  private final class Update {
    final Map<Long, LoggedDecision> fresh = new HashMap<>();
    final Map<Long, Long> freshLosses = new HashMap<>();
    final Batch batch;
    final OutcomeTable outcomes = outcomes();
    final List<Row> added = new ArrayList<>();
    final Map<Long, Sums> bySecond = new HashMap<>();
    final BatchTable.Changes batchChanges = batches.new Changes();
    final LinkedRowTable.Picker picker = linkedRows.new Picker();

    Update(Batch batch) {
      this.batch = batch;
    }

    void addLoss(LanePage.Lost lost) {
      freshLosses.put(lost.slot(), lost.loggedAtMs());
      losses.add(batch, lost);
    }

    void addDecision(LoggedDecision logged) {
      fresh.put(logged.slot(), logged);
      add(
          logged,
          keyOf(logged),
          DatedOutcome.NONE,
          DatedOutcome.loggedAt(logged.loggedAtMs()),
          false);
    }

    void addChange(long number, LanePage.Change change) {
      long slot = change.slot();
      DatedOutcome after = change.after();
      DatedOutcome last = outcomes.get(slot);
      outcomes.set(slot, after);
      boolean dropped = slot < progress.keptFromSlot();
      if (dropped && after.atMs() < progress.keptFromMs()) {
        return;
      }
      Optional<LoggedDecision> held =
          Optional.ofNullable(fresh.get(slot)).or(() -> decisions.get(slot));
      // A decision of release 0.1.0 has no row of its own, so it was never counted as not sent.
      DatedOutcome before =
          last.equals(DatedOutcome.NONE) && (dropped || held.isPresent())
              ? DatedOutcome.loggedAt(0)
              : at(0, last);
      Optional<Long> lostAtMs =
          held.isPresent()
              ? Optional.empty()
              : Optional.ofNullable(freshLosses.get(slot)).or(() -> losses.loggedAtMs(slot));
      held.or(() -> lostAtMs.isPresent() ? Optional.empty() : fetch(slot))
          .ifPresentOrElse(
              logged -> {
                long atMs = timeOf(after, logged.loggedAtMs());
                add(
                    logged,
                    new RowKey(atMs, lane, true, number),
                    before,
                    at(atMs, after),
                    !last.equals(DatedOutcome.NONE));
                if (held.isPresent() && Standing.of(after).isUnpaidForGood()) {
                  Term.allOf(logged, after.outcome())
                      .forEach(term -> terms.add(batch, term, logged));
                }
              },
              () -> losses.addRowAt(batch, timeOf(after, lostAtMs.orElse(0L))));
    }

    private static long timeOf(DatedOutcome change, long loggedAtMs) {
      return change.atMs() == 0 ? loggedAtMs : change.ofDecisionAt(loggedAtMs).atMs();
    }

    private void add(
        LoggedDecision logged,
        RowKey key,
        DatedOutcome before,
        DatedOutcome after,
        boolean hadEvent) {
      added.add(new Row(key, logged.slot(), before, after));
      picker.offer(logged, after, hadEvent);
      if (!logged.batch().isEmpty()) {
        batchChanges.addRow(batch, logged, before, after);
      }
      bySecond
          .computeIfAbsent(SumTable.secondOf(key.atMs()), _ -> new Sums())
          .addRow(logged.decision(), before, after);
    }

    private static DatedOutcome at(long utcMs, DatedOutcome state) {
      return new DatedOutcome(state.outcome(), state.remarks(), utcMs);
    }
  }

  boolean hasRowsBefore(long utcMs) {
    return rows.first(0, utcMs, _ -> true).isPresent();
  }

  OptionalLong firstRowFrom(long utcMs) {
    return rows.first(utcMs, Decoder.MAX_NUMBER, _ -> true).stream()
        .mapToLong(row -> row.key().atMs())
        .findFirst();
  }

  /** The time must be the start of a day. Nobody may read meanwhile. */
  void dropBefore(long utcMs) {
    long slot =
        rows.first(utcMs, Decoder.MAX_NUMBER, row -> !row.key().isChange())
            .map(Row::slot)
            .orElse(progress.place().slot());
    write(
        dropping(slot, utcMs),
        new Progress(
            progress.place(),
            progress.closedBeforeMs(),
            Math.max(utcMs, progress.keptFromMs()),
            Math.max(slot, progress.keptFromSlot())));
  }

  /** Takes all that has been dropped off the disk. It is slow, and any thread may do it. */
  void purge() {
    Progress now = progress;
    for (Batch.Change change : dropping(now.keptFromSlot(), now.keptFromMs()).changes()) {
      if (change instanceof Batch.DeleteRange(byte[] from, byte[] to)) {
        store.purge(from, to);
      }
    }
  }

  private Batch dropping(long slot, long utcMs) {
    var batch = new Batch();
    decisions.dropBelow(batch, slot);
    terms.dropBefore(batch, utcMs);
    rows.dropBefore(batch, utcMs);
    sums.dropBefore(batch, utcMs);
    return batch;
  }

  /** Nobody may read meanwhile. */
  void clear() {
    var batch = new Batch();
    Table.dropLane(batch, lane);
    listedFromMs = 0;
    write(batch, Progress.NEW);
    decisions = new DecisionTable(store, lane);
    lastFetched = List.of();
  }

  void addUp(long fromMs, long toMs, Sums total) {
    sums.addUp(
        fromMs,
        toMs,
        total,
        (from, to) ->
            rows.scan(
                RowKey.firstAt(from),
                RowKey.firstAt(to),
                row -> {
                  total.addRow(decisionOfRow(row.slot()).decision(), row.before(), row.after());
                  return true;
                }));
  }

  List<Row> rows(RowKey from, RowKey to, int limit) {
    List<Row> found = new ArrayList<>();
    rows.scan(from, to, row -> found.add(row) && found.size() < limit);
    return found;
  }

  /**
   * @param stoppedAt the last that was looked at, if the search ended there for lack of time
   */
  record Found(List<RowKey> keys, Optional<RowKey> stoppedAt) {}

  /** The newest decisions with a term, from below a key back to a time. */
  Found find(Term term, Filter filter, RowKey below, long fromMs, int limit, long deadlineNanos) {
    List<RowKey> found = new ArrayList<>();
    List<RowKey> stoppedAt = new ArrayList<>();
    OutcomeTable outcomes = outcomes();
    terms.scanBack(
        term,
        below,
        fromMs,
        key -> {
          PaymentOutcome outcome =
              filter.outcome().isEmpty()
                  ? PaymentOutcome.UNKNOWN
                  : outcomes.outcomeOf(key.number());
          if (filter.takes(outcome)) {
            LoggedDecision logged = decisionOfRow(key.number());
            if (filter.takes(logged.decision())
                && (Term.allOf(logged).contains(term)
                    || Term.allOf(logged, outcome).contains(term))) {
              return found.add(key) && found.size() < limit;
            }
          }
          return System.nanoTime() - deadlineNanos < 0 || !stoppedAt.add(key);
        });
    return new Found(found, stoppedAt.stream().findFirst());
  }

  Optional<RowKey> find(long slot) {
    return decisions.get(slot).map(this::keyOf);
  }

  /** A recent change may be to a decision that only the log still has. */
  LoggedDecision decisionOfRow(long slot) {
    return decisions
        .get(slot)
        .or(() -> fetch(slot))
        .orElseThrow(
            () -> Problem.unavailable("Lane " + lane + " no longer has slot " + slot + "."));
  }

  LossTable losses() {
    return losses;
  }

  OutcomeTable outcomes() {
    return new OutcomeTable(store, lane);
  }

  private RowKey keyOf(LoggedDecision logged) {
    return new RowKey(logged.loggedAtMs(), lane, false, logged.slot());
  }

  private Optional<LoggedDecision> fetch(long slot) {
    return among(lastFetched, slot)
        .or(
            () -> {
              List<LoggedDecision> fetched = source.decisions(slot);
              lastFetched = fetched;
              return among(fetched, slot);
            });
  }

  private static Optional<LoggedDecision> among(List<LoggedDecision> some, long slot) {
    return some.stream().filter(logged -> logged.slot() == slot).findFirst();
  }

  private void write(Batch batch, Progress after) {
    batch.put(Table.PROGRESS.key(lane, 1), new Encoder().number(listedFromMs).toArray());
    store.write(batch.put(Table.PROGRESS.key(lane, 0), after.toBytes()));
    progress = after;
  }
}
