package org.tallyway.client.gateway;

/** What a gateway says about one receipt that it was asked to pay or to cancel. */
public sealed interface PaymentResult {
  /**
   * The bank accepted the payment because of this request.
   *
   * @param recorded whether it was only recorded, since its bank carries nothing but payments
   */
  record Executed(String reference, boolean recorded) implements PaymentResult {
    public Executed(String reference) {
      this(reference, false);
    }
  }

  /** The same, because of an earlier request. */
  record AlreadySpent(String reference, boolean recorded) implements PaymentResult {
    public AlreadySpent(String reference) {
      this(reference, false);
    }
  }

  /** The receipt is claimed, and the bank's answer is not known yet. Ask again. */
  record InDoubt(String reference) implements PaymentResult {}

  /** Answers a cancellation: the receipt was never executed, and never will be. */
  record Cancelled(String reference) implements PaymentResult {}

  /**
   * The log's answer to the cancellation of an id that no decision has: now none can. The id may be
   * mistyped, so this says nothing of the payment that was meant.
   */
  record Barred() implements PaymentResult {}

  /**
   * This request did nothing, and repeating it will not help.
   *
   * @param spendable false only if the ledger has recorded that the receipt was never executed and
   *     never will be, which makes it safe to issue the payment anew
   */
  record Refused(Refusal reason, String detail, boolean spendable) implements PaymentResult {}

  /** This request did nothing. Send it again later. */
  record Retry(Delay reason, String detail, long afterMillis) implements PaymentResult {}

  /** Why a receipt is refused. */
  enum Refusal {
    INVALID_RECEIPT,
    OUTSIDE_WINDOW,
    NOT_IN_LOG,
    SLOT_CONFLICT,
    WRONG_BANK,
    BANK_REJECTED,
    CANCELLED,
    /** Given only to the log. */
    PARKED
  }

  /** Why a receipt must wait. */
  enum Delay {
    AWAITING_AUDIT,
    STALE_STATUS,
    SUSPENDED,
    LEDGER_UNREACHABLE,
    BANK_DOWN,
    OVERLOADED
  }

  /** Whether sending the receipt again would tell nothing new. */
  default boolean isFinal() {
    return !(this instanceof InDoubt || this instanceof Retry);
  }
}
