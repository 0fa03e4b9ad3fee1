package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

@SuppressWarnings("NullAway.Init")
class DecisionTableTest {
  private static final String HEADER = "id,worker,kind,amount,currency,bank,account,reason\n";
  private static final String CLEAN =
      HEADER
          + """
          007,w-1,pay,1234.50,EUR,bank-3,0012345,"Zoë, ""the driver""\"
          008,w-2,clawback,1500,JPY,bank-0,DE89370400440532013000,
          009,w-3,pay,0.234,KWD,bank-1,00009,
          """;

  @TempDir Path directory;

  @Test
  void amountsFollowTheirCurrencyAndLeadingZerosSurvive() throws IOException {
    assertThat(decisions(CLEAN))
        .containsExactly(
            new Decision(
                "007",
                "w-1",
                Kind.PAY,
                123450,
                "EUR",
                "bank-3",
                "0012345",
                "Zoë, \"the driver\"",
                null,
                null),
            new Decision(
                "008",
                "w-2",
                Kind.CLAWBACK,
                1500,
                "JPY",
                "bank-0",
                "DE89370400440532013000",
                null,
                null,
                null),
            new Decision("009", "w-3", Kind.PAY, 234, "KWD", "bank-1", "00009", null, null, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", "|"})
  void aFileAsASpreadsheetSavesItGivesTheCleanFilesDecisions(String separator) throws IOException {
    String saved =
        """
        \uFEFFsep=;
        Payouts, week 1;;;;;;;;
        ;;;;;;;;
        ID;Worker ;KIND;Amount;Currency;Bank;Account;Reason;
        007;w-1;Pay;1.234,50 €;eur;Bank-3;'0012345;"Zoë, ""the driver""\";

        008;w-2;Claw-back;1\u00A0500;JPY;BANK-0;de89 3704 0044 0532 0130 00;;
        009;w-3; pay ;0,234;KWD;bank-1;="00009";;
        ;;;;;;;;
        """
            .replace(";", separator)
            .replace("\n", "\r\n");
    assertThat(decisions(saved)).isEqualTo(decisions(CLEAN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "12.5;EUR;1250",
        "12,5;EUR;1250",
        "0.07;EUR;7",
        "1.10;EUR;110",
        "12.5000;EUR;1250",
        "1,234.50;USD;123450",
        "$1,234.50;USD;123450",
        "1'234.50;CHF;123450",
        "1,23,456.00;INR;12345600",
        "1.234.567;JPY;1234567",
        "1500.00;JPY;1500",
        "0,125;KWD;125",
        "90071992547409.91;EUR;9007199254740991"
      })
  void anAmountWithOneReadingIsExact(String amount, String currency, long minor)
      throws IOException {
    assertThat(decisions(row(amount, currency, "A1")).getFirst().amountMinor()).isEqualTo(minor);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1.234;EUR;A1;ambiguous", "1,234;EUR;A1;ambiguous", "1.230;EUR;A1;ambiguous",
        "1,500;JPY;A1;ambiguous", "1,234;KWD;A1;ambiguous", "0.125;EUR;A1;more than 2 decimals",
        "12.5;JPY;A1;more than 0 decimals", "1.25E+02;EUR;A1;scientific", "1e3;EUR;A1;not a number",
        "-5;EUR;A1;above zero", "(5.00);EUR;A1;above zero", "5-;EUR;A1;above zero",
        "0;EUR;A1;above zero", "$5;EUR;A1;beside it", "5k;EUR;A1;beside it",
        "12 50;EUR;A1;not a number", "1,2,3;EUR;A1;not a number", ".;EUR;A1;not a number",
        "90071992547409.92;EUR;A1;too large", "5;XXX;A1;ISO 4217", "5;EUR;1.23457E+11;rounded",
        "5;EUR;123456789012345000;rounded"
      })
  void whatCouldBeMisreadIsRefusedWithItsCause(
      String amount, String currency, String account, String cause) throws IOException {
    assertThat(refusals(row(amount, currency, account)))
        .singleElement()
        .asString()
        .contains("\"line\":2", "\"invalid\"", cause);
  }

  @Test
  void noOtherAmountSettlesAPointInThreeDecimals() throws IOException {
    assertThat(refusals(row("1.234", "KWD", "A1") + "b,w,pay,2.50,EUR,bank-0,A2,\n"))
        .singleElement()
        .asString()
        .contains("\"line\":2", "ambiguous");
  }

  @Test
  void theUsersWordSettlesAnAmbiguousAmount() throws IOException {
    assertThat(rows(row("1.234", "EUR", "A1").getBytes(UTF_8), Optional.of(DecimalMark.COMMA)))
        .containsExactly(new Row.Send<>(2, "a", decisions(row("1234", "EUR", "A1")).getFirst()));
  }

  @Test
  void aBadRowIsNamedByItsLineAndHarmsNoOther() throws IOException {
    String file =
        "Week 1\n"
            + HEADER
            + """
            a,w,pay,1,EUR,bank-0,A1,"two
            lines"

            b,w,pay,12,50,EUR,bank-0,A1,
            c,w,pay,1,EUR,bank-0,A1,Zoë
            Total,,,14.50,,,,
            """;
    List<Row<Decision>> rows = rows(file.getBytes(ISO_8859_1), Optional.empty());
    assertThat(rows).hasSize(4).first().isInstanceOf(Row.Send.class);
    assertThat(rows.get(1).toString()).contains("\"line\":6", "9 cells");
    assertThat(rows.get(2).toString()).contains("\"line\":7", "not UTF-8");
    assertThat(rows.get(3).toString()).contains("\"line\":8", "total");
  }

  @Test
  void aFileWhoseStructureIsInDoubtGivesNoRowAtAll() {
    String row = "a,w,pay,1,EUR,bank-0,A1,\n";
    assertUnreadable((row + HEADER).getBytes(UTF_8), "line 1 looks like data");
    assertUnreadable(row.getBytes(UTF_8), "no header");
    assertUnreadable(CLEAN.getBytes(UTF_16), "not UTF-8");
    assertUnreadable(CLEAN.replace("reason", "bonus").getBytes(UTF_8), "unknown columns: bonus");
    assertUnreadable(CLEAN.replace("reason", "Amount").getBytes(UTF_8), "two columns");
    assertUnreadable(CLEAN.replace("kind", "ref").getBytes(UTF_8), "lacks columns: kind");
    assertUnreadable((HEADER + row + "\"" + row).getBytes(UTF_8), "line 3");
    assertUnreadable((HEADER + "\"" + row.repeat(20_000) + "\"").getBytes(UTF_8), "line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,worker,kind,amount_minor,currency,bank,account,reason",
        "\uFEFFworker,id,kind,amount,currency,bank,account,reason",
        "id;worker;kind;amount;currency;bank;account",
        "Nr,Fahrer,Art,Cent,Devise,Institut,Konto,Grund"
      })
  void aSecondHeaderThatDiffersRefusesTheFile(String header) {
    String joined = CLEAN + header + "\nb,w,pay,2050,EUR,bank-0,A1,\n";
    assertUnreadable(joined.getBytes(UTF_8), "line 5 looks like a second header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,worker,kind,amount_minor,currency,bank,account,reason",
        "id;worker;kind;amount_minor;currency;bank;account",
        "Nr,Fahrer,Art,Cent,Devise,Institut,Konto,Grund",
        "\nid,worker,kind,amount (1/100),currency,bank,account,reason",
        "\nid,worker,kind,amount 2027,currency,bank,account 2027,reason",
        "\nNr,Fahrer,Art,Betrag x100,Devise,Institut,Konto,Grund"
      })
  void aSecondHeaderIsSeenAtTheEndOfARowOrWithDigitsInIt(String header) {
    String joined = row("1", "EUR", "A1").strip() + header + "\nb,w,pay,2050,EUR,bank-0,A1,\n";
    assertUnreadable(joined.getBytes(UTF_8), "second header");
  }

  @Test
  void aRowWhoseCellsHaveSlippedIsNoHeader() throws IOException {
    assertThat(refusals(CLEAN + "b,Smith, John,pay,12.50,EUR,bank-0,A1,new bank, account\n"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,w,pay,1,EUR,bank-0,A1,\"week 1\nand tips\"",
        "a,\"Ann\nLee\",Py,\"1\n\",EUR,bank-0,A1,",
        "a,w,pay,1,EUR,bank-0,A1,\"Harbour",
        "a;w;pay;1;EUR;bank-0;A1;",
        "a,w,pay,125.50,,,,",
        "a,w,,125.50,EUR,,,"
      })
  void noRowAboveTheHeaderPassesForATitle(String row) {
    assertUnreadable((row + "\n" + CLEAN).getBytes(UTF_8), "line 1 looks like data");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"Payouts\nweek 1\",,,", "Pay,2027", "Total,,,1234.50,EUR", "Week 1; a; b; c; d"})
  void aTitleIsNoRow(String title) throws IOException {
    assertThat(decisions(title + "\n" + CLEAN)).isEqualTo(decisions(CLEAN));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Week 1\nFares 112,50, tips 8,00, tolls 3,20, bonus 1,80",
        "Shifts:\n4 Jan, 5 Jan, 6 Jan, 7 Jan, 8 Jan, 9 Jan, 10 Jan"
      })
  void aReasonMayHaveLinesWithManyCommas(String reason) throws IOException {
    assertThat(decisions(HEADER + "a,w,pay,1,EUR,bank-0,A1,\"" + reason + "\"\n"))
        .map(Decision::reason)
        .containsExactly(reason);
  }

  @Test
  void theSameHeaderAgainIsPassedOver() throws IOException {
    assertThat(decisions(CLEAN + "\uFEFF" + row("1", "EUR", "A1"))).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,w,pay,1,EUR,bank-0,A1,\"Harbour\nb,w,pay,2,EUR,bank-0,A2,screen 55\"\n",
        "a,w,pay,1,EUR,bank-0,A1,\"Harbour\rb,w,pay,2,EUR,bank-0,A2\"\r",
        "a,w,pay,1,EUR,bank-0,A1,\"Harbour\nb,w,pay,2,EUR\"\n",
        "a,\"w,pay,1,EUR,bank-0,A1,\nb,w\",pay,2,EUR,bank-0,A2,\n",
        "a,w,pay,1,EUR,bank-0,A1,\"Harbour\nb,w\",pay,2,EUR,bank-0,A2,\n"
      })
  void twoStrayQuotationMarksHideNoRow(String rows) {
    assertUnreadable((HEADER + rows).getBytes(UTF_8), "line 2 has a quoted cell");
  }

  @Test
  void aRowKeepsTheBytesThatEarlierReleasesPaid() throws IOException {
    Decision read =
        decisions(HEADER + "=\"07\",w,pay,1,EUR,bank-0,A1,\"trips, tips\r\nand 2 tolls, net\"\r\n")
            .getFirst();
    assertThat(read.id()).isEqualTo("=\"07\"");
    assertThat(read.reason()).isEqualTo("trips, tips\r\nand 2 tolls, net");
  }

  @Test
  void commasBetweenCellsDoNotMakeAPointADecimalMark() throws IOException {
    assertThat(refusals(row("250.000", "IQD", "A1") + "b,w,pay,750,IQD,bank-0,A2,\n"))
        .singleElement()
        .asString()
        .contains("\"line\":2", "ambiguous");
  }

  @ParameterizedTest
  @ValueSource(strings = {"E125UR", "EU 125 R", "+E125UR", "⁺125", "⁽125⁾"})
  void anUnclearAmountIsRefusedByName(String amount) throws IOException {
    assertThat(refusals(row(amount, "EUR", "A1")))
        .singleElement()
        .asString()
        .contains("amount " + amount, "beside it");
  }

  @ParameterizedTest
  @ValueSource(strings = {"¹", "₂", "①", "⒈", "½", "㎡", "ᵃ", "Ⅱ", "𝟏", "™", "⁺", "⁻", "₊", "🯱"})
  void aFootnoteMarkIsNoPartOfAnAmountOrAccount(String mark) throws IOException {
    assertThat(refusals(row("125" + mark, "EUR", "A1")))
        .singleElement()
        .asString()
        .contains("beside it");
    assertThat(refusals(row("1" + mark + "5", "EUR", "A1")))
        .singleElement()
        .asString()
        .contains("not a number");
    assertThat(refusals(row("125", "EUR", "A1" + mark)))
        .singleElement()
        .asString()
        .contains("account must");
    assertThat(decisions(row("１２５", "EUR", "Ａ１"))).isEqualTo(decisions(row("125", "EUR", "A1")));
  }

  private void assertUnreadable(byte[] content, String cause) {
    assertThatThrownBy(
            () ->
                new DecisionTable(save(content), new TableOptions().with(Optional.empty())).close())
        .isInstanceOf(UnusableFileException.class)
        .hasMessageContaining(cause);
  }

  private static String row(String amount, String currency, String account) {
    return HEADER + "a,w,pay,\"%s\",%s,bank-0,%s,\n".formatted(amount, currency, account);
  }

  private List<Decision> decisions(String content) throws IOException {
    assertThat(refusals(content)).isEmpty();
    return rows(content.getBytes(UTF_8), Optional.empty()).stream()
        .map(row -> ((Row.Send<Decision>) row).item())
        .toList();
  }

  private List<String> refusals(String content) throws IOException {
    return rows(content.getBytes(UTF_8), Optional.empty()).stream()
        .filter(row -> row instanceof Row.Settled)
        .map(Object::toString)
        .toList();
  }

  private List<Row<Decision>> rows(byte[] content, Optional<DecimalMark> mark) throws IOException {
    try (var table = new DecisionTable(save(content), new TableOptions().with(mark))) {
      return Stream.generate(table::next)
          .takeWhile(Optional::isPresent)
          .map(Optional::orElseThrow)
          .toList();
    }
  }

  private Path save(byte[] content) throws IOException {
    return Files.write(directory.resolve("payouts.csv"), content);
  }
}
