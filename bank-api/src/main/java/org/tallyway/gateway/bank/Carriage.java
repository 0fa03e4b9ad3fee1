package org.tallyway.gateway.bank;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/** What a gateway does with one kind of decision at one bank. */
public enum Carriage {
  /** The bank is told the decision as it is. */
  SENT,
  /** Its hold was money that was never sent, so a release goes as a payment. */
  AS_PAYMENT,
  /** It is spent in the ledger, and the bank hears nothing. */
  RECORDED,
  /**
   * The bank takes back the payment that the claw-back names. If it names no payment, it is
   * recorded.
   */
  REVERSAL,
  REFUSED;

  static Carriage of(Decision decision, Bank bank) {
    Kind kind = decision.kind();
    if (bank.carries(kind)) {
      return SENT;
    }
    // A bank that takes claw-backs would take those of a hold that it never had.
    if (!bank.carries(Kind.PAY)
        || bank.carries(Kind.HOLD)
        || bank.carries(Kind.CLAWBACK)
        || bank.carries(Kind.RELEASE)) {
      return REFUSED;
    }
    if (kind == Kind.CLAWBACK && decision.ref() != null && bank.reversesPayments()) {
      return REVERSAL;
    }
    return kind == Kind.RELEASE ? AS_PAYMENT : RECORDED;
  }

  /** The decision as the bank's adapter is to see it. */
  Decision shown(Decision it) {
    return this == AS_PAYMENT
        ? new Decision(
            it.id(),
            it.worker(),
            Kind.PAY,
            it.amountMinor(),
            it.currency(),
            it.bank(),
            it.account(),
            it.reason(),
            it.payeeName(),
            it.ref(),
            it.details())
        : it;
  }
}
