package org.tallyway.cli.control;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.cli.table.JudgedTable;
import org.tallyway.cli.table.TableKind;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.csv.Cells;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.UnusableFileException;

/** A table of workers' accounts. Other columns are passed over, so a payroll's own will do. */
final class WorkerList extends TableKind {
  private static final String WORKER = "worker";
  private static final List<String> COLUMNS = List.of(WORKER, ACCOUNT, "bank");

  private WorkerList(TableOptions.Given options) {
    super(options, COLUMNS);
  }

  /** A row that cannot be read stops it all, since its worker's link would lack an account. */
  static List<PassbookOrder> read(Path file, TableOptions.Given options) throws IOException {
    Map<String, List<PassbookOrder.Account>> byWorker = new LinkedHashMap<>();
    try (var table = new JudgedTable(file, new WorkerList(options))) {
      table.readAll(
          row -> {
            String worker = table.name(row, WORKER);
            require(!worker.isEmpty(), "worker is empty");
            // Two workers whom a spreadsheet has rounded to one number would share a link.
            if (table.mayBeRounded(WORKER, worker) && !options.literals().contains(worker)) {
              throw new UnusableFileException(
                  "no link was made, since line %s has the worker %s, which a spreadsheet may have rounded"
                      .formatted(row.line(), worker),
                  "Format the column as text, and enter it again. If it is right, give --literal="
                      + worker
                      + ".");
            }
            byWorker
                .computeIfAbsent(worker, _ -> new ArrayList<>())
                .add(
                    new PassbookOrder.Account(
                        table.account(row),
                        Optional.of(Cells.word(row.cell("bank"))).filter(bank -> !bank.isEmpty())));
          });
    }
    if (byWorker.isEmpty()) {
      throw new UnusableFileException("the table has no rows", "Give a row for each account.");
    }
    return byWorker.entrySet().stream()
        .map(each -> new PassbookOrder(each.getKey(), each.getValue()))
        .toList();
  }

  @Override
  protected String nothingDone() {
    return "no link was made";
  }

  /** A line is the header only if it has both columns that are needed. */
  @Override
  protected void checkHeader(CsvTable table) {}

  @Override
  protected int fewestCells() {
    return 2;
  }

  @Override
  protected List<String> names() {
    return COLUMNS;
  }

  @Override
  public String example() {
    return String.join(",", COLUMNS);
  }

  @Override
  public boolean isHeader(List<String> cells) {
    return known(cells).containsAll(List.of(WORKER, ACCOUNT));
  }

  @Override
  public boolean ignores(String heading) {
    return true;
  }

  @Override
  public boolean isRow(List<String> headings, List<String> cells) {
    return under(headings, cells, List.of(ACCOUNT)).anyMatch(cell -> !cell.isBlank());
  }

  /** A line of a true address has prose in the account's place, or too few cells. */
  @Override
  public boolean holdsValues(List<String> headings, List<String> cells) {
    return under(headings, cells, List.of(ACCOUNT))
        .filter(cell -> !isProse(cell))
        .anyMatch(
            cell -> cells.size() >= headings.size() || cell.chars().anyMatch(Character::isDigit));
  }

  private static boolean isProse(String cell) {
    return cell.contains(" ")
        && cell.chars().anyMatch(Character::isLowerCase)
        && !isIban(cell)
        && !cell.strip().matches("\\S*[0-9]\\S*");
  }
}
