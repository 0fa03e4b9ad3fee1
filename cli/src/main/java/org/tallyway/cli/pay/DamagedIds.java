package org.tallyway.cli.pay;

import java.util.Optional;
import java.util.regex.Pattern;

/** What a spreadsheet leaves of an id when too little is left to look the original up. */
final class DamagedIds {
  /** Short, in the languages of western Europe. Spreadsheets do not write them in capitals. */
  private static final String MONTH =
      "(?=.\\p{Ll})(?iu:janv?|feb|f[eé]vr?|mars?|mär|mrz|mrt|apr|avr|ma[yi]|mei|juin?|juil|jun|jul|aug|août|sept?|o[ck]t|nov|d[eé]c|dez|ene|abr|ago|dic|mag|giu|lug|ott)\\.?";

  /** Before a number, these are more likely to be words. */
  private static final String MONTH_OR_WORD = "(" + MONTH + "|gen|set|out)";

  private static final String DAY = "(0?[1-9]|[12][0-9]|3[01])";
  private static final String YEAR = "(19|20)?[0-9]{2}";
  private static final String TIME = "[0-9]{1,2}:[0-9]{2}(:[0-9]{2})?( ?[AP]M)?";

  private static final Pattern DATE_OR_TIME =
      Pattern.compile(
          "(%1$s/%1$s/%2$s|%1$s[-.]%1$s[-.](19|20)[0-9]{2}|(?=.{8})%1$s\\.%1$s\\.[0-9]{2}|%1$s\\.?[- ]%5$s([- ]%2$s)?|%3$s[- ]%2$s)( %4$s)?|[0-9]{1,2}:[0-9]{2}:[0-9]{2}( ?[AP]M)?"
              .formatted(DAY, YEAR, MONTH, TIME, MONTH_OR_WORD));

  private DamagedIds() {}

  /** What the id looks like, if so. */
  static Optional<String> likeness(String id) {
    if (DATE_OR_TIME.matcher(id).matches()) {
      return Optional.of("one that a spreadsheet has turned into a date or a time");
    }
    return id.contains("?") || id.contains("\ufffd")
        ? Optional.of("one in which a spreadsheet has replaced a letter that it could not save")
        : Optional.empty();
  }
}
