package org.tallyway.cli.worker;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * An amount of money in a line of a bank statement: a number with decimals, or beside a currency.
 *
 * @param currency the code or sign that stands beside it, if any
 * @param sign -1 if it shows money leaving, 1 if arriving, and 0 if it does not say
 * @param context the text that it stands in, as {@link Leftovers} reads it
 */
record PastedAmount(String number, Optional<String> currency, int sign, String context) {
  private static final Pattern DATE_OR_TIME =
      Pattern.compile(
          "\\b(\\d{1,2}([./-])\\d{1,2}\\2\\d{2,4}|\\d{4}([./-])\\d\\d\\3\\d\\d|\\d\\d:\\d\\d(:\\d\\d)?)(?!\\d)"
              + "|\\b\\d\\d\\.\\d\\d\\.(?=\\s+\\S)");

  private static final String MONTH =
      "(JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)(UARY|RUARY|CH|IL|E|Y|UST|T|TEMBER|OBER|EMBER)?\\b";

  private static final Pattern DAY_OR_WEEK =
      Pattern.compile(
          "(?i)(?<![\\w.,])(\\d\\d?\\.? %1$s( 20\\d\\d)?|%1$s \\d\\d?, 20\\d\\d|WEEK \\d\\d?)\\b"
              .formatted(MONTH));

  private static final String UNIT = "(\\b[A-Z]{3}(?!\\p{L})|\\p{Sc})";

  private static final Pattern NUMBER =
      Pattern.compile(
          "(?:"
              + UNIT
              + "\\h*[-+]?\\h*|(?<![\\p{L}\\d]))"
              + "((?:\\d{1,3}(?:[.,'’\\h]\\d{3})+(?!\\d)|\\d+)(?:[.,]\\d{1,3}(?!\\d))?)"
              + "(?=[-+]?\\h*([A-Z]{3}\\b|\\p{Sc})?)");

  private static final Pattern DECIMALS = Pattern.compile("[.,](\\d{1,3})$");

  /** What may stand just before the number, and just after it. A lone dash is no minus. */
  private static final Pattern SIGN_BEFORE =
      Pattern.compile("(?<![\\p{L}\\d])([-+])(?:\\h?" + UNIT + "\\h?)?$");

  private static final int LONGEST_SIGN = "- EUR ".length();

  private static final Pattern SIGN_AFTER =
      Pattern.compile("(?:\\h?" + UNIT + ")?([-+]|\\h?[CD]R)(?![\\p{L}\\d])");

  private static final Pattern BALANCE =
      Pattern.compile(
          "(?i:\\b(?:BAL|BALANCE|SALDO|SOLDE|KONTOSTAND))\\b[\\h:.]*+(?:[-+]?%1$s\\h?)?[-+]?\\d(?:[.,'’]?\\d|\\h\\d{3}(?=[.,]))*+(?:\\h?%1$s)?"
              .formatted(UNIT));

  /** The amounts in some text, but for any that is labelled as the account's balance. */
  static List<PastedAmount> in(String line) {
    List<PastedAmount> found = new ArrayList<>();
    String text = undated(line);
    Matcher match = NUMBER.matcher(text);
    while (match.find()) {
      Optional<String> unit = unitOf(match);
      if (unit.isPresent() || DECIMALS.matcher(match.group(2)).find()) {
        String context =
            text.substring(0, match.start(2)) + Leftovers.AMOUNT + text.substring(match.end(2));
        found.add(new PastedAmount(match.group(2), unit, signAround(text, match), context));
      }
    }
    return found;
  }

  private static String undated(String text) {
    return BALANCE.matcher(DATE_OR_TIME.matcher(text).replaceAll(" / ")).replaceAll(" / ");
  }

  static String withoutDays(String text) {
    return DAY_OR_WEEK.matcher(text).replaceAll(" / ");
  }

  /** Whether the text has a bare number, which may be money or a trip's number. */
  static boolean hasWholeNumber(String text) {
    return wholeNumbers(text).findAny().isPresent();
  }

  static Stream<String> wholeNumbers(String text) {
    return NUMBER
        .matcher(withoutDays(undated(text)))
        .results()
        .filter(number -> unitOf(number).isEmpty() && !DECIMALS.matcher(number.group(2)).find())
        .map(number -> number.group(2));
  }

  private static Optional<String> unitOf(MatchResult number) {
    return Stream.of(number.group(3), number.group(1))
        .filter(its -> its != null && PastedCurrency.isKnown(its))
        .findFirst();
  }

  private static int signAround(String text, Matcher amount) {
    Matcher before =
        SIGN_BEFORE
            .matcher(text)
            .region(Math.max(0, amount.start(2) - LONGEST_SIGN), amount.start(2))
            .useTransparentBounds(true);
    Matcher after = SIGN_AFTER.matcher(text).region(amount.end(2), text.length());
    String sign = before.find() ? before.group(1) : after.lookingAt() ? after.group(2).strip() : "";
    return switch (sign) {
      case "-", "DR" -> -1;
      case "+", "CR" -> 1;
      default -> 0;
    };
  }

  /** Banks show a hold either way. */
  boolean goesAgainst(Decision decision) {
    return (decision.kind() == Kind.PAY && sign < 0)
        || (decision.kind() == Kind.CLAWBACK && sign > 0);
  }

  /** A last group of three digits is decimals only in a currency that has three. */
  boolean is(Decision decision) {
    Optional<BigDecimal> wanted = Words.majorUnits(decision).map(BigDecimal::new);
    if (wanted.isEmpty()
        || !currency.stream()
            .allMatch(unit -> PastedCurrency.mayStandFor(unit, decision.currency()))) {
      return false;
    }
    Matcher last = DECIMALS.matcher(number);
    int places = last.find() ? last.group(1).length() : 0;
    int scale = places == 3 && wanted.get().scale() != 3 ? 0 : places;
    return new BigDecimal(new BigInteger(number.replaceAll("\\D", "")), scale)
            .compareTo(wanted.get())
        == 0;
  }

  String words() {
    return number + currency.map(code -> " " + code).orElse("");
  }
}
