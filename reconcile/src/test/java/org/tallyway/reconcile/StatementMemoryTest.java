package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;

/** Several statements of one bank, in January 1970. The first was a Thursday. */
class StatementMemoryTest extends OnPaper {
  private static final String FILE = "TW19700101-00112233445566FF";

  @BeforeEach
  void remember() {
    memory = new MemoryKeyValue();
  }

  @Test
  void aPaymentThatItsBankBooksADayLateIsAwaitedAndThenMatched() throws IOException {
    execute(1, 2);

    assertThat(camt(day(1, 100, 99, debit(1)))).containsExactly("awaited null @2");
    assertThat(camt(day(2, 99, 97, debit(2)))).isEmpty();
    assertThat(matched).isEqualTo(1);
    assertThat(camt(day(1, 100, 99, debit(1)))).isEmpty();
  }

  @Test
  void aPaymentIsMissingOnceUnbrokenStatementsCoverItsBookingDaysAndUntilItIsReturned()
      throws IOException {
    execute(1, 2);
    camt(day(1, 100, 99, debit(1)));

    assertThat(camt(day(2, 99, 99))).containsExactly("awaited null @2");
    assertThat(camt(day(5, 99, 99))).as("after a weekend").containsExactly("awaited null @2");
    assertThat(camt(day(6, 99, 99))).containsExactly("missing null @2");
    assertThat(camt(day(7, 99, 99))).containsExactly("missing null @2");
    cameBack.put(2L, 200L);
    assertThat(camt(day(8, 99, 99))).isEmpty();
  }

  @Test
  void aPaymentThatReachesItsBankAfterItsDaysStatementIsStillLookedFor() throws IOException {
    execute(1);
    bookWithin(1);
    camt(day(1, 100, 99, debit(1)));
    execute(2, 3, 4);
    holds.add(4L);

    assertThat(camt(day(2, 99, 96, debit(3)))).containsExactly("awaited null @2");
    assertThat(camt(day(5, 96, 96))).containsExactly("missing null @2");
  }

  @ParameterizedTest
  @CsvSource({"5,false", "5,true", "26,false", "26,true"})
  void soIsOneThatIsExecutedWeeksLaterOrByARuling(int today, boolean byRuling) throws IOException {
    execute(1);
    bookWithin(1);
    camt(day(1, 100, 99, debit(1)));
    for (int day = 2; day <= today; day++) {
      assertThat(camt(day(day, 99, 99))).isEmpty();
    }
    if (byRuling) {
      ruledExecuted.add(2L);
    } else {
      execute(2);
    }

    assertThat(camt("BkToCstmrDbtCdtNtfctn", "Ntfctn", "")).doesNotContain("missing null @2");
    assertThat(camt(day(today + 1, 99, 99))).containsExactly("awaited null @2");
    assertThat(camt(day(today + 2, 99, 99))).containsExactly("missing null @2");
    assertThat(camt(day(today + 3, 99, 99))).containsExactly("missing null @2");
  }

  @Test
  void suchAPaymentsBookingDaysCountFromTheLatestStatement() throws IOException {
    execute(1);
    bookWithin(1);
    camt(day(1, 100, 99, debit(1)));
    camt(day(2, 99, 99));
    execute(2);

    assertThat(camt(day(1, 100, 99, debit(1)))).containsExactly("awaited null @2");
    assertThat(camt(day(5, 99, 97, debit(2)))).isEmpty();
  }

  @Test
  void nothingIsMissingAcrossAGapUntilThatStatementIsRead() throws IOException {
    execute(1, 2, 3);
    bookWithin(1);
    camt(day(1, 100, 99, debit(1)));

    assertThat(camt(day(5, 97, 97)))
        .containsExactly("gap null null", "awaited null @2", "awaited null @3");
    assertThat(camt(day(2, 99, 97, debit(2)))).containsExactly("missing null @3");
  }

