package org.tallyway.cli.pay;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.BareIds;

/** The other ids under which a table's row may have been logged, before its file was changed. */
final class IdTwins {
  private static final int MAX_PADDED_DIGITS = 20;

  /** The usual id, which is no number or date, and has no marks and no letter to recode. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]*+");

  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=.)");

  private static final Pattern DECIMAL = Pattern.compile("([0-9]+)(?:[.,]([0-9]+))?");

  private static final Pattern GROUPED = Pattern.compile("[1-9][0-9]{0,2}([.,' ][0-9]{3})+");
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          "((?:19|20)[0-9]{2})[-/.]0?([1-9]|1[0-2])[-/.]0?([1-9]|[12][0-9]|3[01])(?:[ T]0?0:00(?::00)?)?");

  /** How many zeros are tried at each end of a number with decimals. */
  private static final int MAX_LOST_ZEROS = 4;

  /** Such as mark a line as a comment, or as quoted in an email. An id may start with its own. */
  private static final Pattern MARKS = Pattern.compile("^[\\p{Punct} ]*");

  private IdTwins() {}

  /** Such ids were logged before {@link FragileIds} barred them, or by another way than a table. */
  static Stream<String> of(String id) {
    if (NAME.matcher(id).matches()) {
      return Stream.concat(wrapped(id), recased(id));
    }
    return Stream.concat(
            BareIds.originals(id).flatMap(IdTwins::guessedFrom),
            BareIds.of(id).flatMap(IdTwins::usualForms))
        .distinct()
        .filter(twin -> !twin.isEmpty() && !twin.equals(id));
  }

  /** Whether every id that shares a bare form with it has it as a twin. The log keeps any other. */
  static boolean isAlwaysGuessed(String id) {
    return BareIds.of(id)
        .allMatch(bare -> bare.equals(id) || usualForms(bare).anyMatch(id::equals));
  }

  private static Stream<String> usualForms(String id) {
    return LetterCases.recased(id).flatMap(form -> Stream.of(form, "#" + form));
  }

  private static Stream<String> guessedFrom(String id) {
    return Stream.of(
            wrapped(id),
            similar(id),
            withDecimals(id),
            withExponent(id),
            ungrouped(id),
            redated(id),
            unedited(id),
            unedited(id).flatMap(IdTwins::recased),
            BareIds.misread(id))
        .flatMap(twins -> twins);
  }

  /** Those of its twins that have lost a mark, and so do not have it among their own. */
  static Stream<String> plainer(String id) {
    return NAME.matcher(id).matches()
        ? Stream.empty()
        : Stream.concat(unedited(id), ungrouped(id).limit(1))
            .filter(twin -> !twin.isEmpty() && !twin.equals(id));
  }

  /** The id, and what it was if an editor gave it its dashes or any of its leading marks. */
  private static Stream<String> unedited(String id) {
    return Stream.of(id, BareIds.withHyphens(id)).flatMap(IdTwins::unmarked).distinct();
  }

  /** In other letter cases, and in any case as a comment. */
  private static Stream<String> recased(String id) {
    return Stream.concat(LetterCases.guessedFrom(id), LetterCases.recased(id).map("#"::concat));
  }

  /** Forms that nobody means as another id. Releases up to 0.2.0 logged them as they stood. */
  private static Stream<String> wrapped(String id) {
    String quoted = "\"" + id.replace("\"", "\"\"") + "\"";
    return Stream.of("=" + quoted, "'" + id, quoted);
  }

  /** Forms with other zeros or marks in front, which may also be the ids of other payments. */
  private static Stream<String> similar(String id) {
    return Stream.concat(Stream.of("#" + id), unmarked(id).flatMap(IdTwins::padded));
  }

  private static String withoutZeros(String text) {
    return LEADING_ZEROS.matcher(text).replaceFirst("");
  }

  /** With each number of its leading marks taken off. */
  private static Stream<String> unmarked(String id) {
    int marks = id.length() - MARKS.matcher(id).replaceFirst("").length();
    return IntStream.rangeClosed(0, marks)
        .mapToObj(id::substring)
        .flatMap(
            rest ->
                rest.endsWith("\"")
                    ? Stream.of(rest, rest.substring(0, rest.length() - 1))
                    : Stream.of(rest));
  }

  private static Stream<String> padded(String id) {
    if (!DIGITS.matcher(id).matches()) {
      return Stream.of(id);
    }
    String number = withoutZeros(id);
    return Stream.concat(
        Stream.of("+" + number),
        zeros(Math.max(0, MAX_PADDED_DIGITS - number.length())).map(zeros -> zeros + number));
  }

  private static Stream<String> withDecimals(String id) {
    Matcher number = DECIMAL.matcher(id);
    if (!number.matches()) {
      return Stream.empty();
    }
    boolean whole = number.group(2) == null;
    String units = withoutZeros(number.group(1));
    String decimals = whole ? "" : number.group(2).replaceFirst("0+$", "");
    Stream<String> respelt =
        zeros(MAX_LOST_ZEROS)
            .map(zeros -> decimals + zeros)
            .flatMap(tail -> tail.isEmpty() ? Stream.of("") : Stream.of("." + tail, "," + tail))
            .flatMap(tail -> zeros(whole ? 0 : MAX_LOST_ZEROS).map(zeros -> zeros + units + tail));
    return whole || !decimals.isEmpty() ? respelt : Stream.concat(respelt, padded(units));
  }

  private static Stream<String> ungrouped(String id) {
    return GROUPED.matcher(id).matches() ? padded(id.replaceAll("[^0-9]", "")) : Stream.empty();
  }

  /** The same day in each form that starts with its year. */
  private static Stream<String> redated(String id) {
    Matcher date = YEAR_FIRST.matcher(id);
    if (!date.matches()) {
      return Stream.empty();
    }
    List<String> months = withAndWithoutZero(date.group(2));
    List<String> days = withAndWithoutZero(date.group(3));
    return Stream.of("-", "/", ".")
        .flatMap(
            mark ->
                months.stream()
                    .flatMap(
                        month ->
                            days.stream().map(day -> String.join(mark, date.group(1), month, day))))
        .flatMap(day -> Stream.of(day, day + " 00:00:00"));
  }

  private static List<String> withAndWithoutZero(String number) {
    return number.length() == 1 ? List.of(number, "0" + number) : List.of(number);
  }

  /** Such as 12E3, which is an ordinary id in hex. */
  private static Stream<String> withExponent(String id) {
    if (!DIGITS.matcher(id).matches()) {
      return Stream.empty();
    }
    return IntStream.range(1, id.length())
        .takeWhile(power -> id.charAt(id.length() - power) == '0')
        .boxed()
        .flatMap(
            power ->
                Stream.of("E", "e", "E0", "e0")
                    .map(mark -> id.substring(0, id.length() - power) + mark + power));
  }

  private static Stream<String> zeros(int most) {
    return IntStream.rangeClosed(0, most).mapToObj("0"::repeat);
  }
}
