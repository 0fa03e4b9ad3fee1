package org.tallyway.cli.records;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.table.JudgedTable;
import org.tallyway.cli.table.TableKind;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;

/** The old system's table of what it paid. Columns that are not compared are passed over. */
final class OldPayouts extends TableKind {
  private static final List<String> REQUIRED = List.of("id", "currency", "account", "outcome");
  private static final List<String> OUTCOMES = List.of("paid", "rejected", "returned", "pending");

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

  private OldPayouts(TableOptions.Given options) {
    super(
        options,
        Stream.concat(REQUIRED.stream(), Stream.of(AMOUNT, AMOUNT_MINOR, "returned_minor"))
            .toList());
  }

  /** A row that cannot be read stops it all, since a list without it could show no difference. */
  static List<Row> read(Path file, TableOptions.Given options) throws IOException {
    List<Row> rows = new ArrayList<>();
    var amounts = new Amounts(options.mark());
    try (var table = new JudgedTable(file, new OldPayouts(options))) {
      table.readAll(row -> rows.add(rowOf(table, row, amounts)));
    }
    return rows;
  }

  private static Row rowOf(JudgedTable file, CsvTable table, Amounts amounts) {
    String currency = Cells.word(table.cell("currency")).toUpperCase(Locale.ROOT);
    String outcome = Columns.key(table.cell("outcome"));
    require(OUTCOMES.contains(outcome), "outcome must be paid, rejected, returned or pending");
    String part = table.cell("returned_minor");
    return new Row(
        Decision.checkId(file.name(table, "id")),
        table.has("amount_minor")
            ? amounts.minor(table.cell("amount_minor"))
            : amounts.major(table.cell("amount"), currency),
        currency,
        file.account(table),
        outcome,
        table.has("returned_minor")
            ? OptionalLong.of(part.isBlank() ? 0 : amounts.minor(part))
            : OptionalLong.empty());
  }

  @Override
  protected String nothingDone() {
    return "nothing was compared";
  }

  @Override
  protected void checkHeader(CsvTable table) {
    if (!REQUIRED.stream().allMatch(table::has)
        || !(table.has(AMOUNT) || table.has(AMOUNT_MINOR))) {
      throw new Failure(
          Exit.USAGE,
          "the header lacks a column",
          "Give id, amount, currency, account and outcome.");
    }
  }

  @Override
  protected int fewestCells() {
    return REQUIRED.size();
  }

  @Override
  protected List<String> names() {
    return List.of("id", ACCOUNT);
  }

  @Override
  protected boolean isComplete(String column, String cell) {
    return column.equals("outcome")
        ? OUTCOMES.contains(Columns.key(cell))
        : super.isComplete(column, cell);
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
    return cells.stream().anyMatch(Amounts::isNumber)
        && cells.stream()
            .anyMatch(cell -> isCurrency(cell) || OUTCOMES.contains(Columns.key(cell)));
  }
}