  @ParameterizedTest
  @CsvSource({
    "1 1500 1500 41, 3 1000 1000 43, true",
    "3 1000 1000 43, 1 1500 1500 41, true",
    "1 1500 1500 0, 2 1000 1000 0, true",
    "1 1500 1500 0, 1 1000 1000 0, true",
    "1 0 0 41, 3 0 0 43, true",
    "1 0 0 41, 3 0 0 42, false",
    "1 1500 1500 0, 3 1500 1500 0, false"
  })
  void eachStatementOfAFileMustOpenWhereTheLastClosed(String one, String other, boolean gap)
      throws IOException {
    List<String> statements =
        Stream.of(one, other)
            .map(text -> Stream.of(text.split(" ", -1)).map(Integer::valueOf).toList())
            .map(
                n ->
                    "<ElctrncSeqNb>"
                        + n.get(3)
                        + "</ElctrncSeqNb>"
                        + day(n.get(0), n.get(1), n.get(2)))
            .toList();

    assertThat(camt(String.join("</Stmt><Stmt>", statements))).hasSize(gap ? 1 : 0);
  }

  @Test
  void anotherAccountsBalancesNeedNotJoin() throws IOException {
    String account = "<Acct><Id><IBAN>%s</IBAN></Id></Acct>";
    camt(account.formatted("A") + day(1, 5, 5));

    assertThat(camt(account.formatted("B") + day(2, 9, 9))).isEmpty();
  }

  @Test
  void aBalanceOfZeroJoinsNoStatements() throws IOException {
    execute(2);
    camt(day(1, 0, 0));

    assertThat(camt(day(9, 0, 0))).containsExactly("gap null null", "awaited null @2");
  }

  @Test
  void aPaymentSealedOnADayWithNoStatementIsStillExpected() throws IOException {
    execute(2);
    seals.put(2L, Instant.parse("1970-01-03T09:00:00Z"));
    assertThat(camt(day(2, 9, 9))).isEmpty();

    assertThat(camt(day(5, 9, 9))).containsExactly("awaited null @2");
  }

  @Test
  void aTableAnswersForThePaymentsOfTheWeekendBeforeIt() throws IOException {
    execute(1, 2, 3);
    seals.put(2L, Instant.parse("1970-01-03T09:00:00Z"));
    seals.put(3L, Instant.parse("1970-01-05T09:00:00Z"));
    csv("Date,Text,Amount EUR,IBAN\n1970-01-01,@1,-1,001");

    assertThat(csv("Date,Text,Amount EUR,IBAN\n1970-01-05,@3,-3,003"))
        .containsExactly("awaited null @2");
  }

  @Test
  void theBookingDaysOfAPaymentInDoubtCountFromWhenItLastWas() throws IOException {
    ledger.put(2L, Optional.empty());
    bookWithin(1);
    camt(day(1, 9, 9));
    assertThat(camt(day(5, 9, 9))).containsExactly("in_doubt null @2");

    execute(2);
    assertThat(camt(day(5, 9, 9))).containsExactly("awaited null @2");
    assertThat(camt(day(6, 9, 9))).containsExactly("missing null @2");
  }

  @Test
  void aRepeatOnALaterStatementIsFoundInEitherOrder() throws IOException {
    execute(2);
    String first = day(1, 9, 7, debit(2));
    String second = day(2, 7, 5, debit(2));
    camt(first);
    assertThat(camt(second)).containsExactly("repeated 2 @2");

    remember();
    assertThat(camt(second)).containsExactly("other_period 2 @2");
    assertThat(camt(first)).containsExactly("repeated 2 @2");
  }

  @Test
  void aRepeatThatComesBackOnAThirdStatementIsNoReturn() throws IOException {
    execute(2);
    camt(day(1, 9, 7, debit(2)));
    camt(day(2, 7, 5, debit(2)));

    assertThat(camt(day(5, 5, 7, back(2, "2", "AC04")))).containsExactly("altered 2 @2");
    assertThat(returns).isEmpty();
  }

