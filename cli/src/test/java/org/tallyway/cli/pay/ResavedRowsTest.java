package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;
import org.tallyway.testkit.ReceiptPrinter;

@SuppressWarnings("NullAway.Init")
class ResavedRowsTest {
  @TempDir Path directory;
  private final List<String> lookedUp = new ArrayList<>();
  private final Map<String, Payout> payouts = new HashMap<>();

  @Test
  void aRowThatWasLoggedWithItsWrapperIsNotSentWithoutIt() throws IOException {
    List<String> rows =
        read(
            List.of("007", "008", "009", "010", "'011"),
            logOf("=\"007\"", "'008", "=\"010\"", "010", "'011"),
            Duration.ZERO);

    assertThat(rows.get(0)).contains("\"line\":2", "\"id\":\"007\"", "id_conflict", "outcome");
    assertThat(rows.get(1)).contains("\"line\":3", "id_conflict", "'008");
    assertThat(rows.subList(2, 5)).containsExactly("sent 009", "sent 010", "sent '011");
    assertThat(lookedUp).containsExactly("=\"007\"", "'008");
  }

  @Test
  void aSpaceBeforeAQuotedIdMakesNoNewId() throws IOException {
    List<String> rows = read(List.of("  \"a\"", "b", "\"c\"", " d"), logOf("\"b\""), Duration.ZERO);

    assertThat(rows.get(0)).contains("invalid", "space before");
    assertThat(rows.get(1)).contains("id_conflict");
    assertThat(rows.subList(2, 4)).containsExactly("sent c", "sent d");
  }

  @Test
  void anIdThatMayBeRoundedIsSentOnlyIfItIsLoggedOrItsColumnIsText() throws IOException {
    String round = "731504982211457000";

    assertThat(read(List.of(round), logOf(), Duration.ZERO).getFirst()).contains("rounded");
    assertThat(read(List.of(round), logOf(round), Duration.ZERO)).containsExactly("sent " + round);
    assertThat(read(List.of(round, "731504982211457001"), logOf(), Duration.ZERO))
        .allMatch(row -> row.startsWith("sent"));
  }

  @Test
  void aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId() throws IOException {
    logged("000101", "w1", "NL91ABNA0417164300", 1000);
    logged("pay1", "w1", "NL91ABNA0417164300", 1000);
    logged("0201", "w2", "A2", 1000);
    logged("0202", "w1", "NL91ABNA0417164300", 999);
    List<String> rows =
        read(
            List.of("101", "#pay1", "> pay1", "0102", "pay2", "201", "202", "#pay3"),
            logOf("000101", "pay1", "102", "#pay2", "0201", "0202"),
            Duration.ZERO);

    assertThat(rows.subList(0, 5)).allMatch(row -> row.contains("id_conflict"));
    assertThat(rows.get(6)).contains("id_conflict", "0202", "JSON line");
    assertThat(List.of(rows.get(5), rows.get(7))).containsExactly("sent 201", "sent #pay3");
  }

  @Test
  void norIsARoundedOneBesideALongIdThatWasKeptAsText() throws IOException {
    for (String original :
        List.of(
            "731504982211457823",
            "731504982211457001",
            "731504982211456500",
            "0731504982211457999",
            "=\"731504982211457823\"")) {
      logged(original, "w1", "NL91ABNA0417164300", 999);
      List<String> rows =
          read(List.of("731504982211457000", "731504982211458001"), logOf(original), Duration.ZERO);

      assertThat(rows.getFirst()).as(original).contains("id_conflict", "\"outcome\":\"paid\"");
      assertThat(rows.getLast()).startsWith("sent");
    }
  }

  @Test
  void norIsTheOriginalOfARowThatWasPaidRounded() throws IOException {
    for (String rounded : List.of("731504982211457000", "731504982211458000")) {
      logged(rounded, "w1", "NL91ABNA0417164300", 1000);

      assertThat(read(List.of("731504982211457823"), logOf(rounded), Duration.ZERO).getFirst())
          .contains("id_conflict", rounded);
    }
  }

  @Test
  void idsThatAreAlikeArePaidIfTheyAreOtherPeoplesOrTheTableHasBoth() throws IOException {
    logged("1000000000000021", "w2", "A2", 1000);
    logged("1000000000000009", "w1", "NL91ABNA0417164300", 1000);
    logged("1000000000000030", "w1", "NL91ABNA0417164300", 1000);
    logged("01", "w1", "NL91ABNA0417164300", 999);
    List<String> ids =
        List.of(
            "1000000000000020",
            "1000000000000009",
            "1000000000000010",
            "1000000000000030",
            "1000000000000031",
            "1",
            "01");

    assertThat(read(ids, logOf(payouts.keySet().toArray(String[]::new)), Duration.ZERO))
        .allMatch(row -> row.startsWith("sent"));
  }

