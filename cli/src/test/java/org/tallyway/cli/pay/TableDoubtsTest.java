package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.csv.DecimalMark;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Problem;
import picocli.CommandLine;

@SuppressWarnings("NullAway.Init")
class TableDoubtsTest {
  private static final String HEADER = "id,worker,kind,amount,currency,bank,account";
  private static final String ROW = "a,w,pay,12.50,EUR,bank-0,NL91ABNA0417164300";

  @TempDir Path directory;

  @Test
  void noCutOfATableGivesARowThatTheWholeTableLacks() throws IOException {
    List<List<String>> lines =
        Stream.of(
                HEADER + ",ref,replaces,payee_name,reason",
                "wk-101,w-11,hold,125.50,EUR,bank-12,NL91ABNA0417164300,wk-17,,Ann Lee,",
                "wk-102,w-12,pay,1310.25,USD,bank-14,123456780/5550003333,,wk-18,Bo Li,tips")
            .map(line -> List.of(line.split(",", -1)))
            .toList();
    var random = new Random(1);
    for (int last = 0; last < lines.getFirst().size(); last++) {
      List<Integer> order =
          new ArrayList<>(IntStream.range(0, lines.getFirst().size()).boxed().toList());
      Collections.shuffle(order, random);
      Collections.swap(order, order.indexOf(last), order.size() - 1);
      String text =
          lines.stream()
              .map(
                  cells ->
                      order.stream().map(cells::get).collect(Collectors.joining(",", "", "\r\n")))
              .collect(Collectors.joining());
      List<Decision> whole = decisions(text);
      assertThat(whole).hasSize(2);

      for (int length = 1; length < text.length(); length++) {
        assertThat(whole)
            .as(text.substring(0, length))
            .containsAll(unlessRefused(text.substring(0, length)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"''|''", ",reason|,\"tips, week 1\"", ",|,", ",Remarks|,any"})
  void aLastRowThatCannotBeLongerNeedsNoLineBreak(String heading, String cell) throws IOException {
    String text = HEADER + heading + "\n" + ROW + cell;

    assertThat(decisions(text, "--ignore-column", "remarks"))
        .hasSize(1)
        .isEqualTo(decisions(text + "\n", "--ignore-column", "remarks"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {",payee_name|,Ann Le", ",ref|,", ",reason|,", ",reason,ref|,\"tips\""})
  void anyOtherNeedsAPersonsWord(String heading, String cell) throws IOException {
    String text = HEADER + heading + "\n" + ROW + cell;

    assertRefused(text, "line 2", "no line break", "--whole");
    assertThat(decisions(text, "--whole")).isEqualTo(decisions(text + "\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"125.50", "125.5", "\"125,50\"", "1200.00", "1.000", "€80", "80 EUR"})
  void oneAmountInMajorUnitsRefusesATableOfMinorOnes(String amount) {
    assertRefused(minor("1200") + ROW.replace("12.50", amount) + "\n", "line 3", "name it amount");
  }

  @Test
  void minorUnitsMayBeGroupedOrWrittenAsFloats() throws IOException {
    for (String amount : List.of("1250", "1250.0", "1 250", "\"1,250\"")) {
      try (var table =
          new DecisionTable(
              save(minor(amount)), new TableOptions().with(Optional.of(DecimalMark.POINT)))) {
        assertThat(sent(table)).isEqualTo(decisions(HEADER + "\n" + ROW));
      }
    }
    assertThat(decisions(HEADER + ",amount_minor\n" + ROW + ",1250.00\n")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "ref,NULL",
    "ref,-",
    "replaces,\\N",
    "payee_name,None",
    "descriptor,nan",
    "payee_bank,NA"
  })
  void aWordForNothingIsReadOnlyAsAPersonSays(String column, String word) throws IOException {
    String text = HEADER + "," + column + "\n" + ROW + "," + word + "\n";

    assertRefused(text, "line 2", word + " under " + column, "--null", "--literal");
    assertThat(decisions(text, "--null=" + word)).isEqualTo(decisions(HEADER + "\n" + ROW));
  }

  @Test
  void aWordThatIsMeantStaysText() throws IOException {
    String text = HEADER + "\n" + ROW.replace(",w,", ",NULL,");
    assertRefused(text, "under worker");
    assertThat(decisions(text, "--literal", "NULL")).map(Decision::worker).containsExactly("NULL");
    assertThat(decisions(text, "--null", "NULL")).isEmpty();

    assertThat(
            decisions(
                HEADER
                    + ",reason,payee_name,payee_town,payee_country\n"
                    + ROW
                    + ",N/A,Null,Windhoek,NA\n"))
        .map(Decision::reason)
        .containsExactly("N/A");
  }

  @Test
  void aFormulasErrorIsNoPayeesName() throws IOException {
    assertThat(decisions(HEADER + ",payee_name\n" + ROW + ",#N/A\n")).isEmpty();
  }

  @Test
  void aFurtherColumnIsIgnoredOnRequestAndRowNumbersAlways() throws IOException {
    List<Decision> clean = decisions(HEADER + "\n" + ROW);
    String remarked = "Internal remarks," + HEADER + "\nNULL," + ROW;
    assertRefused(remarked, "Internal remarks", "--ignore-column");

    assertThat(decisions(remarked, "--ignore-column", "internal_remarks")).isEqualTo(clean);
    assertThat(decisions("," + HEADER + "\n0," + ROW)).isEqualTo(clean);
    assertThat(decisions("," + HEADER + "\nvoid," + ROW)).isEmpty();
    assertThat(decisions("," + HEADER + "\nvoid," + ROW, "--ignore-column", "")).isEqualTo(clean);
  }

  @Test
  void anIgnoredColumnHidesNoRow() {
    String text = HEADER + ",note\n" + ROW + ",\"Harbour\n" + ROW + ",screen 55\"\n";

    assertThatThrownBy(() -> decisions(text, "--ignore-column", "note"))
        .hasMessageContaining("seems to hold other rows");
  }

  @Test
  void theRowsAreThoseThatWereJudgedWhateverBecomesOfTheFile() throws IOException {
    String text = HEADER + "\n" + (ROW + "\n").repeat(5000);
    try (var table = table(text)) {
      save(text.replace("12.50", "99.50"));

      assertThat(sent(table)).hasSize(5000).allMatch(row -> row.amountMinor() == 1250);
    }
  }

  @Test
  void rowsThatNameAnAbsentDecisionAreCounted() throws IOException {
    var log = StandInLog.of("logged");
    String rows =
        Stream.of("", "a", "logged", "typo", "0")
            .map(ref -> ROW + "," + ref + "\n")
            .collect(Collectors.joining());
    try (var table = table(HEADER + ",ref\n" + rows)) {
      var check =
          new TableIdCheck(table, new LoggedIds(log::among, log::respeltAmong, Duration.ZERO));

      assertThat(check.absentRefs().orElseThrow()).contains(": 2, first line 5 with typo");
    }
  }

  private static String minor(String amount) {
    return HEADER.replace("amount", "amount_minor") + "\n" + ROW.replace("12.50", amount) + "\n";
  }

  private void assertRefused(String text, String... words) {
    assertThatThrownBy(() -> table(text).close())
        .isInstanceOf(UnusableFileException.class)
        .hasMessageContainingAll(words);
  }

  private List<Decision> unlessRefused(String text) throws IOException {
    try {
      return decisions(text);
    } catch (UnusableFileException refused) {
      return List.of();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "amount, 12550, 40, 12000, true",
    "amount, 12550.0, 5, 40000, true",
    "amount, 12550.00, 40, 12000, false",
    "amount_minor, 1255000, 40, 12000, false",
    "amount, 125, 40, 12000, false",
    "amount, 2500, 40, 12000, false",
    "amount, 12550, 4, 12000, false",
    "amount, 12550, 40, 0, false",
    "amount, 12550, 40, -1, false"
  })
  void wholeAmountsFarAboveWhatTheirAccountsHaveHadMayBeCents(
      String heading, String amount, int rows, long earlierMinor, boolean refused)
      throws IOException {
    String text =
        IntStream.range(0, rows)
            .mapToObj(n -> "wk-%s,w,pay,%s,EUR,bank-0,A%1$s\n".formatted(n, amount))
            .collect(Collectors.joining("", HEADER.replace("amount", heading) + "\n", ""));
    var check =
        new UnitCheck(
            row -> {
              if (earlierMinor < 0) {
                throw Problem.unavailable("There is no index.");
              }
              return earlierMinor == 0
                  ? List.of()
                  : List.of(earlier(row, earlierMinor), earlier(row, 500));
            });

    try (var table = table(text)) {
      if (refused) {
        assertThatThrownBy(() -> check.require(table))
            .isInstanceOf(UnusableFileException.class)
            .hasMessageContainingAll("may count cents", "line 2", "amount_minor");
      } else {
        check.require(table);
        assertThat(sent(table)).hasSize(rows);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', EUR, true",
    "-12550, EUR, true",
    "n/a, EUR, true",
    "1.50, EUR, false",
    "12550, JPY, false"
  })
  void onlyDecimalsOrACurrencyWithoutThemRuleOutCents(String odd, String currency, boolean refused)
      throws IOException {
    String text =
        IntStream.range(0, 9)
            .mapToObj(
                n ->
                    "wk-%s,w,pay,%s,%s,bank-0,A%1$s\n"
                        .formatted(n, n == 4 ? odd : "12550", currency))
            .collect(Collectors.joining("", HEADER + "\n", ""));
    var check = new UnitCheck(row -> List.of(earlier(row, 100)));

    try (var table = table(text)) {
      if (refused) {
        assertThatThrownBy(() -> check.require(table)).hasMessageContaining("may count cents");
      } else {
        check.require(table);
        assertThat(sent(table)).hasSize(9);
      }
    }
  }

  private static Decision earlier(Decision row, long minor) {
    return Decision.of(
        "old", "w", Kind.PAY, minor, row.currency(), row.bank(), row.account(), null, null, null);
  }

  private List<Decision> decisions(String text, String... options) throws IOException {
    try (var table = table(text, options)) {
      return sent(table);
    }
  }

  private static List<Decision> sent(DecisionTable table) {
    return Stream.generate(table::next)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .flatMap(
            row -> row instanceof Row.Send<Decision> send ? Stream.of(send.item()) : Stream.empty())
        .toList();
  }

  private DecisionTable table(String text, String... options) throws IOException {
    return new DecisionTable(
        save(text),
        CommandLine.populateCommand(new TableOptions(), options).with(Optional.empty()));
  }

  private Path save(String text) throws IOException {
    return Files.writeString(directory.resolve("payday.csv"), text);
  }
}
