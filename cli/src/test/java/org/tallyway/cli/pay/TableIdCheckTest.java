package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;

@SuppressWarnings("NullAway.Init")
class TableIdCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "010042",
        "100000000000",
        "1000000000000020",
        "731504982211457823",
        "9007199254740993",
        "7.10",
        "7,10",
        "202701.10",
        ".5",
        "1 234 567",
        "+4915112345678",
        "-5",
        "(5)",
        "5%",
        "€5",
        "1 1/2",
        "12E3",
        "12e-3",
        "1.23457E+11",
        "1-12",
        "2027-01",
        "2027-0012",
        "2027-01-07",
        "1/7/2027",
        "07.01.27",
        "1/7/2027 9:30",
        "2027-01-07T09:30:00Z",
        "2027年1月7日",
        "01:12:00",
        "9:30 PM",
        "12-Jan",
        "12. Mrz",
        "12-ene",
        "12-set",
        "Jan-27",
        "MAR-01",
        "SEPT2",
        "12-janv-27",
        "March 4, 2027",
        "true",
        "'007",
        "=1",
        "wk-?ukasz",
        "wk-łukasz",
        "wk\u201101",
        "０１２"
      })
  void anIdThatASpreadsheetWouldChangeOrHasMadePassesOnlyIfItIsLogged(String id) {
    assertThatThrownBy(() -> check(List.of("pay-1", id)))
        .isInstanceOf(UnusableFileException.class)
        .hasMessageContaining("line 3");
    assertThatCode(() -> check(List.of("pay-1", id), id)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "10042",
        "99999999999",
        "wk01-000017",
        "pay_000101",
        "48211-000017",
        "Mark-12",
        "pay-12",
        "mar",
        "1/7/2027-3",
        "2027-01-07-w1",
        "#1001",
        "-Vx3k",
        "12EF",
        "wk01-müller",
        "May-000017",
        "2027-1042",
        "2027-45",
        "2027-01-1042",
        "4711/0815",
        "支払-17",
        "123e4567-e89b-12d3-a456-426614174000"
      })
  void anIdThatASpreadsheetLeavesAlonePasses(String id) {
    assertThatCode(() -> check(List.of(id))).doesNotThrowAnyException();
  }

  @Test
  void countedLongIdsAreLoggedNeitherRoundedNorWhole() {
    assertThatThrownBy(() -> check(List.of("1000000000000020", "1000000000000020")))
        .hasMessageContaining("12 digits");
    assertThatThrownBy(
            () -> check(List.of("1000000000000021", "1000000000000022"), "1000000000000020"))
        .hasMessageContaining("12 digits");
  }

  @Test
  void aRefusalNamesTheRowsThatMustKeepTheirIds() {
    assertThatThrownBy(
            () -> check(List.of("007", "pay-1", "008", "9", "010"), "007", "pay-1", "009"))
        .hasMessageContainingAll(
            "line 4, 008", "line 6, 010", "Do not rename the 3 rows", "lines 2 to 3, 5.")
        .hasMessageNotContaining("line 2,");
  }

  @Test
  void oneSuchIdIsFoundAtTheEndOfALongTable() {
    List<String> ids = IntStream.range(0, 5000).mapToObj(n -> "0" + n).toList();
    assertThatThrownBy(() -> check(ids, ids.subList(0, 4999).toArray(String[]::new)))
        .hasMessageContainingAll("line 5001, 04999", "lines 2 to 5000.");
  }

  @Test
  void aDryRunGivesEachSuchRowAnError() throws IOException {
    try (var table = table(List.of("pay-1", "007"))) {
      var rows = TableIdCheck.rowByRow(table, false);
      assertThat(rows.next().orElseThrow()).isInstanceOf(Row.Send.class);
      assertThat(rows.next().orElseThrow().toString()).contains("leading zeros", "--exact-ids");
    }
  }

  @Test
  void aTableThatIsCalledExactIsRefusedIfAllOfItsLongIdsMayBeRounded() {
    String round = "731504982211457000";
    Rule exact = TableIdCheck::requireUnrounded;
    assertThatThrownBy(() -> run(exact, List.of("007", round), "731504982211457823"))
        .hasMessageContainingAll("line 3", "rounded");
    assertThatCode(
            () -> {
              run(exact, List.of("007", round), round);
              run(exact, List.of(round, "731504982211457001"));
            })
        .doesNotThrowAnyException();
  }

  @Test
  void aDryRunFindsTwinsAmongIdsThatAreCalledExact() throws IOException {
    try (var table = table(List.of("010042", "10042", "010043"))) {
      Rows<Decision> rows = TableIdCheck.rowByRow(table, true);

      assertThat(rows.next().orElseThrow().toString()).contains("line 3 has this id");
      assertThat(rows.next().orElseThrow().toString()).contains("line 2 has this id");
      assertThat(rows.next().orElseThrow()).isInstanceOf(Row.Send.class);
    }
  }

  private interface Rule {
    void apply(TableIdCheck check) throws IOException;
  }

  private void check(List<String> ids, String... logged) throws IOException {
    run(TableIdCheck::require, ids, logged);
  }

  private void run(Rule rule, List<String> ids, String... logged) throws IOException {
    var log = StandInLog.of(logged);
    try (var table = table(ids)) {
      rule.apply(
          new TableIdCheck(table, new LoggedIds(log::among, log::respeltAmong, Duration.ZERO)));
    }
  }

  private DecisionTable table(List<String> ids) throws IOException {
    String text =
        ids.stream()
            .map(id -> '"' + id + "\",w1,pay,10.00,EUR,bank-0,NL91ABNA0417164300\n")
            .collect(
                Collectors.joining(
                    "", "id,worker,kind,amount,currency,bank,account\n", "12.50,,,,,,\n"));
    return new DecisionTable(
        Files.writeString(directory.resolve("week.csv"), text),
        new TableOptions().with(Optional.empty()));
  }
}