  @Test
  void idsThatAreCountedUpRowByRowAreNotTakenForRounded() throws IOException {
    logged("1000000000000007", "w1", "NL91ABNA0417164300", 1000);
    logged("1000000000000020", "w1", "NL91ABNA0417164300", 1000);
    List<String> ids =
        List.of("1000000000000010", "1000000000000011", "1000000000000021", "1000000000000022");

    assertThat(read(ids, logOf("1000000000000007", "1000000000000020"), Duration.ZERO))
        .allMatch(row -> row.startsWith("sent"));
  }

  /** Expected to fail: an honest counter with gaps can leave the same table and log. */
  @Test
  void aCountedRowThatWasPaidRoundedIsNotSentAgain() throws IOException {
    logged("1000000000000020", "w1", "NL91ABNA0417164300", 1000);
    List<String> ids = List.of("1000000000000021", "1000000000000022");
    List<String> rows = read(ids, logOf("1000000000000020"), Duration.ZERO);

    assertThatThrownBy(() -> assertThat(rows.getFirst()).contains("id_conflict"))
        .as("a known issue; once it is fixed, assert this directly")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void anIdThatEndsInADateIsNotTheOriginalOfAnotherDaysAmount() throws IOException {
    logged("2004821020270210", "w1", "NL91ABNA0417164300", 999);

    assertThat(read(List.of("2004821020270213"), logOf("2004821020270210"), Duration.ZERO))
        .containsExactly("sent 2004821020270213");
  }

  @Test
  void anIdIsNotTakenForADoubleBesideOneThatIsNone() throws IOException {
    logged("73150498221145783", "w1", "NL91ABNA0417164300", 1000);
    List<String> ids = List.of("73150498221145776", "83150498221145771");

    assertThat(read(ids, logOf("73150498221145783"), Duration.ZERO))
        .allMatch(row -> row.startsWith("sent"));
  }

  @Test
  void ofTooManyDoublesToLookUpOnlyThoseInFullAreSent() throws IOException {
    List<String> ids = new ArrayList<>(List.of("731504982211457800"));
    IntStream.range(0, 1000).forEach(n -> ids.add(Long.toString((1L << 62) + ((long) n << 22))));
    ids.removeIf(LongNumbers::isRound);
    List<String> rows = read(ids, logOf(), Duration.ZERO);

    assertThat(rows.getFirst()).contains("rounded", "JSON line");
    assertThat(rows.subList(1, rows.size())).allMatch(row -> row.startsWith("sent"));
  }

  @Test
  void aRoundedCopyOfAPaidRowIsNotSentBesideIt() throws IOException {
    String paid = "731504982211457823";
    logged(paid, "w1", "NL91ABNA0417164300", 1000);

    assertThat(read(List.of(paid, "731504982211457000"), logOf(paid), Duration.ZERO).getLast())
        .contains("id_conflict");
  }

  @Test
  void aRoundIdWithTooManyOriginalsToLookUpIsRefused() throws IOException {
    List<String> rows =
        read(
            List.of("7315049822114570000000000", "7315049822114570000000001"),
            logOf(),
            Duration.ZERO);

    assertThat(rows.getFirst()).contains("rounded", "JSON line");
    assertThat(rows.getLast()).startsWith("sent");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'#1001'|##1001",
        "'#1001'|# #1001",
        "-Vx3k|#-Vx3k",
        "000779|#779",
        "202701.10|202701.1",
        "202701.1|202701.10",
        "07.50|7.5",
        "7.00|7",
        "+4915112345678|4915112345678",
        "12E3|12000",
        "731504982211457823|731504982211457800",
        "731504982211457800|731504982211457823",
        "831504982211459999|831504982211459968",
        "831504982211459968|831504982211459999",
        "9007199254740993|9007199254740992",
        "0000000101|101.0",
        "1234567|1 234 567",
        "2027-01-07|2027/1/7",
        "2027-1-7|2027-01-07 00:00:00",
        "wk01-müller|wk01-mÃ¼ller",
        "wk01-mÃ¼ller|wk01-müller"
      })
  void aPaidRowIsNotSentUnderAnotherSpelling(String paid, String id) throws IOException {
    logged(paid, "w1", "NL91ABNA0417164300", 1000);
    assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst()).contains("id_conflict");

