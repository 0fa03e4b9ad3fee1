package org.tallyway.cli.records;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;

/** The old system's table of what it paid. Columns that are not compared are passed over. */
final class OldPayouts implements Columns {
  private static final List<String> REQUIRED = List.of("id", "currency", "account", "outcome");
  private static final List<String> OUTCOMES = List.of("paid", "rejected", "returned", "pending");
  private static final Map<String, String> BY_KEY =
      Stream.concat(REQUIRED.stream(), Stream.of("amount", "amount_minor", "returned_minor"))
          .collect(Collectors.toMap(Columns::key, name -> name));

  /**
   * @param returnedMinor the part of a paid one that came back, if the table has that column
   */
  record Row(
      String id,
      long amountMinor,
      String currency,
      String account,
      String outcome,
      OptionalLong returnedMinor) {}

  private OldPayouts() {}

  /** A row that cannot be read stops it all, since a list without it could show no difference. */
  static List<Row> read(Path file, Amounts amounts) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (CsvTable table = CsvTable.open(file, new OldPayouts())) {
      if (!REQUIRED.stream().allMatch(table::has)
          || !(table.has("amount") || table.has("amount_minor"))) {
        throw new Failure(
            Exit.USAGE,
            "the header lacks a column",
            "Give id, amount, currency, account and outcome.");
      }
      while (table.advance()) {
        try {
          rows.add(rowOf(table, amounts));
        } catch (InvalidException unreadable) {
          throw new Failure(
              Exit.USAGE,
              "line " + table.line() + ": " + unreadable.getMessage(),
              "Nothing was compared.");
        }
      }
    }
    return rows;
  }

  private static Row rowOf(CsvTable table, Amounts amounts) {
    table.requireWhole();
    String currency = Cells.word(table.cell("currency")).toUpperCase(Locale.ROOT);
    String outcome = Columns.key(table.cell("outcome"));
    require(OUTCOMES.contains(outcome), "outcome must be paid, rejected, returned or pending");
    String part = table.cell("returned_minor");
    return new Row(
        Decision.checkId(Cells.name("id", table.cell("id"))),
        table.has("amount_minor")
            ? amounts.minor(table.cell("amount_minor"))
            : amounts.major(table.cell("amount"), currency),
        currency,
        Cells.account(table.cell("account")),
        outcome,
        table.has("returned_minor")
            ? OptionalLong.of(part.isBlank() ? 0 : amounts.minor(part))
            : OptionalLong.empty());
  }

  @Override
  public Optional<String> named(String heading) {
    return Optional.ofNullable(BY_KEY.get(Columns.key(heading)));
  }

  @Override
  public String example() {
    return "id,amount,currency,account,outcome";
  }

  @Override
  public boolean ignores(String heading) {
    return true;
  }

  @Override
  public boolean isRow(List<String> headings, List<String> cells) {
    return under(headings, cells, List.of("outcome"))
        .map(Columns::key)
        .anyMatch(OUTCOMES::contains);
  }

  @Override
  public boolean holdsValues(List<String> headings, List<String> cells) {
    return isRow(headings, cells);
  }
}
