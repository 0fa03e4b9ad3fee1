package org.tallyway.cli.pay;

import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The other ids under which a table's row may have been logged, before its file was changed. */
final class IdTwins {
  private static final int MAX_PADDED_DIGITS = 20;
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=.)");

  /** Such as mark a line as a comment, or as quoted in an email. */
  private static final Pattern MARKS = Pattern.compile("^[\\p{Punct} ]+|\"$");

  private IdTwins() {}

  static Stream<String> all(String id) {
    return Stream.of(wrapped(id), similar(id), nearby(id)).flatMap(twins -> twins);
  }

  /** The long numbers that it may have been before it was rounded, or have been rounded to. */
  static Stream<String> nearby(String id) {
    return Stream.concat(
        LongNumbers.rounded(id).filter(twin -> !twin.equals(id)),
        LongNumbers.originals(id)
            .flatMap(original -> Stream.concat(wrapped(original), padded(original))));
  }

  /** Forms that nobody means as another id. Releases up to 0.2.0 logged them as they stood. */
  static Stream<String> wrapped(String id) {
    String quoted = "\"" + id.replace("\"", "\"\"") + "\"";
    return Stream.of("=" + quoted, "'" + id, quoted);
  }

  /** Forms with other zeros or marks in front, which may also be the ids of other payments. */
  static Stream<String> similar(String id) {
    return Stream.concat(Stream.of("#" + id, MARKS.matcher(id).replaceAll("")), padded(id))
        .filter(twin -> !twin.isEmpty() && !twin.equals(id));
  }

  static String withoutZeros(String text) {
    return LEADING_ZEROS.matcher(text).replaceFirst("");
  }

  private static Stream<String> padded(String id) {
    if (!DIGITS.matcher(id).matches()) {
      return Stream.empty();
    }
    String number = withoutZeros(id);
    return IntStream.rangeClosed(0, Math.max(0, MAX_PADDED_DIGITS - number.length()))
        .mapToObj(zeros -> "0".repeat(zeros) + number);
  }
}
