package org.tallyway.records;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.Coverage;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportPage;
import org.tallyway.client.records.ExportRow;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.PeriodTotals;
import org.tallyway.client.records.SearchPage;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.records.RowTable.Row;
import org.tallyway.runtime.http.Problem;

/**
 * Answers questions from all lanes together. Calls block, and throw a {@link Problem} sooner than
 * leave anything out.
 */
record Answers(Lanes lanes, Genesis genesis) {
  /** The reason of the 503 for a period that the index has dropped. */
  static final String NOT_KEPT = "not_kept";

  /** The same for a period that lacks a row. */
  static final String ENTRY_LOST = "entry_lost";

  /** For passing over what a filter does not take. Then the page is short, and has a cursor. */
  private static final long SIFTING_NANOS = Duration.ofMillis(400).toNanos();

  private static final int MOST_SUCCESSORS = 100;

  SearchPage search(Term term, OptionalLong fromMs, RowKey below, int limit) {
    return search(term, Filter.NONE, fromMs, below, limit, SIFTING_NANOS);
  }

  SearchPage search(Term term, Filter filter, OptionalLong fromMs, RowKey below, int limit) {
    return search(term, filter, fromMs, below, limit, SIFTING_NANOS);
  }

  SearchPage search(
      Term term, Filter filter, OptionalLong fromMs, RowKey below, int limit, long siftingNanos) {
    return lanes.readCurrent(
        (all, until) -> {
          long from = requireKept(all, fromMs.orElse(keptFrom(all)));
          long share = siftingNanos / all.size();
          List<LaneIndex.Found> parts =
              all.stream()
                  .map(
                      lane ->
                          lane.find(
                              term, filter, below, from, limit + 1, System.nanoTime() + share))
                  .toList();
          Optional<RowKey> stoppedAt =
              parts.stream().flatMap(part -> part.stoppedAt().stream()).max(RowKey::compareTo);
          List<RowKey> found =
              parts.stream()
                  .flatMap(part -> part.keys().stream())
                  .filter(key -> stoppedAt.map(end -> key.compareTo(end) > 0).orElse(true))
                  .sorted(Comparator.reverseOrder())
                  .toList();
          Optional<RowKey> next =
              found.size() > limit ? Optional.of(found.get(limit - 1)) : stoppedAt;
          long oldestMs = next.map(RowKey::atMs).orElse(from);
          long endMs = below.equals(RowKey.firstAt(below.atMs())) ? below.atMs() : below.atMs() + 1;
          refuseIfLost(
              all.stream().flatMap(lane -> lane.losses().decisionsIn(oldestMs, endMs).stream()));
          return page(all, until, found.stream().limit(limit).toList(), next.map(RowKey::cursor));
        });
  }

  SearchPage searchReference(String text, OptionalLong fromMs, RowKey below) {
    Optional<Reference> reference = Reference.findIn(text, genesis);
    if (reference
        .flatMap(
            first ->
                Reference.findIn(
                        text.replaceAll("(?i)" + first.format(genesis) + "(?![0-9])", ""), genesis)
                    .filter(other -> !other.equals(first)))
        .isPresent()) {
      throw Problem.badRequest("That text holds several references. Give one.");
    }
    return lanes.readCurrent(
        (all, until) -> {
          Optional<RowKey> found =
              reference
                  .filter(named -> named.lane() < all.size())
                  .flatMap(
                      named -> {
                        LaneIndex lane = all.get(named.lane());
                        if (named.slot() < lane.progress().keptFromSlot()) {
                          throw notKept(all);
                        }
                        refuseIfLost(lane.losses().loggedAtMs(named.slot()).stream());
                        return lane.find(named.slot());
                      });
          return page(
              all,
              until,
              found
                  .filter(key -> key.atMs() >= fromMs.orElse(0) && key.compareTo(below) < 0)
                  .stream()
                  .toList(),
              Optional.empty());
        });
  }

  PeriodTotals totals(long fromMs, long toMs) {
    return lanes.readClosed(
        toMs,
        (all, coverage) -> {
          requireWhole(all, fromMs, coverage);
          var sums = new Sums();
          all.forEach(lane -> lane.addUp(fromMs, coverage.until().toEpochMilli(), sums));
          return new PeriodTotals(sums.lines(), coverage);
        });
  }

  /** Refuses a cursor from the future, which would hide the rows to come. */
  ExportPage export(RowKey start, Optional<RowKey> cursor, long toMs, int limit) {
    ExportPage page = export(cursor.map(start::orLater).orElse(start), toMs, limit);
    long untilMs = page.coverage().until().toEpochMilli();
    // A cursor past a closed period is sound if a later export gave it.
    if (cursor
        .filter(after -> after.atMs() > untilMs)
        .filter(after -> !lanes.readClosed(after.atMs(), (_, reached) -> reached.closed()))
        .isPresent()) {
      throw Problem.badRequest("'after' is beyond the end. Give the 'next' of an earlier answer.");
    }
    return page;
  }

