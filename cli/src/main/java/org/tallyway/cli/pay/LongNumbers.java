package org.tallyway.cli.pay;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. Some round them. */
final class LongNumbers {
  private static final int KEPT = 15;
  private static final Pattern ROUND = Pattern.compile("[1-9][0-9]{14}0+");
  private static final Pattern TOO_LONG = Pattern.compile("[0-9]{15,}[1-9]0*");

  private LongNumbers() {}

  static boolean isRound(String text) {
    return ROUND.matcher(text).matches();
  }

  /** Whether it has digits that only a cell of text keeps. */
  static boolean isText(String text) {
    return TOO_LONG.matcher(text).matches();
  }

  /** Whether both are long numbers, and the second is the first and one. */
  static boolean countUp(String first, String second) {
    return Stream.of(first, second).allMatch(text -> isRound(text) || isText(text))
        && new BigInteger(first).add(BigInteger.ONE).equals(new BigInteger(second));
  }

  /** What a spreadsheet may make of it. */
  static Stream<String> rounded(String text) {
    return Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
        .filter(_ -> isText(text))
        .map(mode -> new BigDecimal(text, new MathContext(KEPT, mode)).toPlainString())
        .distinct();
  }

  /** The other numbers of which a spreadsheet may have made it. */
  static Stream<String> originals(String text) {
    if (!isRound(text)) {
      return Stream.empty();
    }
    var number = new BigInteger(text);
    BigInteger step = BigInteger.TEN.pow(text.length() - KEPT);
    return Stream.iterate(number.subtract(step.shiftRight(1)), each -> each.add(BigInteger.ONE))
        .limit((long) countOriginals(text) + 1)
        .filter(each -> !each.equals(number))
        .map(BigInteger::toString);
  }

  static double countOriginals(String text) {
    return isRound(text) ? 1.5 * Math.pow(10, text.length() - KEPT) - 1 : 0;
  }
}
