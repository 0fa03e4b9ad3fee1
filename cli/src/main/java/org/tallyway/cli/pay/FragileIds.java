package org.tallyway.cli.pay;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Cells;

/**
 * The ids that a spreadsheet would rewrite, or that it may have made of another. A changed id is
 * paid twice only if both spellings can be logged, so a table brings no new id of these forms.
 */
final class FragileIds {
  private record Form(Pattern pattern, String cause) {
    Form(String expression, String cause) {
      this(Pattern.compile(expression), cause);
    }
  }

  private static final String TIME = "[0-9]+:[0-9]{1,2}(:[0-9]{1,2})?([.,][0-9]+)?";
  private static final String CLOCK = "(?i:(%s|[0-9]{1,2}(?= ?[AP]M)) ?([AP]M|Z)?)".formatted(TIME);
  private static final String HAS_MONTH = "(?=([0-9]{1,4}[^0-9]){0,2}0*([1-9]|1[0-2])(?![0-9]))";
  private static final String HAS_ONE_YEAR_AT_MOST = "(?!([^:]{0,9}[1-9][0-9]{2,}+){2})";
  private static final String DATE = "it reads as a date or a time";

  private static final List<Form> FORMS =
      List.of(
          new Form("0[0-9]+", "it would lose its leading zeros"),
          new Form("[0-9]{12,}", "a number of 12 digits or more would be rounded"),
          new Form(
              HAS_MONTH
                  + HAS_ONE_YEAR_AT_MOST
                  + "[0-9]{1,4}([-/. 年月][0-9]{1,4}){1,2}[.月日]?([ T]%s)?|%1$s".formatted(CLOCK),
              DATE),
          new Form(
              "(?![0-9]+$)[-+(\\p{Sc} ]*[.,]?[0-9][0-9.,' ]*([Ee][-+]?[0-9]+)?[-)%\\p{Sc} ]*|[0-9]+ [0-9]+/[0-9]+",
              "it reads as a number, which would be written another way"),
          new Form("(?i)true|false", "it reads as a truth value"),
          new Form("(?s)['=].*", "its first character would be dropped, or start a formula"),
          new Form("(?s).*[?\ufffd].*", "it may have a letter that could not be saved"),
          // Windows saves a character that its code page lacks as the nearest that it has.
          new Form(
              "(?s).*[\\p{IsLatin}\\p{Pd}&&[^\\x00-\\xFFŠšŽžŒœŸƒ–—]].*",
              "it has a letter or a dash that may be saved as a plainer one"));

  /** The usual id, which is of none of those forms. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{5,}+");

  /** A word among small numbers, which is a date if the word is a month. */
  private static final Pattern WORDED =
      Pattern.compile(
          "(?=.*[0-9])(?:[0-9]{1,4}\\.?[-/ ]?)?(?<word>\\p{L}+)\\.?(?:,?[-/ ]?[0-9]{1,4}(?![0-9])){0,2}(?: %s)?"
              .formatted(CLOCK));

  /** Spreadsheets also take the first three or more letters of a month's name. */
  private static final Set<String> MONTHS =
      Stream.concat(
              Stream.of("mrz", "mrt", "mae"),
              Stream.of("en", "de", "fr", "es", "it", "pt", "nl")
                  .map(Locale::of)
                  .flatMap(FragileIds::monthsIn)
                  .flatMap(
                      name ->
                          IntStream.rangeClosed(3, name.length())
                              .mapToObj(end -> name.substring(0, end))))
          .collect(Collectors.toSet());

  private FragileIds() {}

  /** Why a spreadsheet would not leave the id alone, if so. */
  static Optional<String> causeFor(String cell) {
    String id = Cells.word(cell);
    for (Form form : NAME.matcher(id).matches() ? List.<Form>of() : FORMS) {
      if (form.pattern().matcher(id).matches()) {
        return Optional.of(form.cause());
      }
    }
    Matcher worded = WORDED.matcher(id);
    return worded.matches() && MONTHS.contains(worded.group("word").toLowerCase(Locale.ROOT))
        ? Optional.of(DATE)
        : Optional.empty();
  }

  private static Stream<String> monthsIn(Locale language) {
    return Stream.of(Month.values())
        .map(month -> month.getDisplayName(TextStyle.FULL, language).toLowerCase(Locale.ROOT));
  }
}
