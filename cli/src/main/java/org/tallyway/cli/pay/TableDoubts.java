package org.tallyway.cli.pay;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Ibans;

/**
 * The signs in one row that the whole table would be misread. A misread row uses up its id, so the
 * right file could not mend it. Each sign therefore refuses the file, and says the way on
 * (journal/a-table-is-judged-whole.md).
 */
record TableDoubts(TableOptions.Given options, Amounts amounts) {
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

  /** With an {@code amount} beside it, a row's two must agree. */
  void requireMinorUnits(CsvTable row) {
    String cell = row.cell(DecisionTable.AMOUNT_MINOR);
    if (row.cell(DecisionTable.AMOUNT).isBlank() && amounts.looksMajor(cell)) {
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
   * @param lastColumn empty if nothing is read from there
   */
  void requireEnd(CsvTable last, long line, Optional<String> lastColumn) {
    if (!options.whole()
        && last.endsInsideRow()
        && !last.repeatsHeader()
        && !(last.isAligned()
            && lastColumn.map(column -> isComplete(column, last.cells().getLast())).orElse(true))) {
      throw refusal(
          "line %s ends the file with no line break, so it may have been cut short".formatted(line),
          "If the file is still being copied, wait for the rest. If that row is as you mean it, add a line break, or give --whole.");
    }
  }

  /** Whether no longer cell of the column begins like this one. */
  private static boolean isComplete(String column, String cell) {
    return switch (column) {
      case "kind" -> DecisionTable.isKind(cell);
      case "currency" -> DecisionTable.isCurrency(cell);
      case "account" -> Ibans.isValid(Cells.word(cell).replace(" ", "").toUpperCase(Locale.ROOT));
      default -> false;
    };
  }

  private static UnusableFileException refusal(String cause, String wayOn) {
    return new UnusableFileException("nothing was issued, since " + cause, wayOn);
  }
}
