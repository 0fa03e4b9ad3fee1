package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Problem;

@SuppressWarnings("NullAway.Init")
class ResavedRowsTest {
  @TempDir Path directory;
  private final CompletableFuture<Void> firstRowRead = new CompletableFuture<>();
  private final List<String> lookedUp = new ArrayList<>();

  @Test
  void aRowThatWasLoggedWithItsWrapperIsNotSentWithoutIt() throws IOException {
    List<String> rows =
        read(
            List.of("007", "008", "009", "010", "'011"),
            logOf("=\"007\"", "'008", "=\"010\"", "010", "'011"),
            Duration.ZERO);

    assertThat(rows.get(0)).contains("\"line\":2", "\"id\":\"007\"", "id_conflict", "outcome");
    assertThat(rows.get(1)).contains("\"line\":3", "id_conflict", "marks");
    assertThat(rows.subList(2, 5)).containsExactly("sent 009", "sent 010", "sent '011");
    assertThat(lookedUp).containsExactly("007", "008");
  }

  @Test
  void aSpaceBeforeAQuotedIdMakesNoNewId() throws IOException {
    List<String> rows = read(List.of("  \"a\"", "b", "\"c\"", " d"), logOf("\"b\""), Duration.ZERO);

    assertThat(rows.get(0)).contains("invalid", "space before");
    assertThat(rows.get(1)).contains("id_conflict");
    assertThat(rows.subList(2, 4)).containsExactly("sent c", "sent d");
  }

