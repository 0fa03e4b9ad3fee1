package org.tallyway.csv;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The columns that a kind of table may have. */
public interface Columns {
  Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  /** How many known columns make a line the header, and how many cells make one data. */
  int FEWEST = 3;

  /** A heading without its letter case, spaces and punctuation. */
  static String key(String heading) {
    var key = new StringBuilder(heading.length());
    for (int i = 0; i < heading.length(); i++) {
      char c = heading.charAt(i);
      if (c >= 0x80) {
        return PUNCTUATION
            .matcher(Normalizer.normalize(heading, Normalizer.Form.NFKC))
            .replaceAll("")
            .toLowerCase(Locale.ROOT);
      } else if (Character.isLetterOrDigit(c)) {
        key.append(Character.toLowerCase(c));
      }
    }
    return key.toString();
  }

  /** The column that a heading names. */
  Optional<String> named(String heading);

  /** A header, for messages. */
  String example();

  /** The columns that a line's cells name. */
  default Set<String> known(List<String> cells) {
    return cells.stream().map(this::named).flatMap(Optional::stream).collect(Collectors.toSet());
  }

  default boolean isHeader(List<String> cells) {
    return known(cells).size() >= FEWEST;
  }

  /** Whether a row under these headings may belong to a table about something else. */
  default boolean mayBeInOtherTable(List<String> headings, List<String> row) {
    return false;
  }

  /** Whether a column that {@link #named} does not know may be there, and is passed over. */
  default boolean ignores(String heading) {
    return false;
  }

  /** Whether a cell that is not empty is to be read as if it were. */
  default boolean standsForNothing(String cell) {
    return false;
  }

  default boolean mayRepeat(String column) {
    return false;
  }

  /** Whether a line above the header, with so many cells filled, is a row and no title. */
  default boolean isData(String line, long filled, long headings) {
    return filled >= Math.max(FEWEST, headings * 2 / 3)
        && line.chars().anyMatch(Character::isDigit);
  }

  /** Whether cells are a row by what stands in each place, however few are filled. */
  boolean isRow(List<String> headings, List<String> cells);

  /** Whether a line within a quoted cell has values, as a row would, and is not just prose. */
  boolean holdsValues(List<String> headings, List<String> cells);

  /** The cells that stand under the headings of these columns. */
  default Stream<String> under(List<String> headings, List<String> cells, List<String> columns) {
    return IntStream.range(0, Math.min(headings.size(), cells.size()))
        .filter(place -> named(headings.get(place)).filter(columns::contains).isPresent())
        .mapToObj(cells::get);
  }

  static long filled(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isBlank()).count();
  }
}