  @Test
  void partsThatComeBackOnSeveralStatementsAddUpAndCountOnce() throws IOException {
    execute(9);
    camt(day(1, 20, 11, debit(9)));
    String friday = day(2, 11, 13, back(9, "2", "MS03"));
    String monday = day(5, 13, 16, back(9, "3", "MS03"));

    camt(friday);
    assertThat(returns).containsExactly("9 part 200");
    camt(monday);
    assertThat(returns).containsExactly("9 part 500");
    camt(friday + "</Stmt><Stmt>" + monday);
    assertThat(returns).containsExactly("9 part 500");
    camt(day(6, 16, 20, back(9, "4", "MS03")));
    assertThat(returns).containsExactly("9 whole");
  }

  @Test
  void anEarlierDebitWithNoReferenceKeepsAReturnFromBeingRecorded() throws IOException {
    execute(2);
    camt(day(1, 9, 5, debit(2), entry("2", "BOOK", "")));

    camt(day(2, 5, 7, back(2, "2", "MS03")));
    assertThat(returns).isEmpty();
  }

  @Test
  void aCreditWithNoReferenceFromAnEarlierPayeeIsNamed() throws IOException {
    execute(2);
    csv("Date,Text,Amount EUR,IBAN\n1970-01-01,@2,-2,002");
    answers = new Answers(Map.of(), Map.of(), TableLayout.Debits.MINUS, "", null, null);

    assertThat(csv("Date,Text,Amount EUR,IBAN\n1970-01-02,x,1.90,002\n1970-01-02,y,9,777"))
        .containsExactly("returned 2 null", "credit 3 null");
  }

  @Test
  void memoryDoesNotExcuseAStatementThatLacksABookingOfItsOwnDays() throws IOException {
    execute(1, 2);
    String table = "Date,Text,Amount EUR,IBAN\n1970-01-01,@1,-1,001";
    assertThat(csv(table + "\n1970-01-01,@2,-2,002")).isEmpty();

    assertThat(csv(table)).containsExactly("awaited null @2");
  }

  @Test
  void aBookingThatAnotherExportDatesDifferentlyIsNoRepeat() throws IOException {
    execute(1, 2);
    csv("Date,Text,Amount EUR,IBAN\n1970-01-01,@1,-1,001\n1970-01-01,@2,-2,002");

    assertThat(csv("Date,Text,Amount EUR,IBAN\n1970-01-01,@1,-1,001\n1970-01-02,@2,-2,002"))
        .isEmpty();
    assertThat(csv("Text,Amount EUR,IBAN\n@1,-1,001\n@2,-2,002")).isEmpty();
  }

  @Test
  void aReaderMayNameATablesQuietDaysButNotWeeksOfThem() throws IOException {
    execute(1, 2);
    bookWithin(1);
    String table = "Date,Text,Amount EUR,IBAN\n1970-01-01,@1,-1,001";
    asked = Optional.of(new Period(Instant.EPOCH, Period.end("1999-01-01")));
    assertThat(csv(table)).containsExactly("awaited null @2");

    asked = Optional.of(new Period(Instant.EPOCH, Period.end("1970-01-02")));
    assertThat(csv(table)).containsExactly("missing null @2");
  }

  @Test
  void aFileBookedAsOneSumAccusesNobodyAndMatchesOnceItsDetailsAreRead() throws IOException {
    execute(1, 2);
    bookWithin(0);
    String batch = "<Btch><MsgId>" + FILE + "</MsgId><NbOfTxs>2</NbOfTxs></Btch>";
    String sum = entry("3", "BOOK", batch);
    assertThat(camt(day(1, 9, 6, sum)))
        .containsExactly("batch 2 null", "awaited null @1", "awaited null @2");

    String details = entry("3", "BOOK", batch + detail(1, "1") + detail(2, "2"));
    assertThat(camt("BkToCstmrDbtCdtNtfctn", "Ntfctn", on(1, details))).isEmpty();
    assertThat(camt(day(1, 9, 6, sum))).isEmpty();
    assertThat(camt(day(1, 9, 3, sum, sum))).containsExactly("repeated 3 null");
    assertThat(camt(day(1, 9, 5, entry("4", "BOOK", batch))))
        .containsExactly("batch 2 null", "repeated null null");
    assertThat(csv("Date,Text,Amount EUR\n1970-01-01,Bulk " + FILE + ",-3")).isEmpty();
  }

