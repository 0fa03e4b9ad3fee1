package org.tallyway.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The columns that a kind of table may have.
 *
 * @param names for each heading, in the form that {@link #key} gives, the column that it names
 * @param fewest how many of them make a line the header
 * @param example a header, for messages
 */
public record Columns(Map<String, String> names, int fewest, String example) {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  /** A heading without its letter case, spaces and punctuation. */
  public static String key(String heading) {
    return PUNCTUATION.matcher(Cells.word(heading)).replaceAll("").toLowerCase(Locale.ROOT);
  }

  Optional<String> named(String heading) {
    return Optional.ofNullable(names.get(key(heading)));
  }

  boolean isHeader(List<String> cells) {
    return cells.stream().map(this::named).flatMap(Optional::stream).distinct().count() >= fewest;
  }
}
