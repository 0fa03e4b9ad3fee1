package org.tallyway.cli.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.csv.UnusableFileException;
import picocli.CommandLine;

/** No slip in a list may give a worker a link to another's account. */
@SuppressWarnings("NullAway.Init")
class WorkerListTest {
  @TempDir private Path folder;

  @Test
  void noCutGivesAnAccountThatTheWholeListLacks() throws IOException {
    String whole = "worker,bank,account\nw-1,us,021000021/5550\nw-2,us,021000021/55501234\n";
    List<String> all = read(whole);
    int refused = 0;

    for (int end = 1; end < whole.length(); end++) {
      Optional<List<String>> some = tryToRead(whole.substring(0, end));
      some.ifPresent(rows -> assertThat(all).containsAll(rows));
      refused += some.isEmpty() ? 1 : 0;
    }
    assertThat(refused).isEqualTo(whole.length() - 2);
  }

  @Test
  void twoStrayQuotationMarksAnywhereLoseOrMixNoRow() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      List<String> columns = new ArrayList<>(List.of("worker", "account", "depot", "note"));
      Collections.shuffle(columns, random);
      String separator = random.nextBoolean() ? "," : ";";
      String strayIn = random.nextBoolean() ? "depot" : "note";
      int first = random.nextInt(5);
      int second = first + 1 + random.nextInt(5 - first);
      var text = new StringBuilder(String.join(separator, columns)).append('\n');
      for (int row = 0; row < 6; row++) {
        List<String> accounts = List.of("5550" + row, "acct_1Nv0F" + row, "5550 123" + row, "");
        var cells =
            Map.of(
                "worker",
                "w-" + row,
                "account",
                accounts.get(random.nextInt(accounts.size())),
                "depot",
                "North Gate",
                "note",
                "");
        boolean stray = row == first || row == second;
        text.append(
                columns.stream()
                    .map(column -> stray && column.equals(strayIn) ? "\"" : cells.get(column))
                    .collect(Collectors.joining(separator)))
            .append('\n');
      }

      assertThat(tryToRead(text.toString())).as("seed %s:%n%s", seed, text).isEmpty();
    }
  }

  @Test
  void norDoTwoWithAnyTextBesideThem() throws IOException {
    List<String> opening = List.of("\"", "\" ", "\"-", "\"left", "\" as above");
    List<String> closing = List.of("\"", "\" ", "12\"", " \"", "same\" ");
    List<String> accounts = List.of("5550", "not known yet", "", "DE89370400440532013000");
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      List<String> columns = new ArrayList<>(List.of("worker", "account", "depot", "note"));
      Collections.shuffle(columns, random);
      String separator = List.of(",", ";", "\t", ", ").get(random.nextInt(4));
      int first = random.nextInt(3);
      int second = first + 1 + random.nextInt(3 - first);
      var text = new StringBuilder(String.join(separator, columns)).append('\n');
      for (int row = 0; row < 4; row++) {
        String mark = (row == first ? opening : closing).get(random.nextInt(5));
        var cells =
            Map.of(
                "worker",
                "w-" + row,
                "account",
                accounts.get(random.nextInt(accounts.size())),
                "depot",
                "North Gate",
                "note",
                row == first || row == second ? mark : "");
        text.append(columns.stream().map(cells::get).collect(Collectors.joining(separator)));
        text.append(random.nextBoolean() ? "\n" : "\r\n");
      }

      assertThat(tryToRead(text.toString())).as("seed %s:%n%s", seed, text).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "worker,account,address\nw-1,A1,\"Main St 1\nApt 2, Berlin, Germany\"\n",
        "worker,address,account\nw-1,\"Main St 1, Apt 2\n10115 Berlin, Germany\",A1\n",
        "address,worker,account\n\"Main St 1\nBerlin\",w-1,A1\naddress,worker,account\n"
      })
  void anAddressOfTwoLinesOrARepeatedHeaderIsNoFault(String table) throws IOException {
    assertThat(read(table)).containsExactly("w-1 A1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "worker,account~w-1,A1~account,worker~A2,w-2~|second header",
        "worker,note,account~w-1,\",not known yet~w-2,\",A2~|hold other rows",
        "worker,note,account~w-1,\"~w-2,\",A2~|hold other rows",
        "worker,account~NULL,A1~NULL,A2~|may stand for an empty cell",
        "worker,account~w-1,N/A~|may stand for an empty cell",
        "worker,account~12345678901234500,A1~12345678901234500,A2~|may have rounded",
        "worker,account~w-1,12345678901234500~|has rounded",
        "worker,account~|no rows"
      })
  void aDoubtRefusesTheWholeList(String table, String cause) {
    assertThatThrownBy(() -> read(table.replace('~', '\n'))).hasMessageContaining(cause);
  }

  @Test
  void eachDoubtHasAWayOn() throws IOException {
    assertThat(
            read("worker,bank,account\nNone,NULL,A1", "--literal=None", "--null=NULL", "--whole"))
        .containsExactly("None A1");
  }

  private Optional<List<String>> tryToRead(String table) throws IOException {
    try {
      return Optional.of(read(table));
    } catch (UnusableFileException | Failure refused) {
      return Optional.empty();
    }
  }

  private List<String> read(String table, String... options) throws IOException {
    return WorkerList.read(
            Files.writeString(folder.resolve("workers.csv"), table),
            CommandLine.populateCommand(new TableOptions(), options).with(Optional.empty()))
        .stream()
        .flatMap(
            order -> order.accounts().stream().map(its -> order.worker() + " " + its.account()))
        .toList();
  }
}