  ExportPage export(RowKey from, long toMs, int limit) {
    return lanes.readClosed(
        toMs,
        (all, coverage) -> {
          requireWhole(all, from.atMs(), coverage);
          RowKey end = RowKey.firstAt(coverage.until().toEpochMilli());
          // The page ends where the first lane has used up its share.
          RowKey next = end;
          int share = Math.max(1, limit / all.size());
          List<Row> found = new ArrayList<>();
          for (LaneIndex lane : all) {
            List<Row> rows = lane.rows(from, next, share + 1);
            next = rows.size() > share ? rows.getLast().key() : next;
            found.addAll(rows);
          }
          RowKey cut = next;
          found.removeIf(row -> row.key().compareTo(cut) >= 0);
          found.sort(Comparator.comparing(Row::key));
          List<ExportRow> rows =
              found.parallelStream().map(row -> exported(all.get(row.key().lane()), row)).toList();
          return new ExportPage(rows, cut.orLater(from).cursor(), !cut.equals(end), coverage);
        });
  }

  private ExportRow exported(LaneIndex lane, Row row) {
    return new ExportRow(
        lane.lane(),
        new Reference(lane.lane(), row.slot()).format(genesis),
        lane.decisionOfRow(row.slot()),
        row.key().isChange(),
        row.before(),
        row.after());
  }

  private SearchPage page(
      List<LaneIndex> all, Instant until, List<RowKey> found, Optional<String> next) {
    List<OutcomeTable> outcomes = all.stream().map(LaneIndex::outcomes).toList();
    List<PayoutEvent> payouts =
        found.stream()
            .map(
                key ->
                    standing(
                        key.lane(),
                        all.get(key.lane()).decisionOfRow(key.number()),
                        outcomes.get(key.lane()).get(key.number())))
            .toList();
    Map<String, String> replacedBy = new HashMap<>();
    payouts.stream()
        .filter(payout -> Term.failure(payout.outcome(), "").isPresent())
        .forEach(
            payout ->
                successorOf(payout, all, outcomes)
                    .ifPresent(id -> replacedBy.put(payout.id(), id)));
    return new SearchPage(
        payouts,
        next,
        until,
        Optional.of(keptFrom(all)).filter(time -> time > 0).map(Instant::ofEpochMilli),
        replacedBy);
  }

  /** Several may name it, of which all but one are cancelled or wait for a person. */
  private static Optional<String> successorOf(
      PayoutEvent payout, List<LaneIndex> all, List<OutcomeTable> outcomes) {
    Term term = Term.replaces(payout.id());
    RowKey end = RowKey.firstAt(IndexRoutes.END_OF_TIME_MS);
    // A lane's time may be behind another's.
    long fromMs =
        Math.max(keptFrom(all), payout.particulars().loggedAtMs() - LaneIndex.CLOCK_SLACK_MS);
    Function<RowKey, PaymentOutcome> outcome =
        key -> outcomes.get(key.lane()).outcomeOf(key.number());
    return all.stream()
        .flatMap(
            lane ->
                lane
                    .find(
                        term,
                        Filter.NONE,
                        end,
                        fromMs,
                        MOST_SUCCESSORS,
                        System.nanoTime() + SIFTING_NANOS)
                    .keys()
                    .stream())
        .max(
            Comparator.<RowKey, Boolean>comparing(key -> outcome.apply(key).hasReachedBank())
                .thenComparing(key -> outcome.apply(key) != PaymentOutcome.CANCELLED)
                .thenComparing(Comparator.reverseOrder()))
        .map(key -> all.get(key.lane()).decisionOfRow(key.number()).decision().id());
  }

  PayoutEvent standing(int lane, LoggedDecision logged, DatedOutcome lastEvent) {
    DatedOutcome now =
        lastEvent.equals(DatedOutcome.NONE)
            ? DatedOutcome.loggedAt(logged.loggedAtMs())
            : lastEvent.ofDecisionAt(logged.loggedAtMs());
    return new PayoutEvent(
        logged.decision().id(),
        lane,
        logged.slot(),
        new Reference(lane, logged.slot()).format(genesis),
        now.outcome(),
        now.remarks(),
        logged.particulars(now.atMs()));
  }

  private static long keptFrom(List<LaneIndex> all) {
    return all.stream().mapToLong(lane -> lane.progress().keptFromMs()).max().orElse(0);
  }

  private static long requireKept(List<LaneIndex> all, long fromMs) {
    if (fromMs < keptFrom(all)) {
      throw notKept(all);
    }
    return fromMs;
  }

  private static void requireWhole(List<LaneIndex> all, long fromMs, Coverage coverage) {
    long from = requireKept(all, fromMs);
    refuseIfLost(
        all.stream()
            .flatMap(lane -> lane.losses().rowsIn(from, coverage.until().toEpochMilli()).stream()));
  }

  /** Nobody knows a lost decision's payee or amount, so it could belong in any answer. */
  private static void refuseIfLost(Stream<Long> rowsAtMs) {
    List<Instant> moments = rowsAtMs.sorted().map(Instant::ofEpochMilli).toList();
    if (!moments.isEmpty()) {
      throw new Problem(
          503,
          ENTRY_LOST,
          "A decision that is lost for good, or that release 0.1.0 logged, may belong in this answer. Ask up to "
              + moments.getFirst()
              + " with 'to', or from "
              + moments.getLast().plusMillis(1)
              + " with 'from'.");
    }
  }

  private static Problem notKept(List<LaneIndex> all) {
    return new Problem(
        503,
        NOT_KEPT,
        "The index keeps nothing from before "
            + Instant.ofEpochMilli(keptFrom(all))
            + ". Use an earlier export, or raise keep_months and rebuild it. It never has what release 0.1.0 logged.");
  }
}
