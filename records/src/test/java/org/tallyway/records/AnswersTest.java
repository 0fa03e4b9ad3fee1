package org.tallyway.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.tallyway.protocol.decision.PaymentOutcome.AT_BANK;
import static org.tallyway.protocol.decision.PaymentOutcome.NOT_SENT;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportPage;
import org.tallyway.client.records.ExportRow;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.PeriodTotals;
import org.tallyway.client.records.SearchPage;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.ReceiptPrinter;

class AnswersTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long JANUARY = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final long FEBRUARY = JANUARY + 31 * DAY;
  private static final long MARCH = FEBRUARY + 29 * DAY;
  private static final long NEVER = JANUARY + 100_000 * DAY;
  private static final Genesis GENESIS = new ReceiptPrinter(1).genesis();

  private final List<StandInLane> log = new CopyOnWriteArrayList<>();
  private final StandInLane first = addLane();
  private final AtomicLong keptFromMs = new AtomicLong();
  private LongUnaryOperator retention = _ -> keptFromMs.get();
  private final MemoryKeyValue store = new MemoryKeyValue();
  private final List<Lanes> opened = new ArrayList<>();

  @AfterEach
  void close() {
    opened.forEach(Lanes::close);
  }

  @Test
  void aReturnInFebruaryLeavesJanuaryAsItWas() {
    LoggedDecision whole = paid("whole", 100, JANUARY);
    LoggedDecision part = paid("part", 200, FEBRUARY - 1);
    first.clockStopped = true;
    Answers index = open(store);
    assertThat(search(index, Term.worker("w"), 0, NEVER)).containsExactly("part", "whole");
    PeriodTotals january = index.totals(JANUARY, JANUARY + 30 * DAY);
    first.change(whole, RETURNED, 0, FEBRUARY);
    first.change(part, PAID, 30, FEBRUARY + 1);
    first.change(part, PAID, 50, MARCH);
    first.change(whole, PAID, 0, MARCH + 1);
    first.clockStopped = false;

    assertThat(index.totals(JANUARY, JANUARY + 30 * DAY)).isEqualTo(january);
    assertThat(brief(index.totals(JANUARY, FEBRUARY))).containsExactly("paid 2 300");
    assertThat(brief(index.totals(FEBRUARY, MARCH))).containsExactly("returned 2 130");
    assertThat(brief(index.totals(MARCH, MARCH + DAY))).containsExactly("returned -1 -80");
  }

  @Test
  void sumsGoBeyondSixtyFourBits() {
    IntStream.range(0, 2000).forEach(i -> paid("p" + i, Decoder.MAX_NUMBER, JANUARY));
    PeriodTotals totals =
        PeriodTotals.read(Json.parse(Json.object(open(store).totals(0, MARCH)::writeFields)));

    assertThat(brief(totals)).containsExactly("paid 2000 18014398509481982000");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyAnswerIsThatOfTheWholeHistoryAndOfARebuiltIndex(long seed) {
    var dice = new SplittableRandom(seed);
    addLane();
    long middle = makeHistory(dice, JANUARY);
    log.forEach(lane -> lane.clockStopped = true);
    open(store).search(Term.worker("w0"), OptionalLong.empty(), RowKey.firstAt(NEVER), 1);
    close();
    log.forEach(lane -> lane.clockStopped = false);
    addLane();
    long end = makeHistory(dice, middle) + 1;
    Answers index = open(store);

    List<ExportRow> all = export(index, 0, end, 97);
    assertThat(all)
        .isEqualTo(expectedRows())
        .isEqualTo(export(open(new MemoryKeyValue()), 0, end, 5000));
    for (int i = 0; i < 40; i++) {
      long from = all.get(dice.nextInt(all.size())).after().atMs();
      long to = Math.max(from, all.get(dice.nextInt(all.size())).after().atMs()) + dice.nextInt(2);
      List<ExportRow> rows =
          all.stream()
              .filter(row -> row.after().atMs() >= from && row.after().atMs() < to)
              .toList();
      PeriodTotals totals = index.totals(from, to);
      assertThat(export(index, from, to, 1000)).isEqualTo(rows);
      assertThat(amount(totals, PAID))
          .isEqualTo(rows.stream().mapToLong(ExportRow::paidChangeMinor).sum());
      assertThat(amount(totals, RETURNED))
          .isEqualTo(rows.stream().mapToLong(ExportRow::returnedChangeMinor).sum());
      assertThat(
              totals.totals().stream()
                  .filter(line -> line.outcome() != RETURNED)
                  .mapToLong(PeriodTotals.Line::count)
                  .sum())
          .isEqualTo(rows.stream().filter(row -> !row.isChange()).count());
      String worker = "w" + dice.nextInt(6);
      assertThat(search(index, Term.worker(worker), from, to))
          .isEqualTo(
              rows.reversed().stream()
                  .filter(row -> !row.isChange() && row.decision().worker().equals(worker))
                  .map(row -> row.decision().id())
                  .toList());
    }
  }

  @Test
  void aSearchGivesTheNewestOutcomeByAnySpelling() {
    LoggedDecision logged = first.log(decision("a", "w", 100), "week 1", JANUARY);
    first.change(logged, PAID, 0, JANUARY + 1);
    first.change(logged, PAID, 40, MARCH);
    Answers index = open(store);
    String line =
        "SEPA "
            + new Reference(0, logged.slot()).format(GENESIS).toLowerCase(Locale.ROOT)
            + " wages";

    assertThat(search(index, Term.account("bank-0", "de 89"), 0, NEVER)).containsExactly("a");
    assertThat(search(index, Term.account("bank-1", "DE89"), 0, NEVER)).isEmpty();
    assertThatThrownBy(
            () ->
                index.searchReference(
                    line + new Reference(0, 77).format(GENESIS),
                    OptionalLong.empty(),
                    RowKey.firstAt(NEVER)))
        .hasMessageContaining("several references");
    assertThat(search(index, Term.batch("week 1"), 0, NEVER)).containsExactly("a");
    assertThat(index.searchReference(line, OptionalLong.empty(), RowKey.firstAt(NEVER)).payouts())
        .extracting(found -> found.remarks().returnedMinor(), PayoutEvent::particulars)
        .containsExactly(tuple(40L, logged.particulars(MARCH)));
  }

  @Test
  void aLaterExportGoesOnFromTheCursorOfAnOpenPeriod() {
    paid("early", 1, JANUARY);
    Answers index = open(store);
    ExportPage soFar = index.export(RowKey.firstAt(0), NEVER, 100);
    LoggedDecision late = paid("late", 1, JANUARY);
    LockSupport.parkUntil(late.loggedAtMs() + 2);

    assertThat(soFar.coverage().closed()).isFalse();
    assertThat(soFar.rows()).hasSize(2);
    assertThat(index.export(RowKey.ofCursor(soFar.next()), NEVER, 100).rows())
        .extracting(ExportRow::logged)
        .containsExactly(late, late);
    var mistyped = Optional.of(RowKey.ofCursor("7" + soFar.next().substring(1)));
    assertThatThrownBy(() -> index.export(RowKey.firstAt(0), mistyped, NEVER, 100))
        .hasMessageContaining("beyond the end");
    assertThatThrownBy(() -> index.export(RowKey.firstAt(0), mistyped, FEBRUARY, 100))
        .hasMessageContaining("beyond the end");
    var later = Optional.of(RowKey.ofCursor(soFar.next()));
    assertThat(index.export(RowKey.firstAt(0), later, FEBRUARY, 100).rows()).isEmpty();
  }

  @Test
  void aLaneThatCannotBeReadGivesNoShortAnswerEvenAfterARestart() {
    paid("a", 1, MARCH);
    addLane().down = true;
    assertThatThrownBy(() -> search(open(store), Term.worker("w"), 0, NEVER))
        .hasMessageContaining("cannot read lane 1");
    close();
    first.down = true;

    assertThatThrownBy(() -> open(store).totals(JANUARY, FEBRUARY))
        .hasMessageContaining("cannot read lane 1");
  }

  @Test
  void aLaneThatWentBackIsIndexedAgain() {
    LoggedDecision logged = paid("a", 100, JANUARY);
    first.change(logged, RETURNED, 0, JANUARY + 1);
    assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("a");
    close();
    first.changes.removeLast();
    first.change(logged, PAID, 10, FEBRUARY);

    assertThat(brief(open(store).totals(0, NEVER))).containsExactly("paid 1 100", "returned 1 10");
  }

  @Test
  void aDroppedPeriodIsRefusedAndALaterReturnOfItsPayoutStillCounts() {
    LoggedDecision old = paid("old", 100, JANUARY);
    first.change(old, PAID, 30, JANUARY + 1);
    assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("old");
    close();
    keptFromMs.set(FEBRUARY);
    paid("new", 5, MARCH);
    first.change(old, RETURNED, 0, MARCH);

    for (Answers index : List.of(open(store), open(new MemoryKeyValue()))) {
      assertThat(brief(index.totals(FEBRUARY, NEVER))).containsExactly("paid 1 5", "returned 0 70");
      assertThat(export(index, FEBRUARY, NEVER, 9).getLast().logged()).isEqualTo(old);
      assertThat(
              index
                  .search(Term.worker("w"), OptionalLong.empty(), RowKey.firstAt(NEVER), 9)
                  .payouts())
          .extracting(PayoutEvent::id)
          .containsExactly("new");
      assertThatThrownBy(() -> index.totals(JANUARY, MARCH))
          .hasMessageContaining("keeps nothing from before 2020-02-01");
    }
    assertThat(new DecisionTable(store, 0).get(old.slot())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClockThatIsYearsAheadDropsNothingRecent(boolean built) {
    long now = System.currentTimeMillis();
    paid("before", 100, now - DAY);
    if (built) {
      assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("before");
      close();
    }
    retention = atMost -> Math.min(atMost, now + 1000 * DAY) / DAY * DAY - 400 * DAY;

    assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("before");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeriodThatMayLackRowsDatedInTheFutureIsRefused(boolean besideASoundLane) {
    long now = System.currentTimeMillis();
    if (besideASoundLane) {
      var _ = addLane();
    }
    paid("old", 100, now - 3 * DAY);
    paid("before the clock ran ahead", 10, now - DAY);
    paid("just now", 1, now + DAY);
    Answers index = open(store);

    for (long toMs : new long[] {now - 1000, NEVER}) {
      assertThatThrownBy(() -> index.totals(0, toMs)).hasMessageContaining("has not come");
      assertThatThrownBy(() -> new WorkLists(index).open(OpenList.OWED, toMs, Optional.empty(), 10))
          .hasMessageContaining("has not come");
    }
    assertThat(brief(index.totals(0, now - 2 * DAY))).containsExactly("paid 1 100");
    assertThat(search(index, Term.worker("w"), 0, NEVER)).hasSize(3);
  }

  @Test
  void anIndexThatHasDroppedTheFutureIsBuiltAgain() {
    long now = System.currentTimeMillis();
    paid("before", 100, now - DAY);
    keptFromMs.set((now / DAY + 600) * DAY);
    assertThat(search(open(store), Term.worker("w"), keptFromMs.get(), NEVER)).isEmpty();
    close();
    keptFromMs.set(0);
    paid("after", 100, System.currentTimeMillis());

    Answers index = open(store);

    assertThat(search(index, Term.worker("w"), 0, NEVER)).containsExactly("after", "before");
    assertThat(brief(index.totals(0, now))).containsExactly("paid 1 100");
  }

  @Test
  void theRowsOfAnIdleLaneAreDroppedThoughNobodyAsks() throws InterruptedException {
    LoggedDecision old = paid("old", 100, JANUARY);
    first.clockStopped = true;
    assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("old");
    close();
    first.clockStopped = false;
    retention = atMost -> Math.min(atMost, MARCH) - 29 * DAY;

    var _ = open(store);
    BooleanSupplier kept = () -> new DecisionTable(store, 0).get(old.slot()).isPresent();
    for (int tries = 0; tries < 600 && kept.getAsBoolean(); tries++) {
      Thread.sleep(50);
    }

    assertThat(kept.getAsBoolean()).isFalse();
  }

  @Test
  void aDroppedDecisionLeavesTheDisk(@TempDir Path disk) throws Exception {
    String id = "a-wage-of-long-ago";
    paid(id, 100, JANUARY);
    paid("new", 5, MARCH);
    try (KeyValue files = RocksKeyValue.open(disk)) {
      assertThat(search(open(files), Term.worker("w"), 0, NEVER)).contains(id);
      close();
      files.flush();
      assertThat(isWrittenIn(disk, id)).isTrue();

      keptFromMs.set(FEBRUARY);
      assertThat(search(open(files), Term.worker("w"), FEBRUARY, NEVER)).containsExactly("new");
      for (int tries = 0; tries < 600 && isWrittenIn(disk, id); tries++) {
        Thread.sleep(50);
      }
      close();
    }

    assertThat(isWrittenIn(disk, id)).isFalse();
  }

  private static boolean isWrittenIn(Path directory, String text) throws IOException {
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException replacedMeanwhile) {
      return isWrittenIn(directory, text);
    }
  }

  @Test
  void anOutcomeOfAnEarlierReleaseCountsWithItsDecision() {
    first.change(first.log(decision("a", "w", 100), "", JANUARY), PAID, 0, 0);

    assertThat(brief(open(store).totals(JANUARY, FEBRUARY))).containsExactly("paid 1 100");
  }

  @Test
  void aPayoutThatIsDatedBeforeASearchAndCommittedAfterItIsNotBeforeItsUntil() {
    long proposedAtMs = System.currentTimeMillis() - 5;
    SearchPage page =
        open(store).search(Term.worker("w"), OptionalLong.empty(), RowKey.firstAt(NEVER), 9);

    assertThat(page.payouts()).isEmpty();
    assertThat(page.until().toEpochMilli())
        .isBetween(proposedAtMs, paid("slow", 1, proposedAtMs).loggedAtMs());
  }

  @Test
  void aLostEntryRefusesOnlyTheAnswersThatItCouldBeIn() {
    paid("before", 1, JANUARY);
    LoggedDecision lost = paid("lost", 20, JANUARY + 1);
    paid("after", 300, JANUARY + 2);
    first.change(lost, RETURNED, 0, MARCH);
    first.lost.add(lost);
    Answers index = open(store);
    String reference = new Reference(0, lost.slot()).format(GENESIS);

    assertThat(brief(index.totals(0, JANUARY + 1))).containsExactly("paid 1 1");
    assertThat(brief(index.totals(JANUARY + 2, MARCH))).containsExactly("paid 1 300");
    assertThat(export(index, JANUARY + 2, MARCH, 9)).hasSize(2);
    assertThat(search(index, Term.worker("w"), 0, JANUARY + 1)).containsExactly("before");
    assertThat(search(index, Term.worker("w"), JANUARY + 2, NEVER)).containsExactly("after");
    for (Runnable touched :
        List.<Runnable>of(
            () -> index.totals(JANUARY, FEBRUARY),
            () -> index.totals(FEBRUARY, MARCH + 1),
            () -> index.export(RowKey.firstAt(0), FEBRUARY, 1),
            () -> search(index, Term.worker("anyone"), 0, NEVER),
            () -> index.searchReference(reference, OptionalLong.empty(), RowKey.firstAt(NEVER)))) {
      assertThatThrownBy(touched::run).hasMessageContaining("lost for good");
    }
  }

  @Test
  void aReturnOfALostEntryThatIsOlderThanTheIndexIsNotLeftOutSilently() {
    LoggedDecision old = paid("old", 100, JANUARY);
    first.clockStopped = true;
    assertThat(search(open(store), Term.worker("w"), 0, NEVER)).containsExactly("old");
    close();
    keptFromMs.set(FEBRUARY);
    assertThat(search(open(store), Term.worker("w"), FEBRUARY, NEVER)).isEmpty();
    close();
    first.clockStopped = false;
    first.lost.add(old);
    first.change(old, RETURNED, 0, MARCH);

    assertThatThrownBy(() -> open(store).totals(FEBRUARY, NEVER))
        .hasMessageContaining("lost for good");
  }

  @Test
  void aPeriodInWhichTheFirstReleasesDecisionsWereLoggedOrPaidIsRefused() {
    paid("a", 5, FEBRUARY);
    first.unopened = new LanePage.Unopened(JANUARY, List.of(MARCH, MARCH + DAY));
    Answers index = open(store);

    assertThat(brief(index.totals(JANUARY, MARCH))).containsExactly("paid 1 5");
    assertThatThrownBy(() -> index.totals(0, MARCH)).hasMessageContaining("before 2020-01-01");
    assertThatThrownBy(() -> index.totals(JANUARY, NEVER))
        .hasMessageContainingAll("up to 2020-03-01", "from 2020-03-02T00:00:00.001Z");
  }

  private long makeHistory(SplittableRandom dice, long fromMs) {
    long now = fromMs;
    long[] gaps = {1, 1, 1, 1, 1, 3, 900, 70_000, DAY / 2};
    for (int i = 0; i < 1500; i++) {
      now += dice.nextLong(gaps[dice.nextInt(gaps.length)]);
      StandInLane lane = log.get(dice.nextInt(log.size()));
      if (lane.decisions.isEmpty() || dice.nextBoolean()) {
        lane.log(
            decision(fromMs + "-" + i, "w" + dice.nextInt(5), dice.nextLong(10, 9999)), "", now);
      } else {
        PaymentOutcome outcome =
            List.of(PAID, PAID, RETURNED, REJECTED, AT_BANK).get(dice.nextInt(5));
        lane.change(
            lane.decisions.get(dice.nextInt(lane.decisions.size())),
            outcome,
            outcome == PAID ? dice.nextInt(3) : 0,
            now);
      }
    }
    return now;
  }

  private List<ExportRow> expectedRows() {
    List<ExportRow> rows = new ArrayList<>();
    for (int lane = 0; lane < log.size(); lane++) {
      Map<Long, ExportRow> last = new HashMap<>();
      for (LoggedDecision logged : log.get(lane).decisions) {
        rows.add(
            new ExportRow(
                lane,
                new Reference(lane, logged.slot()).format(GENESIS),
                logged,
                false,
                DatedOutcome.NONE,
                new DatedOutcome(NOT_SENT, Remarks.NONE, logged.loggedAtMs())));
        last.put(logged.slot(), rows.getLast());
      }
      for (LanePage.Change change : log.get(lane).changes) {
        ExportRow was = Objects.requireNonNull(last.get(change.slot()));
        rows.add(
            new ExportRow(
                lane,
                was.reference(),
                was.logged(),
                true,
                new DatedOutcome(was.after().outcome(), was.after().remarks(), 0),
                change.after()));
        last.put(change.slot(), rows.getLast());
      }
    }
    rows.sort(Comparator.comparingLong(row -> row.after().atMs()));
    return rows;
  }

  private static List<ExportRow> export(Answers index, long fromMs, long toMs, int limit) {
    ExportPage page = index.export(RowKey.firstAt(fromMs), toMs, limit);
    List<ExportRow> rows = new ArrayList<>(page.rows());
    while (page.more()) {
      page =
          Decoder.parse(
              index.export(RowKey.ofCursor(page.next()), toMs, limit).toBytes(),
              ExportPage::decode);
      rows.addAll(page.rows());
    }
    return rows;
  }

  private static List<String> search(Answers index, Term term, long fromMs, long toMs) {
    List<String> ids = new ArrayList<>();
    for (Optional<RowKey> below = Optional.of(RowKey.firstAt(toMs)); below.isPresent(); ) {
      SearchPage page = index.search(term, OptionalLong.of(fromMs), below.get(), 7);
      page.payouts().forEach(found -> ids.add(found.id()));
      below = page.next().map(RowKey::ofCursor);
    }
    return ids;
  }

  private static long amount(PeriodTotals totals, PaymentOutcome outcome) {
    return totals.totals().stream()
        .filter(line -> line.outcome() == outcome)
        .mapToLong(line -> line.amountMinor().longValueExact())
        .sum();
  }

  private static List<String> brief(PeriodTotals totals) {
    return totals.totals().stream()
        .map(line -> line.outcome().code() + " " + line.count() + " " + line.amountMinor())
        .toList();
  }

  private LoggedDecision paid(String id, long amountMinor, long atMs) {
    LoggedDecision logged = first.log(decision(id, "w", amountMinor), "", atMs);
    first.change(logged, PAID, 0, atMs);
    return logged;
  }

  private static Decision decision(String id, String worker, long amountMinor) {
    return new Decision(
        id, worker, Kind.PAY, amountMinor, "EUR", "bank-0", "DE89", null, null, null);
  }

  private StandInLane addLane() {
    log.add(new StandInLane(log.size(), log::size));
    return log.getLast();
  }

  private Answers open(KeyValue disk) {
    opened.add(new Lanes(disk, log::get, retention, Thread.ofPlatform().factory()));
    return new Answers(opened.getLast(), GENESIS);
  }
}
