package org.tallyway.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.table.JudgedTable;
import org.tallyway.cli.table.OldOutcome;
import org.tallyway.cli.table.TableKind;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;

/** The old system's table of what it paid. Columns that are not compared are passed over. */
final class OldPayouts extends TableKind {
  private static final List<String> REQUIRED = List.of("id", "currency", "account", "outcome");

  record Row(String id, long amountMinor, String currency, String account, OldOutcome outcome) {}

  private OldPayouts(TableOptions.Given options) {
    super(
        options,
        Stream.concat(REQUIRED.stream(), Stream.of(AMOUNT, AMOUNT_MINOR, OldOutcome.RETURNED_MINOR))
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
    String currency = Cells.currency(table.cell("currency"));
    long amountMinor =
        table.has(AMOUNT_MINOR)
            ? amounts.minor(table.cell(AMOUNT_MINOR))
            : amounts.major(table.cell(AMOUNT), currency);
    return new Row(
        Decision.checkId(file.name(table, "id")),
        amountMinor,
        currency,
        file.account(table),
        OldOutcome.read(table.cell(OldOutcome.OUTCOME), table, amounts, amountMinor));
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
    return column.equals("outcome") ? OldOutcome.isWord(cell) : super.isComplete(column, cell);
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
    return under(headings, cells, List.of("outcome")).anyMatch(OldOutcome::isWord);
  }

  @Override
  public boolean holdsValues(List<String> headings, List<String> cells) {
    return cells.stream().anyMatch(Amounts::isNumber)
        && cells.stream().anyMatch(cell -> isCurrency(cell) || OldOutcome.isWord(cell));
  }
}