  @Test
  void aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId() throws IOException {
    List<String> rows =
        read(
            List.of("101", "#pay1", "> pay1", "0102", "pay2", "201", "202", "#pay3"),
            logOf("000101", "pay1", "102", "#pay2", "0201", "0202"),
            Duration.ZERO);

    assertThat(rows.subList(0, 5)).allMatch(row -> row.contains("id_conflict"));
    assertThat(rows.get(6)).contains("id_conflict", "0202", "JSON line");
    assertThat(rows.get(5)).contains("id_conflict");
    assertThat(rows.get(7)).isEqualTo("sent #pay3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'#1001'|##1001",
        "'#1001'|# #1001",
        "-Vx3k|#-Vx3k",
        "000779|#779",
        "wk01-7|Wk01-7",
        "wk01-7|wk01–7",
        "wk01-7|Wk01–7",
        "week 10 - 17|Week 10 – 17",
        "wk05-17|#WK05-17",
        "wk05-17|> Wk05–17",
        "'#wk06-17'|WK06-17",
        "'#wk06-17'|Wk06–17",
        "-wk06-17|-WK06–17",
        "payRun-7|#PAYRUN–7",
        "pay-2027-W01-17|PAY-2027-W01-17",
        "payRun-7|PAYRUN-7",
        "PayRun-W01-7|payrun-w01-7",
        "eu-weeklyPayRun7|Eu-Weeklypayrun7",
        "Wage-Jan-18|wage-jan-18",
        "0b1e7c52-9d3a-4f60-8a11-5c2e9f7d4b30|0B1E7C52-9D3A-4F60-8A11-5C2E9F7D4B30",
        "pay-0B1E7C52-9D3A-4F60-8A11-5C2E9F7D4B30|pay-0b1e7c52-9d3a-4f60-8a11-5c2e9f7d4b30",
        "202701.10|202701.1",
        "202701.1|202701.10",
        "07.50|7.5",
        "7.00|7",
        "+4915112345678|4915112345678",
        "12E3|12000",
        "wk-müller|wk-m√ºller",
        "wk-müller|wk-mĂĽller",
        "wk-müller|wk-m├╝ller",
        "wk-müller|wk-mĆ¼ller",
        "wk-müller|wk-mΓΌller",
        "wk-müller|WK-M眉LLER",
        "wk-müller|wk-mﾃｼller",
        "wk-müller|wk-m체ller",
        "wk-müller|wk-mГјller",
        "0000000101|101.0",
        "1234567|1 234 567",
        "2027-01-07|2027/1/7",
        "2027-1-7|2027-01-07 00:00:00",
        "wk01-müller|wk01-mÃ¼ller",
        "wk01-müller|#wk01-mÃƒÂ¼ller",
        "wk01-müller|wk01-mã¼ller",
        "po_1Nv0FGq9RKhg-7|#po_1Nv0FGq9RKhgâ€“7",
        "wk01-mÃ¼ller|wk01-müller",
        "payoutID-17|PAYOUTID-17",
        "tr_aBc12|tr_abc12",
        "wk-müller|wk-muller",
        "wk-muller|WK-MÜLLER",
        "wk-łukasz-Søren|wk-lukasz-soren"
      })
  void aPaidRowIsNotSentUnderAnotherSpelling(String paid, String id) throws IOException {
    assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst()).contains("id_conflict");
  }

  @ParameterizedTest
  @CsvSource({
    "wk01-7,#wk01-7",
    "wk01-7,wk01–7",
    "wk01-7,Wk01–7",
    "wK01-a,#Wk01–A",
    "wk01-7,// wk01-7",
    "10042,010042",
    "10042,> 010042",
    "1234567,1 234 567",
    "wK01-a,Wk01-A"
  })
  void neitherOfTwoTwinsInOneTableIsSentUnlessItIsLogged(String one, String other)
      throws IOException {
    for (List<String> ids :
        List.of(List.of(one, "a", other, one), List.of(other, "a", one, other))) {
      List<String> rows = read(ids, logOf(), Duration.ZERO);

      assertThat(rows).filteredOn(row -> row.startsWith("sent")).containsExactly("sent a");
      assertThat(rows.getFirst()).contains("invalid", "line 4 has this id");
      assertThat(read(ids, logOf(one), Duration.ZERO))
          .contains("sent " + one)
          .doesNotContain("sent " + other);
      assertThat(read(ids, logOf(one, other), Duration.ZERO))
          .allMatch(row -> row.startsWith("sent"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "payRun-7,PAYRUN-7",
    "wk01–7,wk01-7",
    "po_1Nv0FGq9RKhgCVdK,po_1nv0fgq9rkhgcvdk",
    "a-b-c-d-E-f,A-B-C-D-E-F",
    "straße-7,STRASSE-7"
  })
  void aTablesIdIsNotSentAgainInAnyOtherLetterCase(String paid, String id) throws IOException {
    assertThat(read(List.of(paid, "wk-1", "WK-2", "Wk-3"), logOf(), Duration.ZERO))
        .allMatch(row -> row.startsWith("sent"));

    assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst()).contains("id_conflict");
    assertThat(read(List.of(paid), logOf(paid), Duration.ZERO)).containsExactly("sent " + paid);
    assertThat(read(List.of(id), logOf(paid, id), Duration.ZERO)).containsExactly("sent " + id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wk01-7",
        "po_1Nv0FGq9RKhg-7",
        "wk-müller-7",
        "*wk-7",
        "#wk–7",
        "straße-7",
        "café-7"
      })
  void aTablesIdIsNotSentAgainAfterAnyThreeChanges(String paid) throws IOException {
    List<UnaryOperator<String>> changes =
        List.of(
            id -> id,
            id -> id.toUpperCase(Locale.ROOT),
            id -> "#" + id,
            id -> id.replaceFirst("^[#*]+", ""),
            id -> id.replaceFirst("-", "–"),
            id -> id.replace('–', '-'),
            id -> new String(id.getBytes(StandardCharsets.UTF_8), Charset.forName("windows-1252")));
    Stream<String> changed = Stream.of(paid);
    for (int round = 0; round < 3; round++) {
      changed = changed.flatMap(id -> changes.stream().map(change -> change.apply(id))).distinct();
    }
    assertThat(read(List.of(paid), logOf(), Duration.ZERO)).containsExactly("sent " + paid);

    for (String id : changed.filter(id -> !id.equals(paid)).toList()) {
      assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst()).contains("id_conflict");
      assertThat(read(List.of(id, paid), logOf(), Duration.ZERO))
          .noneMatch(row -> row.startsWith("sent"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"po_1Nv0FGq9RKhg", "XkQpLmZrTwAb", "kR7xQ2", "run-bT7xKq-001", "#xKqP9"})
  void aRandomIdThatNoTableSentIsNotSentInCapitals(String paid) throws IOException {
    String small = paid.toLowerCase(Locale.ROOT);
    String titled =
        Pattern.compile("(?<![a-z])[a-z]")
            .matcher(small)
            .replaceAll(letter -> letter.group().toUpperCase(Locale.ROOT));

    for (String id : List.of(paid.toUpperCase(Locale.ROOT), small, titled)) {
      assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst()).contains("id_conflict");
    }
    assertThat(read(List.of(paid), logOf(paid), Duration.ZERO)).containsExactly("sent " + paid);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"windows-1252", "windows-1250", "windows-1251", "windows-1254", "x-MacRoman"})
  void aMisreadIdIsNotSentInAnotherLetterCase(String page) throws IOException {
    for (String paid : List.of("wk-müller-7", "wk-café-7", "wk-sõber-7", "wk-dvořák", "wk-зп-7")) {
      String misread = new String(paid.getBytes(StandardCharsets.UTF_8), Charset.forName(page));
      for (String id :
          List.of(misread.toUpperCase(Locale.ROOT), misread.toLowerCase(Locale.ROOT))) {
        assertThat(read(List.of(id), logOf(paid), Duration.ZERO).getFirst())
            .as("%s as %s", paid, id)
            .contains("id_conflict");
      }
    }
  }

  @Test
  void twoIdsInMixedCaseAreTwinsIfTheyShareAWorkerOrAnAccount() {
    var twins = new TwinLines();
    twins.add(2, "Wage-Jan-18", "Łukasz", "0012345");
    twins.add(3, "Wage-jan-18", "?ukasz", "12345");
    twins.add(4, "wAge-jan-18", "Ana", "777");

    assertThat(Stream.of("Wage-Jan-18", "Wage-jan-18", "wAge-jan-18"))
        .map(id -> Decision.of(id, "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null))
        .map(row -> twins.refusalOf(new Row.Send<>(0, row.id(), row)).isPresent())
        .containsExactly(true, true, false);
  }

  @Test
  void anIdInTwoUnicodeFormsIsLeftToTheLog() throws IOException {
    for (List<String> ids :
        List.of(List.of("zo\u00eb", "zoe\u0308"), List.of("zoe\u0308", "zo\u00eb"))) {
      assertThat(read(ids, logOf(), Duration.ZERO)).contains("sent zo\u00eb");
    }
  }

  @Test
  void aRowWithASlipHoldsBackNoSoundOne() throws IOException {
    assertThat(read(List.of("own-1\u00a0", "own-1"), logOf(), Duration.ZERO))
        .contains("sent own-1");
    assertThat(read(List.of("own-1\u00a0"), logOf("own-1"), Duration.ZERO))
        .containsExactly("sent own-1\u00a0");
  }

  @Test
  void noLookUpHasMoreIdsThanTheLogTakes() throws IOException {
    List<String> rows =
        read(
            IntStream.range(0, 12_000).mapToObj(String::valueOf).toList(),
            asked -> {
              assertThat(asked.size()).isLessThanOrEqualTo(10_000);
              return logOf("0011999").respeltAmong(asked);
            },
            Duration.ZERO);

    assertThat(rows.getLast()).contains("id_conflict", "0011999");
  }

  @Test
  void aRowWhoseAccountCannotBeReadHoldsUpNoOther() throws IOException {
    String unreadable = "01HZX3K9QW7RTB5NMC2VJD8GZB";
    List<String> ids = new ArrayList<>(List.of("01HZX3K9QW7RTB5NMC2VJD8FYA", unreadable));
    IntStream.range(0, 5000).forEach(n -> ids.add("id-" + n));
    ids.add(unreadable);

    List<String> rows =
        read(
            ids,
            asked ->
                asked.stream().limit(2).anyMatch(row -> row.id().equals(unreadable))
                    ? new Respelt(Set.of(), Map.of(), Set.of(unreadable))
                    : Respelt.NONE,
            Duration.ZERO);

    assertThat(List.of(rows.get(1), rows.getLast())).allMatch(row -> row.contains("\"retry\""));
    assertThat(rows).filteredOn(row -> row.startsWith("sent")).hasSize(ids.size() - 2);
  }

  @Test
  void uncheckedRowsAreAskedAboutAgainWhileTheyGetFewer() throws IOException {
    List<String> rows =
        read(
            List.of("a", "b", "c"),
            asked ->
                new Respelt(
                    asked.size() == 1 ? Set.of("c") : Set.of(),
                    Map.of(),
                    asked.stream().skip(1).map(Spelling::id).collect(Collectors.toSet())),
            Duration.ZERO);

    assertThat(rows).startsWith("sent a", "sent b").last().asString().contains("id_conflict");
  }

  @Test
  void noRowIsSentOnceALookUpHasFailed() throws IOException {
    List<String> rows =
        read(
            IntStream.range(0, 5000).mapToObj(i -> "id-" + i).toList(),
            ids -> {
              if (ids.getFirst().id().equals("id-2000")) {
                firstRowRead.join();
                throw Problem.unavailable("A lane has no leader.");
              }
              return Respelt.NONE;
            },
            Duration.ZERO);

    assertThat(rows).hasSize(5000).startsWith("sent id-0");
    assertThat(rows.stream().dropWhile(row -> row.startsWith("sent")))
        .isNotEmpty()
        .allMatch(row -> row.contains("\"retry\"") && row.contains("no leader"));
  }

  @Test
  void noRowIsSentIfALaterLookUpFailsBeforeTheFirstHasEnded() throws IOException {
    var failing = new CompletableFuture<Thread>();
    List<String> rows =
        read(
            IntStream.range(0, 5000).mapToObj(i -> "id-" + i).toList(),
            ids -> {
              if (ids.getFirst().id().equals("id-2000")) {
                failing.complete(Thread.currentThread());
                throw Problem.unavailable("A lane has no leader.");
              } else if (ids.getFirst().id().equals("id-0")) {
                assertThatCode(() -> failing.join().join()).doesNotThrowAnyException();
              }
              return Respelt.NONE;
            },
            Duration.ZERO);

    assertThat(rows)
        .hasSize(5000)
        .allMatch(row -> row.contains("\"retry\"") && row.contains("no leader"));
  }

  @Test
  void aLookUpIsRetriedButARefusedTokenIsNot() throws IOException {
    var calls = new AtomicInteger();
    Function<List<Spelling>, Respelt> busyOnce =
        ids -> {
          if (calls.incrementAndGet() == 1) {
            throw Problem.overloaded();
          }
          return logOf("'007").respeltAmong(ids);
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

  private static StandInLog logOf(String... logged) {
    return StandInLog.of(logged);
  }

  private List<String> read(List<String> ids, StandInLog log, Duration patience)
      throws IOException {
    return read(ids, new LoggedIds(log::among, log::respeltAmong, patience));
  }

  private List<String> read(
      List<String> ids, Function<List<Spelling>, Respelt> spellings, Duration patience)
      throws IOException {
    return read(ids, new LoggedIds(_ -> Set.of(), spellings, patience));
  }

  private List<String> read(List<String> ids, LoggedIds log) throws IOException {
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
              return Optional.empty();
            });
    List<String> seen = new ArrayList<>();
    try (var table = new DecisionTable(file, new TableOptions().with(Optional.empty()))) {
      var rows = new ResavedRows(table, log, conflicts);
      for (var row = rows.next(); row.isPresent(); row = rows.next()) {
        firstRowRead.complete(null);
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
