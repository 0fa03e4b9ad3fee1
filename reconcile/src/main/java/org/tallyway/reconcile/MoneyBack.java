package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Adds up what came back of one payment. A recorded return invites a second payment, so it rests on
 * the bank's code for one. Signs, columns and words never make one.
 */
final class MoneyBack {
  private final long paidMinor;
  private BigInteger credited = BigInteger.ZERO;

  /**
   * What was debited in other amounts than the payment's. A credit may only be putting it right.
   */
  private BigInteger strayDebits = BigInteger.ZERO;

  private long debits;
  private final Set<Booking.Flow> credits = EnumSet.noneOf(Booking.Flow.class);
  private boolean unsure;

  /** Whether some credit is one only by its sign, which an export may have the other way round. */
  private boolean onlyBySign;

  /** For a payment of this amount. */
  MoneyBack(long paidMinor) {
    this.paidMinor = paidMinor;
  }

  void add(Booking line, String paidCurrency) {
    if (!line.currency().equals(paidCurrency)) {
      unsure = true; // A credit may be putting it right.
    } else if (line.cameBack()) {
      addCredit(line);
    } else if (line.isFor(paidMinor)) {
      debits++;
    } else {
      strayDebits = strayDebits.add(BigInteger.valueOf(line.amountMinor()));
    }
  }

  /** Takes a line that is, or calls itself, money coming back. */
  private void addCredit(Booking line) {
    switch (line.flow()) {
      case IN, DOUBTED, RETURNED, UNDELIVERABLE -> {}
      case NO_MINUS -> onlyBySign |= line.movement() != Booking.Movement.RETURN;
      case OUT, UNSURE, ELSEWHERE -> unsure = true;
    }
    credits.add(line.flow());
    credited = credited.add(BigInteger.valueOf(line.amountMinor()));
  }

  /**
   * Whether the bank itself says that this payment came back. Without its one debit in sight, the
   * credit may undo a repeat from another statement, unless its reason would stop both transfers.
   *
   * @param seesFirstDebit whether the statements list all that was booked from the payment's seal
   *     on, so that a sole debit is no repeat
   */
  boolean isBanksWord(boolean seesFirstDebit) {
    Set<Booking.Flow> enough =
        debits == 1 && seesFirstDebit
            ? EnumSet.of(Booking.Flow.UNDELIVERABLE, Booking.Flow.RETURNED)
            : EnumSet.of(Booking.Flow.UNDELIVERABLE);
    return debits <= 1 && strayDebits.signum() == 0 && enough.containsAll(credits);
  }

  /**
   * How much of the payment has come back, unless the lines leave any doubt. It is zero if they
   * only undo debits that should not have been made.
   *
   * @param debitedElsewhere whether the payment's one rightful debit belongs to another statement
   */
  OptionalLong amountMinor(boolean debitedElsewhere) {
    long repeats = debitedElsewhere ? debits : Math.max(0, debits - 1);
    BigInteger paid = BigInteger.valueOf(paidMinor);
    BigInteger back = credited.subtract(paid.multiply(BigInteger.valueOf(repeats)));
    boolean mayCorrect = back.signum() > 0 && back.compareTo(strayDebits) <= 0;
    return unsure || mayCorrect || (onlyBySign && debits == 0) || back.compareTo(paid) > 0
        ? OptionalLong.empty()
        : OptionalLong.of(back.max(BigInteger.ZERO).longValueExact());
  }
}
