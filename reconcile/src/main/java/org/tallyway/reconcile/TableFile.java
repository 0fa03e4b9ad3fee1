package org.tallyway.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.reconcile.TableLayout.Role;

/** A statement's CSV file in UTF-8, whose rows can be gone through any number of times. */
final class TableFile {
  private final Path file;
  private final Columns columns;
  private final List<String> header;
  private final Fingerprint content = new Fingerprint();
  private final BitSet filled = new BitSet();
  private final List<String> firstPayment = new ArrayList<>();

  /**
   * @param explained by their keys, the headings that the manual may not list
   */
  TableFile(Path file, Map<String, Role> explained) throws IOException {
    this.file = file;
    columns = new StatementColumns(explained);
    try (CsvTable table = CsvTable.open(file, columns)) {
      header = IntStream.range(0, table.width()).mapToObj(table::headingAt).toList();
    }
    forEach(this::survey);
  }

  private boolean survey(CsvTable row) {
    List<String> cells = row.cells();
    content.add(String.join("\n", cells));
    if (firstPayment.isEmpty() && cells.stream().anyMatch(StatementColumns::holdsReference)) {
      firstPayment.addAll(cells);
    }
    int[] more =
        IntStream.range(0, cells.size())
            .filter(at -> !filled.get(at) && !cells.get(at).isBlank())
            .toArray();
    if (more.length > 0 && isTransfer(row)) {
      IntStream.of(more).forEach(filled::set);
    }
    return true;
  }

  private static boolean isTransfer(CsvTable row) {
    String text = String.join(Booking.NEXT_FIELD, row.cells());
    return StatementColumns.holdsReference(text)
        || ((row.isAligned() || row.differsByLastSeparator())
            && BankWords.likelyLabel(text).isEmpty());
  }

  /** The same for any file with these rows. */
  long id() {
    return content.id();
  }

  /** Whether any transfer has something in a column. */
  boolean isFilled(int place) {
    return filled.get(place);
  }

  List<String> header() {
    return header;
  }

  /** Visits the rows while the visitor says to go on. A repeated header is passed over. */
  void forEach(Predicate<CsvTable> visitor) throws IOException {
    try (CsvTable rows = CsvTable.open(file, columns)) {
      while (rows.advance()) {
        rows.requireOneRow(Integer.MAX_VALUE);
        if (rows.repeatsHeader()) {
          continue;
        }
        if (isOtherHeader(rows)) {
          throw new UnusableFileException(
              "line " + rows.line() + " is a second header, which differs from the first",
              "Put each table in a file of its own.");
        }
        if (!visitor.test(rows)) {
          return;
        }
      }
    }
  }

  /** The cells of the first row that has a reference; none if no row has. */
  List<String> firstPayment() {
    return firstPayment;
  }

  private boolean isOtherHeader(CsvTable row) {
    return row.endsWithHeader(
            Columns.FEWEST - 1,
            cells -> columns.known(cells).stream().anyMatch(StatementColumns.AMOUNTS::contains))
        || (row.cells().stream().noneMatch(Amounts::isNumber) && row.isHeader());
  }
}
