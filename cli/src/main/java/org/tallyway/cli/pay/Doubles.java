package org.tallyway.cli.pay;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A script may read a long id as a double, which keeps 53 bits. It then writes the fewest digits
 * that give the same double, or the double in full.
 */
final class Doubles {
  /** Longer numbers are written with an exponent. */
  private static final Pattern LONG = Pattern.compile("[1-9][0-9]{15,20}");

  private static final double FIRST_INEXACT = 0x1p53;

  /** Among shorter ids, too many that are honest are what a neighbour would become. */
  private static final int FEWEST_DIGITS_SPELT = 18;

  private Doubles() {}

  static boolean mayChange(String id) {
    return LONG.matcher(id).matches() && Double.parseDouble(id) >= FIRST_INEXACT;
  }

  static boolean mayHaveWritten(String id) {
    return mayChange(id) && (isExact(id) || shortest(id).equals(id));
  }

  /** As are many honest ids, whose low bits are a counter that is mostly zero. */
  static boolean isExact(String id) {
    return exact(id).equals(id);
  }

  /** What a script may make of it. */
  static Stream<String> spellings(String id) {
    return mayChange(id) && id.length() >= FEWEST_DIGITS_SPELT
        ? Stream.of(shortest(id), exact(id)).filter(other -> !other.equals(id)).distinct()
        : Stream.empty();
  }

  /** The other numbers that give the same double. */
  static Stream<String> originals(String id) {
    long step = countOriginals(id);
    return Stream.iterate(
            new BigInteger(exact(id)).subtract(BigInteger.valueOf(step / 2)),
            each -> each.add(BigInteger.ONE))
        .limit(step + 1)
        .map(BigInteger::toString)
        .filter(other -> !other.equals(id));
  }

  static long countOriginals(String id) {
    return (long) Math.ulp(Double.parseDouble(id));
  }

  private static String shortest(String id) {
    return BigDecimal.valueOf(Double.parseDouble(id)).toPlainString();
  }

  private static String exact(String id) {
    return new BigDecimal(Double.parseDouble(id)).toPlainString();
  }
}
