package org.tallyway.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.protocol.decision.PaymentOutcome.AT_BANK;
import static org.tallyway.protocol.decision.PaymentOutcome.CANCELLED;
import static org.tallyway.protocol.decision.PaymentOutcome.IN_DOUBT;
import static org.tallyway.protocol.decision.PaymentOutcome.NOT_SENT;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RECORDED;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.records.BatchPage;
import org.tallyway.client.records.Gaps;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.OpenPage;
import org.tallyway.client.records.SearchPage;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.ReceiptPrinter;

/** Each decision goes to another lane than the one before, so most links cross lanes. */
class WorkListsTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long START = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final long NOW = IndexRoutes.END_OF_TIME_MS;

  private record Placed(StandInLane lane, LoggedDecision logged) {}

  private final List<StandInLane> log = new CopyOnWriteArrayList<>();
  private final Map<String, Placed> placed = new HashMap<>();
  private final AtomicLong keptFromMs = new AtomicLong();
  private final MemoryKeyValue store = new MemoryKeyValue();
  private final List<Lanes> opened = new ArrayList<>();
  private long timeMs = START;
  private String batch = "";

  WorkListsTest() {
    for (int lane = 0; lane < 3; lane++) {
      log.add(new StandInLane(lane, log::size));
    }
  }

  @AfterEach
  void close() {
    opened.forEach(Lanes::close);
  }

  @Test
  void aWageIsOwedOnceUntilOneOfItsReissuesIsPaid() {
    pay("first", 100, PAID);
    long paid = moment();
    change("first", RETURNED);
    long returned = moment();
    reissue("second", "first", 100, AT_BANK);
    long reissued = moment();
    change("second", REJECTED);
    long failedAgain = moment();
    reissue("third", "second", 90, CANCELLED);
    long cancelled = moment();
    reissue("fourth", "third", 90, PAID);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, paid)).isEmpty();
    assertThat(brief(lists, OpenList.OWED, returned)).containsExactly("first 100 0");
    assertThat(brief(lists, OpenList.OWED, reissued)).containsExactly("first 100 100");
    assertThat(brief(lists, OpenList.OWED, failedAgain)).containsExactly("second 100 0");
    assertThat(brief(lists, OpenList.OWED, cancelled)).containsExactly("third 100 0");
    assertThat(brief(lists, OpenList.OWED, NOW)).isEmpty();
    assertThat(brief(lists, OpenList.CANCELLED, cancelled)).isEmpty();
    assertThat(search(lists, Term.worker("w"), Filter.NONE).replacedBy())
        .isEqualTo(Map.of("first", "second", "second", "third", "third", "fourth"));
  }

  @Test
  void aReissueThatWasCancelledSinceItsFirstWasPaidAfterAllIsNotOwed() {
    pay("first", 100, REJECTED);
    reissue("second", "first", 100, NOT_SENT);
    change("first", IN_DOUBT);
    change("first", PAID);
    change("second", CANCELLED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, NOW)).isEmpty();
    assertThat(brief(lists, OpenList.CANCELLED, NOW)).isEmpty();
  }

  @Test
  void aPartThatCameBackIsSettledOnlyByALaterPaymentThatNamesIt() {
    pay("wage", 100, PAID);
    follow("tip", Kind.PAY, "wage", 30, PAID);
    change("wage", PAID, 30);
    long back = moment();
    follow("rest", Kind.PAY, "wage", 20, REJECTED);
    long failed = moment();
    log(decision("rest-again", Kind.PAY, 20, "EUR", "wage", "rest"), PAID);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, back)).containsExactly("wage 30 0");
    assertThat(brief(lists, OpenList.OWED, failed)).containsExactly("wage 10 0", "rest 20 0");
    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("wage 10 0");
  }

  @Test
  void onlyAReissueEndsAWholeFailureAndAPaymentThatNamesItIsShown() {
    pay("wage", 500, REJECTED);
    follow("tip", Kind.PAY, "wage", 20, PAID);
    long tipped = moment();
    log(decision("dollars", Kind.PAY, 2, "USD", "wage", null), PAID);
    long inDollars = moment();
    log(decision("again", Kind.PAY, 500, "EUR", "wage", "wage"), REJECTED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, tipped)).containsExactly("wage 500 20 20 by [tip]");
    assertThat(brief(lists, OpenList.OWED, inDollars))
        .containsExactly("wage 500 500 500 by [dollars, tip]");
    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("again 500 0");
  }

  @Test
  void aPaymentSettlesNoMoreThanWasOwedWhenItWasLogged() {
    pay("euros", 100, PAID);
    change("euros", PAID, 30);
    log(decision("dollars", Kind.PAY, 33, "USD", "euros", null), PAID);
    pay("undone", 100, RETURNED);
    change("undone", PAID);
    follow("tip", Kind.PAY, "undone", 25, PAID);
    long settled = moment();
    change("euros", RETURNED);
    change("undone", PAID, 30);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, settled)).isEmpty();
    assertThat(brief(lists, OpenList.OWED, NOW))
        .containsExactly("euros 70 70 70 by [dollars]", "undone 30 25 25 by [tip]");
  }

  @Test
  void aPaymentThatWasUnsentWhenAReturnWasDatedGoesToAPerson() {
    pay("wage", 100, PAID);
    follow("rest", Kind.PAY, "wage", 30, NOT_SENT);
    change("wage", PAID, 30);
    change("rest", PAID);
    pay("closed", 100, AT_BANK);
    follow("tip", Kind.PAY, "closed", 5, NOT_SENT);
    change("closed", REJECTED);
    change("tip", PAID);

    assertThat(brief(open(store), OpenList.OWED, NOW))
        .containsExactly("wage 30 30 30 by [rest]", "closed 100 0");
  }

  @Test
  void theReissueOfAnEarlierTipMakesNothingUp() {
    pay("wage", 100, PAID);
    follow("tip", Kind.PAY, "wage", 30, REJECTED);
    change("wage", PAID, 30);
    log(decision("tip-again", Kind.PAY, 30, "EUR", "wage", "tip"), PAID);

    assertThat(brief(open(store), OpenList.OWED, NOW))
        .containsExactly("wage 30 30 30 by [tip-again]");
  }

  @Test
  void aPaymentThatAMirrorHadBeforeItHeardOfTheReturnMayHaveMadeItUp() {
    pay("wage", 100, RECORDED);
    follow("rest", Kind.PAY, "wage", 30, RECORDED);
    change("wage", RECORDED, 30);

    assertThat(brief(open(store), OpenList.OWED, NOW)).containsExactly("wage 30 30 30 by [rest]");
  }

  @Test
  void aPaymentThatNamesTheFirstTryAfterItsReissueFailedMayBeTheWage() {
    pay("wage", 100, REJECTED);
    reissue("again", "wage", 100, REJECTED);
    follow("by-hand", Kind.PAY, "wage", 100, PAID);
    long paid = moment();
    reissue("third", "again", 100, REJECTED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, paid)).containsExactly("again 100 100 100 by [by-hand]");
    assertThat(brief(lists, OpenList.OWED, NOW)).as("judged since").containsExactly("third 100 0");
  }

  @Test
  void soMayOneThatWasLoggedWhileTheReissueWasUnderWayButNoTipWhileItStoodPaid() {
    pay("wage", 100, REJECTED);
    reissue("again", "wage", 100, AT_BANK);
    follow("by-hand", Kind.PAY, "wage", 40, PAID);
    change("again", PAID);
    follow("tip", Kind.PAY, "wage", 5, PAID);
    change("again", PAID, 60);
    long partly = moment();
    follow("rest", Kind.PAY, "wage", 10, PAID);
    change("again", RETURNED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, partly)).containsExactly("again 60 40 40 by [by-hand]");
    assertThat(brief(lists, OpenList.OWED, NOW))
        .containsExactly("again 100 50 50 by [by-hand, rest]");
  }

  @Test
  void aPaymentThatNamesAnEarlierTryAtAReleaseMayBeWhatIsHeldAgain() {
    log(decision("hold", Kind.HOLD, 60, "EUR", null, null), RECORDED);
    follow("free", Kind.RELEASE, "hold", 60, REJECTED);
    log(decision("again", Kind.RELEASE, 60, "EUR", "hold", "free"), REJECTED);
    follow("by-hand", Kind.PAY, "free", 60, PAID);

    assertThat(brief(open(store), OpenList.HOLDS, NOW))
        .containsExactly("hold 60 60 60 by [by-hand]");
  }

  @Test
  void whatWasMadeUpOfAReleaseIsNotHeldAgain() {
    log(decision("hold", Kind.HOLD, 60, "EUR", null, null), RECORDED);
    follow("free", Kind.RELEASE, "hold", 60, PAID);
    change("free", PAID, 20);
    follow("rest", Kind.PAY, "free", 20, AT_BANK);
    change("free", RETURNED);
    long underWay = moment();
    change("rest", PAID);
    long paid = moment();
    follow("more", Kind.PAY, "free", 40, PAID);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.HOLDS, underWay)).containsExactly("hold 60 20");
    assertThat(brief(lists, OpenList.HOLDS, paid)).containsExactly("hold 40 0");
    assertThat(brief(lists, OpenList.HOLDS, NOW)).containsExactly("hold 40 40 40 by [more]");
    assertThat(brief(lists, OpenList.OWED, NOW)).isEmpty();
  }

  @Test
  void aWageStaysOwedWhenItsReissueFromAHoldFails() {
    log(decision("hold", Kind.HOLD, 80, "EUR", null, null), RECORDED);
    pay("wage", 50, REJECTED);
    log(decision("again", Kind.PAY, 50, "EUR", "hold", "wage"), REJECTED);
    long failed = moment();
    log(decision("freed", Kind.RELEASE, 50, "EUR", "hold", "again"), REJECTED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, failed)).containsExactly("again 50 0");
    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("freed 50 0");
    assertThat(brief(lists, OpenList.HOLDS, NOW)).containsExactly("hold 80 0");
  }

  @Test
  void aCancelledReissueLeavesTheDebtAsItWas() {
    pay("wage", 100, REJECTED);
    reissue("mistyped", "wage", 10_000, CANCELLED);
    long mistyped = moment();
    log(decision("yen", Kind.PAY, 100, "JPY", null, "mistyped"), CANCELLED);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, mistyped)).containsExactly("mistyped 100 0");
    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("wage 100 0");
  }

  /** A question is refused unless the join catches up within its patience. */
  @Test
  void aLongLineOfReissuesHoldsUpNoList() {
    pay("try0", 100, REJECTED);
    for (int n = 1; n <= 1000; n++) {
      reissue("try" + n, "try" + (n - 1), 100, REJECTED);
    }

    assertThat(brief(open(store), OpenList.OWED, NOW)).containsExactly("try1000 100 0");
  }

  @Test
  void whatTheLastReleaseJoinedIsJoinedAgain() {
    pay("first", 100, REJECTED);
    assertThat(brief(open(store), OpenList.OWED, NOW)).hasSize(1);
    close();
    // That release has run since, and what this one had joined may be of rows that are gone.
    byte[] itsProgress = Table.PROGRESS.key(Table.JOINED_EARLIER, 0);
    store.write(
        new Batch()
            .put(itsProgress, new byte[] {1})
            .deleteRange(
                Table.SPANS.key(Table.JOINED).toArray(), Table.LINKED.key(Table.JOINED).toArray()));

    assertThat(brief(open(store), OpenList.OWED, NOW)).containsExactly("first 100 0");
    assertThat(store.get(itsProgress)).isNull();
  }

  /** The books keep one balance for each wage and hold, which each event moves on. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachMomentAgreesWithARunningBalance(long seed) {
    var books =
        new RunningBooks(
            new SplittableRandom(seed),
            new RunningBooks.Log() {
              @Override
              public void log(
                  String id,
                  Kind kind,
                  long minor,
                  String currency,
                  @Nullable String ref,
                  @Nullable String replaces) {
                WorkListsTest.this.log(
                    decision(id, kind, minor, currency, ref, replaces), NOT_SENT);
              }

              @Override
              public void change(String id, PaymentOutcome outcome, long returnedMinor) {
                WorkListsTest.this.change(id, outcome, returnedMinor);
              }
            });
    Map<Long, Map<OpenList, List<String>>> expected = new LinkedHashMap<>();
    for (int step = 0; step < 1200; step++) {
      books.act();
      if (step % 20 == 19) {
        expected.put(moment(), books.lists());
      }
      if (step % 400 == 200) {
        // The join goes on from what it has stored.
        log.forEach(lane -> lane.clockStopped = true);
        gaps(open(store));
        close();
        log.forEach(lane -> lane.clockStopped = false);
      }
    }
    WorkLists lists = open(store);

    expected.forEach(
        (atMs, each) ->
            each.forEach(
                (list, lines) ->
                    assertThat(items(lists, list, atMs))
                        .allMatch(
                            item -> item.mayBePaidBy().isEmpty() == (item.mayBePaidMinor() == 0))
                        .map(
                            item ->
                                RunningBooks.line(
                                    item.payout().id(),
                                    item.restMinor(),
                                    item.underWayMinor(),
                                    item.mayBePaidMinor()))
                        .containsExactlyInAnyOrderElementsOf(lines)));
  }

  @Test
  void whatFailsToLeaveAHoldIsHeldAgainAndNotAlsoOwed() {
    log(decision("hold", Kind.HOLD, 60, "EUR", null, null), RECORDED);
    follow("free", Kind.RELEASE, "hold", 25, AT_BANK);
    follow("keep", Kind.CLAWBACK, "hold", 5, RECORDED);
    follow("elsewhere", Kind.PAY, "hold", 10, PAID);
    long taken = moment();
    change("free", REJECTED);
    change("elsewhere", RETURNED);
    long failed = moment();
    log(decision("dollars", Kind.PAY, 1, "USD", "hold", null), PAID);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.HOLDS, taken)).containsExactly("hold 45 25");
    assertThat(brief(lists, OpenList.HOLDS, failed)).containsExactly("hold 55 0");
    assertThat(brief(lists, OpenList.OWED, failed)).isEmpty();
    assertThat(brief(lists, OpenList.HOLDS, NOW)).isEmpty();
  }

  @Test
  void eachOfAThousandPartsOfAHoldCountsOnce() {
    log(decision("hold", Kind.HOLD, 1500, "EUR", null, null), RECORDED);
    for (int part = 0; part < 1000; part++) {
      follow("part" + part, Kind.RELEASE, "hold", 1, PAID);
    }

    assertThat(brief(open(store), OpenList.HOLDS, NOW)).containsExactly("hold 500 0");
  }

  @Test
  void aCancelledBatchIsListedApartAndKeepsItsTotals() {
    batch = "week-1";
    pay("a", 1, CANCELLED);
    pay("b", 2, CANCELLED);
    pay("c", 4, REJECTED);
    long between = moment();
    batch = "week-2";
    reissue("d", "a", 1, PAID);
    pay("e", 8, NOT_SENT);
    WorkLists lists = open(store);

    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("c 4 0");
    assertThat(brief(lists, OpenList.CANCELLED, NOW)).containsExactly("b 2 0");
    String first = "week-1 [rejected 1 4, cancelled 2 3]";
    String second = "week-2 [not_sent 1 8, paid 1 1]";
    assertThat(batches(lists, 0, NOW)).containsExactly(second, first);
    assertThat(batches(lists, 0, between)).containsExactly(first);
    // Its later rows, in other lanes, do not bring it into a later period.
    assertThat(batches(lists, loggedAtMs("b"), NOW)).containsExactly(second);
    assertThat(ids(search(lists, Term.failure(CANCELLED, "week-1").orElseThrow(), only(CANCELLED))))
        .containsExactly("b", "a");
  }

  @Test
  void aSearchByOutcomeGoesByThePresentOne() {
    pay("undone", 1, RETURNED);
    change("undone", PAID);
    pay("back", 1, RETURNED);
    log(decision("hold", Kind.HOLD, 9, "EUR", null, null), RECORDED);
    follow("free", Kind.RELEASE, "hold", 1, PAID);
    WorkLists lists = open(store);

    assertThat(ids(search(lists, Term.failure(RETURNED, "").orElseThrow(), only(RETURNED))))
        .containsExactly("back");
    assertThat(ids(search(lists, Term.worker("w"), only(PAID)))).containsExactly("free", "undone");
    assertThat(ids(search(lists, Term.ref("hold"), Filter.NONE))).containsExactly("free");
    assertThat(ids(search(lists, Term.kind(Kind.HOLD).orElseThrow(), Filter.NONE)))
        .containsExactly("hold");
  }

  @Test
  void aSearchThatRunsOutOfTimeGoesOnWhereItStopped() {
    List<String> rejected = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      pay("p" + i, 1, i % 7 < 2 ? REJECTED : PAID);
      if (i % 7 < 2) {
        rejected.addFirst("p" + i);
      }
    }
    Answers answers = open(store).answers();

    List<String> found = new ArrayList<>();
    for (Optional<RowKey> below = Optional.of(RowKey.firstAt(NOW)); below.isPresent(); ) {
      SearchPage page =
          answers.search(Term.worker("w"), only(REJECTED), OptionalLong.empty(), below.get(), 3, 0);
      found.addAll(ids(page));
      below = page.next().map(RowKey::ofCursor);
    }
    assertThat(found).isEqualTo(rejected);
  }

  @Test
  void aRestoreThatLosesAReissueMakesItsWageOwedAgain() {
    pay("first", 100, REJECTED);
    reissue("second", "first", 100, PAID);
    assertThat(brief(open(store), OpenList.OWED, NOW)).isEmpty();
    close();
    placed("second").lane().decisions.clear();
    placed("second").lane().changes.clear();

    assertThat(brief(open(store), OpenList.OWED, NOW)).containsExactly("first 100 0");
  }

  @Test
  void anIndexOfAnEarlierReleaseIsReadAgain() {
    pay("first", 100, REJECTED);
    assertThat(brief(open(store), OpenList.OWED, NOW)).hasSize(1);
    close();
    var older = new Batch();
    older.deleteRange(new byte[] {(byte) Table.JOINED}, new byte[] {-1});
    for (int lane = 0; lane < log.size(); lane++) {
      older.delete(Table.PROGRESS.key(lane, 1));
      older.deleteRange(Table.LINKED_ROWS.key(lane, 0), Table.LINKED_ROWS.key(lane, 1000));
    }
    store.write(older);

    assertThat(brief(open(store), OpenList.OWED, NOW)).containsExactly("first 100 0");
  }

  @Test
  void anOldDebtOutlastsItsRowsAndARebuildSaysWhatItLacks() {
    pay("old", 100, REJECTED);
    timeMs += 100 * DAY;
    for (int i = 0; i < 3; i++) {
      pay("new" + i, 1, PAID);
    }
    assertThat(brief(open(store), OpenList.OWED, NOW)).hasSize(1);
    close();
    keptFromMs.set(START + 50 * DAY);
    WorkLists lists = open(store);

    assertThat(search(lists, Term.worker("w"), Filter.NONE).keptFrom()).isPresent();
    assertThat(brief(lists, OpenList.OWED, NOW)).containsExactly("old 100 0");
    assertThat(gaps(lists).isComplete()).isTrue();
    assertThat(gaps(open(new MemoryKeyValue())))
        .isEqualTo(new Gaps(Optional.of(Instant.ofEpochMilli(START + 50 * DAY)), false));
  }

  @Test
  void aLostEntryOrALaneThatIsDownIsNeverPassedOverInSilence() {
    pay("first", 100, REJECTED);
    reissue("second", "first", 100, PAID);
    placed("second").lane().lost.add(placed("second").logged());
    WorkLists lists = open(store);

    assertThat(gaps(lists)).isEqualTo(new Gaps(Optional.empty(), true));
    log.getLast().down = true;
    assertThatThrownBy(() -> gaps(lists)).hasMessageContaining("cannot read lane 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "x", "1.2", "999999999999999.0-0-d0", "99999999999999.0-0-d0"})
  void aMadeUpCursorIsRefused(String cursor) {
    WorkLists lists = open(store);

    assertThatThrownBy(() -> lists.open(OpenList.OWED, NOW, Optional.of(cursor), 1))
        .hasMessageContaining("'after' must be");
  }

  /** The engine here keeps its own books as it acts, and shares no rule with the index. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachMomentAgreesWithAnEnginesOwnBooks(long seed) {
    var dice = new SplittableRandom(seed);
    Map<String, Long> owed = new LinkedHashMap<>();
    Map<String, Long> held = new LinkedHashMap<>();
    Map<String, Long> paid = new LinkedHashMap<>();
    Map<Long, List<Map<String, Long>>> books = new LinkedHashMap<>();
    for (int step = 0; step < 1500; step++) {
      timeMs += 1L << dice.nextInt(27);
      String id = "d" + step;
      long amount = dice.nextLong(1, 1000);
      boolean fails = dice.nextInt(3) == 0;
      switch (dice.nextInt(6)) {
        case 0 -> {
          pay(id, amount, fails ? REJECTED : PAID);
          (fails ? owed : paid).put(id, amount);
        }
        case 1 -> {
          log(decision(id, Kind.HOLD, amount, "EUR", null, null), fails ? CANCELLED : RECORDED);
          held.compute(id, (_, _) -> fails ? null : amount);
        }
        case 2 ->
            any(paid, dice)
                .ifPresent(
                    wage -> {
                      change(wage.getKey(), RETURNED);
                      owed.put(wage.getKey(), wage.getValue());
                      paid.remove(wage.getKey());
                    });
        case 3 ->
            any(owed, dice)
                .ifPresent(
                    wage -> {
                      reissue(id, wage.getKey(), wage.getValue(), fails ? REJECTED : PAID);
                      (fails ? owed : paid).put(id, wage.getValue());
                      owed.remove(wage.getKey());
                    });
        default ->
            any(held, dice)
                .ifPresent(
                    hold -> {
                      long part = Math.min(amount, hold.getValue());
                      Kind kind = amount % 2 == 0 ? Kind.RELEASE : Kind.PAY;
                      follow(id, kind, hold.getKey(), part, fails ? REJECTED : PAID);
                      long left = hold.getValue() - (fails ? 0 : part);
                      held.compute(hold.getKey(), (_, _) -> left == 0 ? null : left);
                    });
      }
      if (step % 100 == 99) {
        books.put(moment(), List.of(Map.copyOf(owed), Map.copyOf(held)));
      }
      if (step == 700) {
        // It is read in two goes, with a restart between them.
        log.forEach(lane -> lane.clockStopped = true);
        search(open(store), Term.worker("w"), Filter.NONE);
        close();
        log.forEach(lane -> lane.clockStopped = false);
      }
    }
    WorkLists lists = open(store);

    books.forEach(
        (atMs, expected) ->
            assertThat(
                    List.of(rests(lists, OpenList.OWED, atMs), rests(lists, OpenList.HOLDS, atMs)))
                .isEqualTo(expected));
  }

  private static Optional<Map.Entry<String, Long>> any(
      Map<String, Long> of, SplittableRandom dice) {
    return Map.copyOf(of).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .skip(dice.nextInt(Math.max(1, of.size())))
        .findFirst();
  }

  private static Map<String, Long> rests(WorkLists lists, OpenList list, long asOfMs) {
    return items(lists, list, asOfMs).stream()
        .collect(Collectors.toMap(item -> item.payout().id(), OpenPage.Item::restMinor));
  }

  private static List<String> brief(WorkLists lists, OpenList list, long asOfMs) {
    return items(lists, list, asOfMs).stream().map(WorkListsTest::brief).toList();
  }

  private static String brief(OpenPage.Item item) {
    return item.payout().id()
        + " "
        + item.restMinor()
        + " "
        + item.underWayMinor()
        + (item.mayBePaidMinor() == 0
            ? ""
            : " " + item.mayBePaidMinor() + " by " + item.mayBePaidBy());
  }

  /** Through JSON and in small pages, whose totals must be those of the items. */
  private static List<OpenPage.Item> items(WorkLists lists, OpenList list, long asOfMs) {
    List<OpenPage.Item> items = new ArrayList<>();
    Optional<String> after = Optional.empty();
    OpenPage page;
    do {
      page =
          OpenPage.read(Json.parse(Json.object(lists.open(list, asOfMs, after, 7)::writeFields)));
      items.addAll(page.items());
      after = page.next();
    } while (after.isPresent());
    assertThat(items).extracting(OpenPage.Item::sinceMs).isSorted();
    assertThat(page.totals().stream().mapToLong(OpenPage.Balance::count).sum())
        .isEqualTo(items.size());
    assertThat(page.totals().stream().mapToLong(line -> line.restMinor().longValueExact()).sum())
        .isEqualTo(items.stream().mapToLong(OpenPage.Item::restMinor).sum());
    assertThat(
            page.totals().stream().mapToLong(line -> line.mayBePaidMinor().longValueExact()).sum())
        .isEqualTo(items.stream().mapToLong(OpenPage.Item::mayBePaidMinor).sum());
    return items;
  }

  private static Gaps gaps(WorkLists lists) {
    return lists.open(OpenList.OWED, NOW, Optional.empty(), 1).gaps();
  }

  private static List<String> batches(WorkLists lists, long fromMs, long toMs) {
    List<String> found = new ArrayList<>();
    Optional<String> after = Optional.empty();
    do {
      BatchPage page =
          BatchPage.read(
              Json.parse(Json.object(lists.batches(fromMs, toMs, after, 1)::writeFields)));
      for (BatchPage.Batch each : page.batches()) {
        found.add(
            each.name()
                + " "
                + each.totals().stream()
                    .map(
                        line ->
                            line.outcome().code() + " " + line.count() + " " + line.amountMinor())
                    .toList());
      }
      after = page.next();
    } while (after.isPresent());
    return found;
  }

  private static SearchPage search(WorkLists lists, Term term, Filter filter) {
    SearchPage page =
        lists.answers().search(term, filter, OptionalLong.empty(), RowKey.firstAt(NOW), 100);
    return SearchPage.read(Json.parse(Json.object(page::writeFields)));
  }

  private static List<String> ids(SearchPage page) {
    return page.payouts().stream().map(payout -> payout.id()).toList();
  }

  private static Filter only(PaymentOutcome outcome) {
    return new Filter(Optional.of(outcome), Optional.empty(), Optional.empty());
  }

  private long moment() {
    return ++timeMs;
  }

  private long loggedAtMs(String id) {
    return placed(id).logged().loggedAtMs();
  }

  private Placed placed(String id) {
    return Objects.requireNonNull(placed.get(id));
  }

  private void pay(String id, long amountMinor, PaymentOutcome outcome) {
    log(decision(id, Kind.PAY, amountMinor, "EUR", null, null), outcome);
  }

  private void reissue(String id, String first, long amountMinor, PaymentOutcome outcome) {
    log(decision(id, Kind.PAY, amountMinor, "EUR", null, first), outcome);
  }

  private void follow(String id, Kind kind, String ref, long amountMinor, PaymentOutcome outcome) {
    log(decision(id, kind, amountMinor, "EUR", ref, null), outcome);
  }

  private void log(Decision decision, PaymentOutcome outcome) {
    StandInLane lane = log.get(placed.size() % log.size());
    placed.put(decision.id(), new Placed(lane, lane.log(decision, batch, moment())));
    if (outcome != NOT_SENT) {
      change(decision.id(), outcome);
    }
  }

  private void change(String id, PaymentOutcome outcome) {
    change(id, outcome, 0);
  }

  private void change(String id, PaymentOutcome outcome, long returnedMinor) {
    placed(id).lane().change(placed(id).logged(), outcome, returnedMinor, moment());
  }

  private static Decision decision(
      String id,
      Kind kind,
      long amountMinor,
      String currency,
      @Nullable String ref,
      @Nullable String replaces) {
    return new Decision(id, "w", kind, amountMinor, currency, "bank-0", "DE89", null, null, ref)
        .with(new Details(replaces, null, null, null));
  }

  private WorkLists open(KeyValue disk) {
    opened.add(new Lanes(disk, log::get, _ -> keptFromMs.get(), Thread.ofPlatform().factory()));
    return new WorkLists(new Answers(opened.getLast(), new ReceiptPrinter(1).genesis()));
  }
}
