package org.tallyway.csv;

import static org.tallyway.csv.Columns.filled;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.tallyway.runtime.text.Terminal;

/**
 * Where a CSV file's table starts, and what separates its cells. Both follow from the header: the
 * first line that, split at one of the usual separators, names enough known columns. A table about
 * something else may stand above it, if its kind of file allows one.
 *
 * @param offset characters before the header
 * @param line the header's, from 1
 */
record Layout(CSVFormat format, int offset, long line) {
  /** How far down the header may be. */
  static final int HEAD_CHARS = 64 << 10;

  private static final int MAX_ROW_LINES = 100;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern LINE = Pattern.compile("[^\\r\\n]*+(\\r\\n|\\r|\\n|$)");
  private static final Pattern VALUE = Pattern.compile("[0-9]{4}|[0-9][.,][0-9]");

  private static final String ZIP = "PK\3\4";

  static Layout find(String head, Columns columns) {
    if (head.startsWith(ZIP)) {
      throw new UnusableFileException(
          "the file is a ZIP archive or a workbook",
          "Unpack an archive, and give each file in it. Save a workbook as \"CSV UTF-8\".");
    }
    List<MatchResult> found =
        LINE.matcher(head)
            .region(head.startsWith("\uFEFF") ? 1 : 0, head.length())
            .results()
            .toList();
    List<String> lines = found.stream().map(MatchResult::group).toList();
    for (int at = 0; at < lines.size(); at++) {
      Optional<CSVFormat> format = headerFormat(lines.get(at), columns);
      if (format.isPresent() && !headsSummary(lines, at, format.get(), columns)) {
        List<String> header = cells(lines.get(at), format.get());
        refuseData(lines.subList(0, at), format.get(), header, columns);
        return new Layout(format.get(), found.get(at).start(), at + 1L);
      }
    }
    throw head.contains("\0")
        ? new UnusableFileException("the file is not UTF-8 text", CsvTable.SAVE_AS_UTF_8)
        : new UnusableFileException(
            whyNoHeader(lines, columns),
            "Start it with a line that names the columns, such as " + columns.example() + ".");
  }

  private static Optional<CSVFormat> headerFormat(String line, Columns columns) {
    return SEPARATORS.stream()
        .map(separator -> format(separator, line))
        .filter(format -> !line.contains("\0") && isHeader(cells(line, format), columns))
        .findFirst();
  }

  /**
   * A line such as "Account;123456;Currency;EUR;Date;2027-01-04" holds values, and is no header.
   */
  private static boolean isHeader(List<String> cells, Columns columns) {
    return cells.stream().filter(cell -> VALUE.matcher(cell).find()).count() <= 1
        && columns.isHeader(cells);
  }

  /** Whether a header has one row, such as the day's totals, and then a different header. */
  private static boolean headsSummary(
      List<String> lines, int at, CSVFormat format, Columns columns) {
    List<String> next =
        lines.stream()
            .skip(at + 1L)
            .filter(line -> filled(cells(line, format)) > 1)
            .limit(2)
            .toList();
    return next.size() == 2
        && columns.mayBeInOtherTable(cells(lines.get(at), format), cells(next.getFirst(), format))
        && !next.getLast().strip().equals(lines.get(at).strip())
        && headerFormat(next.getLast(), columns).isPresent();
  }

  private static String whyNoHeader(List<String> lines, Columns columns) {
    String problem = "the file has no header";
    int mostKnown = 0;
    for (int at = 0; at < lines.size(); at++) {
      String line = lines.get(at);
      for (char separator : SEPARATORS) {
        List<String> cells = cells(line, format(separator, line));
        int known = columns.known(cells).size();
        if (known > mostKnown && cells.size() > 1 && !VALUE.matcher(line).find()) {
          mostKnown = known;
          problem = tooFewKnown(at + 1, cells, columns);
        }
      }
    }
    return problem;
  }

  private static String tooFewKnown(int line, List<String> cells, Columns columns) {
    return Terminal.printable(
        "line %s names too few known columns to be the header; not known: %s"
            .formatted(
                line,
                cells.stream()
                    .filter(cell -> !cell.isBlank() && columns.named(cell).isEmpty())
                    .collect(Collectors.joining(", "))));
  }

  /** Whether a line would be taken for a header, with any separator. */
  static boolean isHeader(String line, Columns columns) {
    return headerFormat(line, columns).isPresent();
  }

  /** Spaces beside a cell are its text, unless the header shows that they pad the separator. */
  private static CSVFormat format(char separator, String header) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(header.contains(separator + " "))
        .get();
  }

  /** Sorting a sheet with its header moves rows above it. They must not pass for a title. */
  private static void refuseData(
      List<String> above, CSVFormat format, List<String> header, Columns columns) {
    List<String> headings = List.of();
    for (int i = 0; i < above.size(); i++) {
      String line = above.get(i);
      List<String> cells = rowAt(above, i, format);
      boolean otherRow = !headings.isEmpty() && columns.mayBeInOtherTable(headings, cells);
      if (filled(cells) <= 1) {
        headings = List.of();
      } else if (!VALUE.matcher(line).find()) {
        headings = columns.known(cells).isEmpty() ? List.of() : cells;
      }
      boolean data =
          columns.isData(line, filled(cells), filled(header))
              || columns.isRow(header, cells)
              || splits(line).anyMatch(parts -> columns.isRow(header, parts));
      if (data && !otherRow) {
        throw new UnusableFileException(
            "line " + (i + 1) + " looks like data, and stands above the header",
            "Move it below the header, or delete it.");
      }
    }
  }

  /** A quoted cell may run on into the next lines, or never end. */
  private static List<String> rowAt(List<String> lines, int at, CSVFormat format) {
    List<String> cells = cells(lines.get(at), format);
    if (cells.isEmpty()) {
      cells =
          cells(
              String.join("", lines.subList(at, Math.min(at + MAX_ROW_LINES, lines.size()))),
              format);
    }
    return cells.isEmpty() ? split(lines.get(at), format.getDelimiterString()) : cells;
  }

  /** A line's parts at each usual separator that it has, whatever its quoting. */
  static Stream<List<String>> splits(String line) {
    return SEPARATORS.stream()
        .filter(separator -> line.indexOf(separator) >= 0)
        .map(separator -> split(line, separator.toString()));
  }

  static List<String> split(String line, String separator) {
    return List.of(line.replace("\"", "").split(Pattern.quote(separator), -1));
  }

  private static List<String> cells(String line, CSVFormat format) {
    try (CSVParser parser = CSVParser.parse(line, format)) {
      return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
    } catch (IOException | UncheckedIOException strayQuote) {
      return List.of();
    }
  }
}