  @Test
  void aFilesSumProvesNoAccountUntilItsDetailsAreRead() throws IOException {
    ledger.put(1L, Optional.empty());
    execute(2);
    files.put(FILE, List.of(1L, 2L));

    assertThat(camt(day(1, 9, 6, sumOfFile("3")))).contains("batch 2 null", "awaited null @2");
    assertThat(matched).isZero();
    assertThat(unsettled).isEmpty();
    assertThat(camt(day(2, 6, 6))).contains("batch null null");

    execute(1);
    String details = entry("3", "BOOK", detail(1, "1") + detail(2, "2"));
    camt(
        "BkToCstmrDbtCdtNtfctn",
        "Ntfctn",
        on(1, details.replace("<NtryDtls>", "<NtryDtls><Btch><MsgId>" + FILE + "</MsgId></Btch>")));
    assertThat(camt(day(1, 9, 6, sumOfFile("3")))).isEmpty();
  }

  @Test
  void aGatewaysOwnFileMatchesItsSumOnceAndLessWhatTheBankRejected() throws IOException {
    execute(1, 2, 3);
    ledger.put(4L, Optional.of(Fate.REJECTED));
    files.put(FILE, List.of(2L, 4L, 1L));
    profile = new Profile(UTF_8, "UTC", 0, BigDecimal.ZERO, true, List.of());
    for (int reading = 0; reading < 2; reading++) {
      assertThat(camt(day(1, 9, 6, sumOfFile("3"))))
          .containsExactly("whole_file 2 null", "missing null @3");
      assertThat(matched).isEqualTo(2);
    }
    String details = entry("3", "BOOK", detail(1, "1") + detail(2, "2"));
    assertThat(camt("BkToCstmrDbtCdtNtfctn", "Ntfctn", on(1, details)))
        .containsExactly("missing null @3");
    assertThat(camt(day(2, 6, 3, sumOfFile("3")))).contains("repeated 2 @1", "repeated 2 @2");
  }

  @ParameterizedTest
  @CsvSource({"1, false, batch", "7, false, batch", "8, false, altered", "3, true, batch"})
  void aSumThatIsNotShownToBeItsFilesMatchesNothing(int sum, boolean noKeys, String finding)
      throws IOException {
    execute(1, 2);
    ledger.put(4L, Optional.of(Fate.REJECTED));
    files.put(FILE, List.of(1L, 2L, 4L));
    logLies = noKeys;
    bookWithin(0);

    assertThat(camt(day(1, 9, 9 - sum, sumOfFile("" + sum))))
        .containsExactly(finding + " 2 null", "awaited null @1", "awaited null @2");
  }

  private static String sumOfFile(String amount) {
    return entry(amount, "BOOK", "<Btch><MsgId>" + FILE + "</MsgId></Btch>");
  }

  @Test
  void aRunThatOnlyChecksLeavesNothingBehind() throws IOException {
    execute(2);
    learns = false;
    camt(day(1, 9, 7, debit(2)));
    learns = true;

    assertThat(camt(day(2, 7, 5, debit(2)))).containsExactly("other_period 2 @2");
  }

  @Test
  void anotherBanksStatementCoversNoDays() throws IOException {
    execute(2);
    executeAtAnotherBank(7);
    bookWithin(1);
    camt(day(1, 9, 9));
    camt(day(2, 9, 2, debit(7)));

    assertThat(camt(day(1, 9, 9))).containsExactly("awaited null @2");
  }

