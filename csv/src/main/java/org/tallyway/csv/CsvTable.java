package org.tallyway.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Halt;

/** The rows below a CSV file's header, one at a time. Empty rows are passed over. */
public final class CsvTable implements AutoCloseable {
  static final String SAVE_AS_UTF_8 = "Save it as \"CSV UTF-8\".";

  /** Keeps a quotation mark that is never closed from reading the whole file into one cell. */
  private static final int MAX_ROW_CHARS = 256 << 10;

  private static final Pattern AS_IN_PROSE = Pattern.compile("[,;|] |(?<=[0-9]),[0-9]{2}\\b");

  private final Columns columns;
  private final Layout layout;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> headings;
  private final Map<String, List<Integer>> places = new HashMap<>();
  private final List<String> unknown = new ArrayList<>();
  private List<String> cells = List.of();
  private long line;
  private long rowChars;
  private char lastChar;

  private CsvTable(Reader in, int headChars, Columns columns) throws IOException {
    this.columns = columns;
    in.mark(headChars + 1);
    char[] head = new char[headChars];
    layout = Layout.find(new String(head, 0, Math.max(0, in.read(head))), columns);
    in.reset();
    Halt.check(in.skip(layout.offset()) == layout.offset(), "the head is still in the buffer");
    parser = CSVParser.parse(new OneRowAtMost(in), layout.format());
    records = parser.iterator();
    headings = records.next().toList();
    if (headings.stream().anyMatch(CsvTable::isGarbled)) {
      throw new UnusableFileException("the header is not UTF-8 text", SAVE_AS_UTF_8);
    }
    for (int i = 0; i < headings.size(); i++) {
      String heading = headings.get(i);
      Optional<String> column = columns.named(heading);
      if (column.isPresent()) {
        if (has(column.get()) && !columns.mayRepeat(column.get())) {
          throw new UnusableFileException(
              "the header has two columns for " + column.get(), "Delete one of them.");
        }
        places.computeIfAbsent(column.get(), _ -> new ArrayList<>()).add(i);
      }
      if (column.isEmpty() && !heading.isBlank() && !columns.ignores(heading)) {
        unknown.add(heading.strip());
      }
    }
  }

  /** Throws a {@link UnusableFileException} if the file has no usable header. */
  public static CsvTable open(Path file, Columns columns) throws IOException {
    long size = Files.isRegularFile(file) ? Files.size(file) : Long.MAX_VALUE;
    return open(Files.newInputStream(file), size, columns);
  }

  /** The same for a stream of at most so many bytes, which it closes. */
  public static CsvTable open(InputStream bytes, long size, Columns columns) throws IOException {
    var in = new BufferedReader(new InputStreamReader(bytes, UTF_8));
    try {
      // A file may be opened many times over, and most are far shorter than the longest head.
      return new CsvTable(in, (int) Math.min(size, Layout.HEAD_CHARS), columns);
    } catch (IOException | RuntimeException unusable) {
      in.close();
      throw unusable;
    }
  }

  public boolean has(String column) {
    return places.containsKey(column);
  }

  /** Where a column stands, from 0: nowhere, once, or more often if it may repeat. */
  public List<Integer> placesOf(String column) {
    return places.getOrDefault(column, List.of());
  }

  public int width() {
    return headings.size();
  }

  public String headingAt(int place) {
    return place < headings.size() ? headings.get(place) : "";
  }

  /** The headings that name no known column. */
  public List<String> unknownHeadings() {
    return unknown;
  }

  /** Whether the row is the header again, as where two exports of one kind were joined. */
  public boolean repeatsHeader() {
    return IntStream.range(0, Math.max(cells.size(), headings.size()))
        .allMatch(place -> Columns.key(cellAt(place)).equals(Columns.key(headingAt(place))));
  }

  /** Whether the row names columns, so that this table's header may not hold below it. */
  public boolean isHeader() {
    return columns.isHeader(cells) || Layout.isHeader(String.join(separator(), cells), columns);
  }

  /**
   * Whether another table's header has run into the row, as it does when files are joined and the
   * first lacks its last line break.
   *
   * @param fewest how many headings to expect after the first, which is lost in the row's last cell
   * @param fit what else must hold of them
   */
  public boolean endsWithHeader(int fewest, Predicate<List<String>> fit) {
    List<String> surplus = cells.subList(Math.min(headings.size(), cells.size()), cells.size());
    // A header with another separator stays within the last cell.
    Stream<List<String>> within =
        Layout.splits(cells.getLast())
            .map(parts -> parts.subList(1, parts.size()))
            .filter(parts -> columns.known(parts).size() >= fewest);
    return Stream.concat(Stream.of(surplus), within)
        .filter(parts -> Columns.filled(parts) >= fewest)
        .anyMatch(parts -> parts.stream().noneMatch(Amounts::isNumber) && fit.test(parts));
  }

  /**
   * Refuses the file if the row's lines look like several rows. Two stray quotation marks make one
   * cell of all that stands between them.
   *
   * @param fewestCells how many filled cells make a line a row, even if it is short of the header's
   */
  public void requireOneRow(int fewestCells) {
    if (cells.stream().noneMatch(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)) {
      return;
    }
    long rows =
        String.join(separator(), cells).lines().filter(text -> isRow(text, fewestCells)).count();
    if (rows > (isAligned() || differsByLastSeparator() ? 1 : 0)
        || cells.stream().anyMatch(this::liesBetweenDittoMarks)
        || IntStream.range(0, cells.size()).anyMatch(this::endsOneRowAndBeginsAnother)) {
      throw new UnusableFileException(
          "the row at line " + line + " has a quoted cell that seems to hold other rows",
          "Look for a stray quotation mark there. If the cell is as you mean it, take out its line breaks.");
    }
  }

