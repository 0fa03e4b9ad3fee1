package org.tallyway.cli.table;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.UnusableFileException;

/**
 * The signs in one row that the whole table would be misread. A misread row uses up its id, or
 * gives a link that cannot be revoked. Each sign therefore refuses the file, and says the way on
 * (journal/a-table-is-judged-whole.md).
 */
record TableDoubts(TableKind kind, TableOptions.Given options, Amounts amounts) {
  /** As databases, data frames and people write an empty cell. Null and Nan are names. */
  private static final Set<String> WORDS_FOR_NOTHING =
      Set.of(
          "NULL",
          "null",
          "(null)",
          "(NULL)",
          "<null>",
          "<NULL>",
          "[NULL]",
          "\\N",
          "NaN",
          "nan",
          "NaT",
          "None",
          "none",
          "NONE",
          "nil",
          "<nil>",
          "undefined",
          "NA",
          "<NA>",
          "N/A",
          "n/a",
          "-",
          "–",
          "—");

  /** NA is also Namibia, and Naples. */
  private static final Set<String> PLACES = Set.of("payee_country", "payee_region");

  TableDoubts(TableKind kind) {
    this(kind, kind.options(), new Amounts(kind.options().mark()));
  }

  /** The rows below another header would be read by the first one's columns and units. */
  void refuseOtherHeader(CsvTable row) {
    if (!row.repeatsHeader() && kind.isOtherHeader(row)) {
      throw new UnusableFileException(
          "line " + row.line() + " looks like a second header, which differs from the first",
          "Put each table in a file of its own.");
    }
    if (row.endsWithHeader(kind.fewestCells(), parts -> !kind.holdsValues(List.of(), parts))) {
      throw new UnusableFileException(
          "line " + row.line() + " seems to end with a second header",
          "Put each table in a file of its own, or put quotation marks around a cell that holds the separator.");
    }
  }

  /** With an {@code amount} beside it, a row's two must agree. */
  void requireMinorUnits(CsvTable row) {
    String cell = row.cell(TableKind.AMOUNT_MINOR);
    if (row.cell(TableKind.AMOUNT).isBlank() && amounts.looksMajor(cell)) {
      throw refusal(
          "line %s has %s under amount_minor, so the column may not count cents"
              .formatted(row.line(), cell.strip()),
          "If it is in euros or another major unit, name it amount. If it counts cents, write each as bare digits, or give --decimal-mark if its marks only group thousands.");
    }
  }

  void requireValues(CsvTable row, List<String> columns) {
    for (String column : columns) {
      String word = row.cell(column).strip();
      if (WORDS_FOR_NOTHING.contains(word)
          && !options.literals().contains(word)
          && !(word.equals("NA") && PLACES.contains(column))) {
        throw refusal(
            "line %s has %s under %s, which may stand for an empty cell"
                .formatted(row.line(), word, column),
            "If it does, give --null='%1$s'. If it is the value that you mean, give --literal='%1$s'."
                .formatted(word));
      }
    }
  }

  /**
   * Call it at the file's end.
   *
   * @param line the last row's
   */
  void requireEnd(CsvTable last, long line) {
    Optional<String> lastColumn = kind.named(last.headingAt(last.width() - 1));
    if (!options.whole()
        && last.endsInsideRow()
        && !last.repeatsHeader()
        && !(last.isAligned()
            && lastColumn
                .map(column -> kind.isComplete(column, last.cells().getLast()))
                .orElse(true))) {
      throw refusal(
          "line %s ends the file with no line break, so it may have been cut short".formatted(line),
          "If the file is still being copied, wait for the rest. If that row is as you mean it, add a line break, or give --whole.");
    }
  }

  private UnusableFileException refusal(String cause, String wayOn) {
    return new UnusableFileException(kind.nothingDone() + ", since " + cause, wayOn);
  }
}
