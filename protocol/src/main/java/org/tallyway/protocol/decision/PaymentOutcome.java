package org.tallyway.protocol.decision;

import java.util.Locale;
import org.tallyway.protocol.wire.InvalidException;

/** What became of a decision on the payment side. The order is part of the byte formats. */
public enum PaymentOutcome {
  /** The payment side's word could not be had. */
  UNKNOWN,
  /** No gateway has claimed it. */
  NOT_SENT,
  /** It is being handed over, or the bank has it and has not settled it. */
  AT_BANK,
  /** It was handed over, and the bank's answer is not known. */
  IN_DOUBT,
  /** The bank executed it. That goes for a hold or claw-back too. */
  PAID,
  /** The bank refused it. It was not executed, and never will be. */
  REJECTED,
  /** It was not executed, and never will be. */
  CANCELLED,
  /** It was executed, and the money came back. */
  RETURNED,
  /**
   * A hold or claw-back that was spent once at a bank that carries only payments. No money moved.
   */
  RECORDED;

  private final String code = name().toLowerCase(Locale.ROOT);

  /** The name used in JSON and CSV. */
  public String code() {
    return code;
  }

  /**
   * Whether a gateway is known to have taken it to its bank. A rollback casts a doubt on every
   * slot.
   */
  public boolean hasReachedBank() {
    return this != UNKNOWN && this != NOT_SENT && this != IN_DOUBT && this != CANCELLED;
  }

  public boolean isCarriedOut() {
    return this == PAID || this == RECORDED;
  }

  public static PaymentOutcome of(String code) {
    for (PaymentOutcome outcome : values()) {
      if (outcome.code.equals(code)) {
        return outcome;
      }
    }
    throw new InvalidException(
        "outcome must be paid, recorded, at_bank, not_sent, in_doubt, cancelled, rejected, returned or"
            + " unknown");
  }
}