    logged(paid, "w2", "A2", 1000);
    assertThat(read(List.of(id), logOf(paid), Duration.ZERO)).containsExactly("sent " + id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1/7/2027",
        "07.01.27",
        "7-1-2027",
        "1/7/2027 9:30",
        "12-Jan",
        "12. Mrz",
        "12-ene",
        "12-set",
        "Jan-27",
        "12-janv-27",
        "01:12:00",
        "wk-?ukasz"
      })
  void anIdWhoseOriginalCannotBeToldIsSentOnlyIfItIsLogged(String id) throws IOException {
    assertThat(read(List.of(id), logOf(), Duration.ZERO).getFirst())
        .contains("\"line\":2", "invalid", "spreadsheet", "JSON line");
    assertThat(read(List.of(id), logOf(id), Duration.ZERO)).containsExactly("sent " + id);
  }

  @Test
  void anIdThatOnlyHoldsADateIsSent() throws IOException {
    List<String> ids =
        List.of(
            "2027-01-07",
            "1-12",
            "1.2.10",
            "MAR-01",
            "Jan-2027-1",
            "Mark-12",
            "set-12",
            "pay-12",
            "1/7/2027-3");

    assertThat(read(ids, logOf(), Duration.ZERO)).allMatch(row -> row.startsWith("sent"));
  }

  @Test
  void noLookUpHasMoreIdsThanTheLogTakes() throws IOException {
    List<String> rows =
        read(
            IntStream.range(0, 2000).mapToObj(String::valueOf).toList(),
            ids -> {
              assertThat(ids.size()).isLessThanOrEqualTo(10_000);
              return logOf("001999").apply(ids);
            },
            Duration.ZERO);

    assertThat(rows.getLast()).contains("id_conflict");
  }

  private void logged(String id, String worker, String account, long amount) {
    var decision =
        Decision.of(id, worker, Kind.PAY, amount, "EUR", "bank-0", account, null, null, null);
    String receipt = new ReceiptPrinter(1).print(decision, 5);
    payouts.put(id, new Payout(id, 0, 5, "R", receipt, PaymentOutcome.PAID, true, Remarks.NONE));
  }

  @Test
  void noRowIsSentOnceALookUpHasFailed() throws IOException {
    var calls = new AtomicInteger();
    List<String> rows =
        read(
            IntStream.range(0, 5000).mapToObj(i -> "id-" + i).toList(),
            _ -> {
              if (calls.incrementAndGet() == 2) {
                throw Problem.unavailable("A lane has no leader.");
              }
              return Set.of();
            },
            Duration.ZERO);

    assertThat(rows).hasSize(5000).startsWith("sent id-0");
    assertThat(rows.stream().dropWhile(row -> row.startsWith("sent")))
        .isNotEmpty()
        .allMatch(row -> row.contains("\"retry\"") && row.contains("no leader"));
  }

  @Test
  void aLookUpIsRetriedButARefusedTokenIsNot() throws IOException {
    var calls = new AtomicInteger();
    Function<List<String>, Set<String>> busyOnce =
        ids -> {
          if (calls.incrementAndGet() == 1) {
            throw Problem.overloaded();
          }
          return logOf("'007").apply(ids);
        };
    assertThat(read(List.of("007"), busyOnce, Duration.ofMinutes(1)).getFirst())
        .contains("id_conflict");

    var refusal = new Problem(401, "unauthorized", "Wrong token.");
    assertThatThrownBy(
            () ->
                read(
                    List.of("007"),
                    _ -> {
                      throw refusal;
                    },
                    Duration.ofMinutes(1)))
        .isSameAs(refusal);
  }

  private static Function<List<String>, Set<String>> logOf(String... logged) {
    return ids -> ids.stream().filter(Set.of(logged)::contains).collect(Collectors.toSet());
  }

  private List<String> read(
      List<String> ids, Function<List<String>, Set<String>> log, Duration patience)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("week.csv"),
            ids.stream()
                .map(id -> id + ",w1,pay,10.00,EUR,bank-0,NL91ABNA0417164300\n")
                .collect(
                    Collectors.joining("", "id,worker,kind,amount,currency,bank,account\n", "")));
    var conflicts =
        new Conflicts(
            id -> {
              lookedUp.add(id);
              return Optional.ofNullable(payouts.get(id));
            });
    List<String> seen = new ArrayList<>();
    try (var table = new DecisionTable(file, Optional.empty())) {
      var rows = new ResavedRows(table, log, conflicts, patience);
      for (var row = rows.next(); row.isPresent(); row = rows.next()) {
        seen.add(
            switch (row.get()) {
              case Row.Send<Decision> send -> "sent " + send.id();
              case Row.Settled<Decision>(ResultLine line) -> conflicts.explain(line.json());
            });
      }
    }
    return seen;
  }
}
