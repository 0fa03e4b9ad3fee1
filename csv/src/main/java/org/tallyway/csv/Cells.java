package org.tallyway.csv;

import java.text.Normalizer;
import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.protocol.wire.InvalidException;

/** What typing and spreadsheets do to a cell's text. */
public final class Cells {
  /** A long number that a spreadsheet has shortened, such as 1.23457E+11. Its digits are gone. */
  static final Pattern SCIENTIFIC = Pattern.compile("-?[0-9]+([.,][0-9]+[Ee][+-]?|E\\+)[0-9]+");

  private static final Pattern FORMULA_ERROR = Pattern.compile("#(N/A|[A-Z/0]+[!?])");
  private static final Pattern KEPT_AS_TEXT = Pattern.compile("'(.*)|=\"(.*)\"");

  /**
   * The marks are what NFKC would take for digits, signs or letters: raised, circled, bold, Roman
   * and the like.
   */
  private static final Pattern BETWEEN_MARKS =
      Pattern.compile(
          "[[^\\p{No}\\p{Nl}\\p{So}\\p{Lm}\\p{InSuperscriptsAndSubscripts}\\x{10000}-\\x{10FFFF}]№\\p{InHalfwidthAndFullwidthForms}]+");

  private static final Set<String> CURRENCIES =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .collect(Collectors.toSet());

  private Cells() {}

  /** Whether a cell is a currency's code, in capitals. */
  public static boolean isCurrency(String cell) {
    return CURRENCIES.contains(word(cell));
  }

  /**
   * A keyword or number, with wide letters and no-break spaces made plain, and no padding. A mark
   * such as ¹ or ① stays a mark.
   */
  public static String word(String cell) {
    if (Normalizer.isNormalized(cell, Normalizer.Form.NFKC)) {
      return cell.strip();
    }
    return BETWEEN_MARKS
        .matcher(cell)
        .replaceAll(
            text ->
                Matcher.quoteReplacement(Normalizer.normalize(text.group(), Normalizer.Form.NFKC)))
        .strip();
  }

  /** An id, without padding. Refuses what a spreadsheet has put in the place of one. */
  public static String name(String column, String cell) {
    String name = cell.strip();
    if (SCIENTIFIC.matcher(name).matches()) {
      throw turnedIntoNumber(column, name);
    }
    return text(column, name);
  }

  /** Any text, as it stands. Refuses what a formula gives when it fails. */
  public static String text(String column, String cell) {
    if (FORMULA_ERROR.matcher(cell.strip()).matches()) {
      throw new InvalidException(
          column + " holds the error " + cell.strip() + "; mend its formula");
    }
    return cell;
  }

  /** An account. It may be written '0012 or ="0012", which keep it text. */
  public static String account(String cell) {
    String account = name("account", word(cell));
    Matcher kept = KEPT_AS_TEXT.matcher(account);
    return kept.matches() ? kept.replaceFirst("$1$2") : account;
  }

  /** A currency's code, if the cell holds one in any letter case. */
  public static String currency(String cell) {
    return word(cell).toUpperCase(Locale.ROOT);
  }

  /** Whether an {@link #account} is one that was logged, whose bank may spell it its own way. */
  public static boolean isSameAccount(String account, String logged) {
    return account.replace(" ", "").equalsIgnoreCase(logged);
  }

  public static InvalidException turnedIntoNumber(String column, String value) {
    return new InvalidException(
        "%s %s looks like a number that a spreadsheet has rounded; format the column as text, and enter it again"
            .formatted(column, value));
  }
}
