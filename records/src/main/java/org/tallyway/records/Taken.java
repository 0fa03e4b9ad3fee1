package org.tallyway.records;

import java.math.BigInteger;
import org.tallyway.client.records.OpenList;
import org.tallyway.records.Linked.Step;

/**
 * What other decisions have done about an item's amount.
 *
 * @param unclear paid by decisions that name it, but that the log cannot tell from tips
 */
record Taken(BigInteger settled, BigInteger underWay, BigInteger unclear) {
  static final Taken NONE = of(0, 0, 0);

  static Taken of(long settled, long underWay, long unclear) {
    return new Taken(
        BigInteger.valueOf(settled), BigInteger.valueOf(underWay), BigInteger.valueOf(unclear));
  }

  Taken plus(Taken more) {
    return new Taken(
        settled.add(more.settled), underWay.add(more.underWay), unclear.add(more.unclear));
  }

  Taken minus(Taken less) {
    return plus(new Taken(less.settled.negate(), less.underWay.negate(), less.unclear.negate()));
  }

  Taken onlySettled() {
    return new Taken(settled, BigInteger.ZERO, BigInteger.ZERO);
  }

  /** The same against an item in another currency, of which it may be any part. */
  Taken atUnknownRate(long wholeMinor) {
    return of(0, underWay.signum() * wholeMinor, settled.add(unclear).signum() * wholeMinor);
  }

  /** What that leaves of a sum. */
  Step from(long atMs, OpenList list, long openMinor) {
    long rest = openMinor - atMost(settled, openMinor);
    return rest == 0
        ? Step.closed(atMs)
        : new Step(atMs, list, rest, atMost(underWay.add(unclear), rest), atMost(unclear, rest));
  }

  private static long atMost(BigInteger sum, long mostMinor) {
    return sum.min(BigInteger.valueOf(mostMinor)).longValue();
  }
}
