package org.tallyway.client.payout;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The other ids that an id may have been, before a spreadsheet, an editor or a person changed it.
 * These are its regular forms, and the other ways to write it if it is a number or a date. {@link
 * IdMarks} find the irregular ones.
 */
public final class IdTwins {
  private static final int MAX_PADDED_DIGITS = 20;

  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=.)");

  private static final Pattern DECIMAL = Pattern.compile("([0-9]+)(?:[.,]([0-9]+))?");

  private static final Pattern GROUPED = Pattern.compile("[1-9][0-9]{0,2}([.,' ][0-9]{3})+");
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          "((?:19|20)[0-9]{2})[-/.]0?([1-9]|1[0-2])[-/.]0?([1-9]|[12][0-9]|3[01])(?:[ t]0?0:00(?::00)?)?");

  /** How many zeros are tried at each end of a number with decimals. */
  private static final int MAX_LOST_ZEROS = 4;

  private IdTwins() {}

  /** Never the id itself. */
  public static Stream<String> of(String id) {
    return Stream.concat(BareIds.regularForms(id), asNumberOrDate(id))
        .distinct()
        .filter(twin -> !twin.isEmpty() && !twin.equals(id));
  }

  /** Those of its twins that have lost something, and so may not have it among their own. */
  public static Stream<String> plainer(String id) {
    return Stream.concat(
            BareIds.regularForms(id), BareIds.of(id).flatMap(bare -> ungrouped(bare).limit(1)))
        .filter(twin -> !twin.isEmpty() && !twin.equals(id));
  }

  /** Those of its twins that are more than its bare form in another letter case. */
  public static Stream<String> asNumberOrDate(String id) {
    return BareIds.of(id).flatMap(bare -> respelt(bare).filter(twin -> !twin.equals(bare)));
  }

  private static Stream<String> respelt(String bare) {
    return bare.isEmpty() || !Character.isDigit(bare.charAt(0))
        ? Stream.empty()
        : Stream.of(
                padded(bare),
                withDecimals(bare),
                withExponent(bare),
                ungrouped(bare),
                redated(bare))
            .flatMap(twins -> twins);
  }

  private static String withoutZeros(String text) {
    return LEADING_ZEROS.matcher(text).replaceFirst("");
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