  /** Each run is cut short after some write, and then made again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aCrashCoversNoDayWithoutItsBookingsAndARerunCountsNothingTwice(int writes)
      throws IOException {
    int count = 5000;
    bookWithin(0);
    var table = new StringBuilder("Date,Text,Amount EUR,IBAN");
    for (int n = 1; n <= count; n++) {
      execute(n);
      table.append("\n1970-01-01,@%1$s,-%1$s,00%1$s".formatted(n));
    }
    var store = new MemoryKeyValue();
    memory = crashingAfter(writes, store);
    assertThatThrownBy(() -> csv(table.toString())).hasMessage("crash");

    memory = store;
    var survived = new StatementMemory(store, false);
    assertThat(survived.spans().isEmpty() || !survived.bookingsOf(new SlotId(0, count)).isEmpty())
        .isTrue();
    assertThat(csv(table.toString())).isEmpty();
    assertThat(survived.bookingsOf(new SlotId(0, 1))).hasSize(1);
  }

  /** One payment is lost and one is debited twice. The others are booked up to two days late. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void overlappingTablesInAnyOrderAccuseOnlyTheLostAndTheRepeatedPayment(long seed)
      throws IOException {
    var random = new Random(seed);
    var rows = new TreeMap<Integer, String>();
    for (int n = 10; n < 40; n++) {
      int sealed = 1 + random.nextInt(5);
      execute(n);
      seals.put((long) n, Period.start("1970-01-0%sT09:00Z".formatted(sealed)));
      int booked = sealed + random.nextInt(3);
      for (int day :
          n == 10 ? List.<Integer>of() : n == 11 ? List.of(booked, 9) : List.of(booked)) {
        rows.merge(day, "\n1970-01-%02d,@%2$s,-%2$s,00%2$s".formatted(day, n), String::concat);
      }
    }
    var tables = new ArrayList<String>();
    for (int first = 1; first <= 9; first++) {
      tables.add(
          IntStream.rangeClosed(first, first + random.nextInt(3))
              .mapToObj(
                  day ->
                      rows.getOrDefault(day, "") + "\n1970-01-%02d,Interest,-0.01,".formatted(day))
              .collect(Collectors.joining("", "Date,Text,Amount EUR,IBAN", "")));
    }
    var accused = new HashSet<String>();
    for (int round = 0; round < 2; round++) {
      Collections.shuffle(tables, random);
      for (String table : tables) {
        csv(table).stream()
            .filter(finding -> !finding.startsWith("awaited") && !finding.endsWith("null"))
            .forEach(finding -> accused.add(finding.replaceFirst(" \\w+", "")));
      }
    }
    assertThat(accused).containsExactlyInAnyOrder("missing @10", "repeated @11");
  }

  private static KeyValue crashingAfter(int writes, KeyValue store) {
    var left = new AtomicInteger(writes);
    return (KeyValue)
        Proxy.newProxyInstance(
            KeyValue.class.getClassLoader(),
            new Class<?>[] {KeyValue.class},
            (_, method, arguments) -> {
              if (Set.of("write", "flush").contains(method.getName())
                  && left.getAndDecrement() == 0) {
                throw new IllegalStateException("crash");
              }
              return method.invoke(store, arguments);
            });
  }

  private void bookWithin(int days) {
    profile = new Profile(UTF_8, "UTC", days, BigDecimal.ZERO, false, List.of());
  }

  private static String debit(int slot) {
    return entry(String.valueOf(slot), "BOOK", detail(slot, ""));
  }

  private static String back(int slot, String amount, String reason) {
    return returned(entry(amount, "BOOK", detail(slot, "")).replace("DBIT", "CRDT"), reason);
  }

  private static String on(int day, String entries) {
    return entries.replace("<Sts>", "<BookgDt><Dt>1970-01-%02d</Dt></BookgDt><Sts>".formatted(day));
  }

  private static String day(int day, int opening, int closing, String... entries) {
    String balance =
        "<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>%s</Amt><CdtDbtInd>CRDT</CdtDbtInd></Bal>";
    return "<FrToDt><FrDtTm>1970-01-%1$02dT00:00:00Z</FrDtTm><ToDtTm>1970-01-%1$02dT23:59:59Z</ToDtTm></FrToDt>"
            .formatted(day)
        + balance.formatted("OPBD", opening)
        + balance.formatted("CLBD", closing)
        + on(day, String.join("", entries));
  }
}
