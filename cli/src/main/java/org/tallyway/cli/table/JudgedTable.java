package org.tallyway.cli.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.csv.Cells;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.wire.InvalidException;

/**
 * A private copy of a table, which has been read once for what only the whole of it shows. So no
 * command acts on a table with a broken structure, or with one of the {@link TableDoubts}.
 */
public final class JudgedTable implements AutoCloseable {
  /** A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. */
  private static final Pattern ROUNDED = Pattern.compile("[1-9][0-9]{14}0+");

  private static final Pattern TOO_LONG_FOR_A_NUMBER = Pattern.compile("[0-9]{15,}[1-9]0*");
  private static final int DIGITS_KEPT = 15;

  /** After a space, quotation marks are read as text. */
  private static final Pattern PADDED_QUOTES =
      Pattern.compile("(?s)\\p{javaWhitespace}+\".*\"\\p{javaWhitespace}*");

  private final Snapshot file;
  private final TableKind kind;

  /** Those in which some cell has digits that only a column of text keeps. */
  private final Set<String> textColumns = new HashSet<>();

  public JudgedTable(Path path, TableKind kind) throws IOException {
    this(path, kind, _ -> {});
  }

  /**
   * @param survey sees each row during the first reading, after which the table may yet be refused
   */
  public JudgedTable(Path path, TableKind kind, Consumer<CsvTable> survey) throws IOException {
    this.kind = kind;
    file = new Snapshot(path);
    try {
      judge(survey);
    } catch (IOException | RuntimeException unusable) {
      file.close();
      throw unusable;
    }
  }

  private void judge(Consumer<CsvTable> survey) throws IOException {
    var doubts = new TableDoubts(kind);
    try (CsvTable whole = open()) {
      kind.checkHeader(whole);
      List<String> names = kind.names().stream().filter(whole::has).toList();
      long lastLine = 0;
      while (whole.advance()) {
        whole.requireOneRow(kind.fewestCells() + 1);
        doubts.refuseOtherHeader(whole);
        lastLine = whole.line();
        for (String column : names) {
          String cell = whole.cell(column);
          if (cell.length() > DIGITS_KEPT
              && TOO_LONG_FOR_A_NUMBER.matcher(cell.strip()).matches()) {
            textColumns.add(column);
          }
        }
        if (whole.isAligned() && !whole.repeatsHeader() && kind.isItem(whole)) {
          doubts.requireMinorUnits(whole);
          doubts.requireValues(whole, names);
        }
        survey.accept(whole);
      }
      file.requireAtRest(kind.nothingDone());
      doubts.requireEnd(whole, lastLine);
    }
  }

  /** Reads the copy once more. */
  public CsvTable open() throws IOException {
    return CsvTable.open(file.open(), file.size(), kind);
  }

  /** For a command that needs every row: one that {@code reader} refuses stops it all. */
  public void readAll(Consumer<CsvTable> reader) throws IOException {
    try (CsvTable row = open()) {
      while (row.advance()) {
        try {
          if (!row.repeatsHeader()) {
            row.requireWhole();
            reader.accept(row);
          }
        } catch (InvalidException unreadable) {
          throw new Failure(
              Exit.USAGE,
              "line " + row.line() + ": " + unreadable.getMessage(),
              "So " + kind.nothingDone() + ".");
        }
      }
    }
  }

  /** Whether a cell is what a spreadsheet makes of a long number, and no other shows otherwise. */
  public boolean mayBeRounded(String column, String cell) {
    return !textColumns.contains(column) && ROUNDED.matcher(cell).matches();
  }

  /** A cell that names something, such as an id or a worker. */
  public String name(CsvTable row, String column) {
    String cell = row.cell(column);
    if (PADDED_QUOTES.matcher(cell).matches()) {
      throw new InvalidException(
          column
              + " has a space before its quotation marks, which makes them part of it; delete the space");
    }
    return Cells.name(column, cell);
  }

  public String account(CsvTable row) {
    String cell = row.cell(TableKind.ACCOUNT).strip();
    if (mayBeRounded(TableKind.ACCOUNT, cell)) {
      throw new InvalidException(
          Cells.turnedIntoNumber(TableKind.ACCOUNT, cell).getMessage()
              + ", with a space among its digits if it is right");
    }
    return Cells.account(cell);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