  /** Each mark was a whole cell, so the text between them begins and ends at a cell's edge. */
  private boolean liesBetweenDittoMarks(String cell) {
    List<String> edges = List.of(separator(), "\n", "\r");
    return cell.contains(separator())
        && (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
        && edges.stream().anyMatch(cell::startsWith)
        && edges.stream().anyMatch(cell::endsWith);
  }

  /**
   * Whether a cell's first line has just the separators that its row has after it, and its last
   * line those before it. Prose may too, but has a space or two decimals after each.
   */
  private boolean endsOneRowAndBeginsAnother(int place) {
    String cell = cells.get(place);
    String[] lines = cell.split("\\r\\n|\\r|\\n", -1);
    boolean isPadded =
        layout.format().getIgnoreSurroundingSpaces()
            || IntStream.range(1, cells.size())
                .anyMatch(other -> other != place && cells.get(other).startsWith(" "));
    return lines.length > 1
        && Layout.split(lines[0], separator()).size() == cells.size() - place
        && Layout.split(lines[lines.length - 1], separator()).size() == place + 1
        && (isPadded ? cell : AS_IN_PROSE.matcher(cell).replaceAll("")).contains(separator());
  }

  private boolean isRow(String text, int fewestCells) {
    List<String> parts = Layout.split(text, separator());
    return (parts.size() >= headings.size()
            || Columns.filled(parts) >= fewestCells
            || columns.isRow(headings, parts))
        && columns.holdsValues(headings, parts);
  }

  private String separator() {
    return layout.format().getDelimiterString();
  }

  /**
   * Moves to the next row, and returns false if there is none. After broken quoting nobody can tell
   * where rows begin, so that is a {@link UnusableFileException}.
   */
  public boolean advance() {
    do {
      line = layout.line() + parser.getCurrentLineNumber();
      rowChars = 0;
      try {
        if (!records.hasNext()) {
          return false;
        }
      } catch (UncheckedIOException unreadable) {
        throw unreadable.getCause() instanceof CSVException ? brokenQuoting() : unreadable;
      }
      cells = Arrays.asList(records.next().values());
    } while (cells.stream().allMatch(String::isBlank));
    return true;
  }

  /** Where the row starts, as an editor counts. */
  public long line() {
    return line;
  }

  public List<String> cells() {
    return cells;
  }

  /** The row's cell, or nothing if it has no such column. */
  public String cell(String column) {
    String cell = has(column) ? cellAt(placesOf(column).getFirst()) : "";
    return columns.standsForNothing(cell) ? "" : cell;
  }

  public String cellAt(int place) {
    return place < cells.size() ? cells.get(place) : "";
  }

  public boolean isAligned() {
    return cells.size() == headings.size();
  }

  /** Whether the row or the header ends with a separator that the other lacks. */
  public boolean differsByLastSeparator() {
    List<String> longer = cells.size() > headings.size() ? cells : headings;
    return Math.abs(cells.size() - headings.size()) == 1 && longer.getLast().isBlank();
  }

  /** Refuses a row whose cells may have slipped, as a bare 12,50 between commas makes them. */
  public void requireAligned() {
    if (!isAligned()) {
      throw new InvalidException(
          "the row has %s cells and the header %s; give it one for each column, and put quotation marks around any that holds the separator"
              .formatted(cells.size(), headings.size()));
    }
  }

  /** Refuses a row that could not be kept exactly: with a stray cell, or in another encoding. */
  public void requireWhole() {
    requireAligned();
    requireUtf8();
    for (int i = 0; i < cells.size(); i++) {
      if (headings.get(i).isBlank() && !cells.get(i).isBlank() && !isPassedOver(i)) {
        throw new InvalidException(
            "cell " + (i + 1) + " has no heading; name it, empty it, or give --ignore-column ''");
      }
    }
  }

  /** Data frames write each row's number first, under no heading. */
  private boolean isPassedOver(int place) {
    return columns.ignores(headings.get(place))
        || (place == 0 && cells.getFirst().chars().allMatch(Character::isDigit));
  }

  /**
   * Once {@link #advance} has returned false: whether the file ends inside its last row, whose
   * cells are still at hand. A closing quotation mark ends a row that has all its cells.
   */
  public boolean endsInsideRow() {
    return lastChar != '\n'
        && lastChar != '\r'
        && !cells.stream().allMatch(String::isBlank)
        && !(lastChar == '"' && isAligned());
  }

  /** Refuses a row in another encoding, whose accented letters are lost. */
  public void requireUtf8() {
    if (cells.stream().anyMatch(CsvTable::isGarbled)) {
      throw new InvalidException("the row is not UTF-8; save the file as \"CSV UTF-8\"");
    }
  }

  private static boolean isGarbled(String cell) {
    return cell.indexOf('\uFFFD') >= 0;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private UnusableFileException brokenQuoting() {
    return new UnusableFileException(
        "the row at line " + line + " has a stray or unclosed quotation mark, or is far too long",
        "Put quotation marks around the whole cell, and double any inside it.");
  }

  private final class OneRowAtMost extends FilterReader {
    OneRowAtMost(Reader in) {
      super(in);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      if (rowChars > MAX_ROW_CHARS) {
        throw brokenQuoting();
      }
      int read = in.read(into, offset, length);
      rowChars += read;
      lastChar = read > 0 ? into[offset + read - 1] : lastChar;
      return read;
    }
  }
}
