package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.OptionalLong;

/**
 * The one rule by which a statement may change the ledger. A recorded return invites a second
 * payment, so it rests on the bank's code for one. Signs, columns and words never make one.
 */
final class MoneyBack {
  private final long paidMinor;
  private BigInteger credited = BigInteger.ZERO;

  /**
   * What was debited in other amounts than the payment's. A credit may only be putting it right.
   */
  private BigInteger strayDebits = BigInteger.ZERO;

  private long debits;
  private long credits;
  private Booking.Flow lastCredit = Booking.Flow.UNSURE;
  private boolean unsure;

  /** Whether some credit is one only by its sign, which an export may have the other way round. */
  private boolean onlyBySign;

  /** For a payment of this amount. Give it only lines in the payment's currency. */
  MoneyBack(long paidMinor) {
    this.paidMinor = paidMinor;
  }

  void addDebit(Booking line) {
    if (line.isFor(paidMinor)) {
      debits++;
    } else {
      strayDebits = strayDebits.add(BigInteger.valueOf(line.amountMinor()));
    }
  }

  /** Notes a debit in another currency, which a credit may be putting right. */
  void addForeignDebit() {
    unsure = true;
  }

  /** Takes a line that is, or calls itself, money coming back. */
  void addCredit(Booking line) {
    switch (line.flow()) {
      case IN, RETURNED, UNDELIVERABLE -> {}
      case NO_MINUS -> onlyBySign |= line.movement() != Booking.Movement.RETURN;
      case OUT, UNSURE -> unsure = true;
    }
    credits++;
    lastCredit = line.flow();
    credited = credited.add(BigInteger.valueOf(line.amountMinor()));
  }

  /**
   * Whether the bank itself says that this payment came back. Without its one debit in sight, the
   * credit may undo a repeat from another statement, unless its reason would stop both transfers.
   *
   * @param seesFirstDebit whether the statement lists all that was booked from the payment's seal
   *     on, so that a sole debit is no repeat
   */
  boolean isBanksWord(boolean seesFirstDebit) {
    return credits == 1
        && debits <= 1
        && strayDebits.signum() == 0
        && (lastCredit == Booking.Flow.UNDELIVERABLE
            || (lastCredit == Booking.Flow.RETURNED && debits == 1 && seesFirstDebit));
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
