package org.tallyway.spend;

import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** How a payment's outcome follows from its {@linkplain Fact facts}. It keeps no state. */
public final class OutcomeRule {
  private OutcomeRule() {}

  /** How a payment stands after its next fact. */
  public static PaymentReport after(PaymentReport before, Fact fact) {
    return replaces(fact.kind(), before.outcome()) ? reportOf(fact) : before;
  }

  /**
   * Whether such a fact decides the outcome. After a rollback, a person may rule again on a payment
   * whose facts a reader still has. So an execution undoes no return, and nothing makes an ended
   * payment unpaid.
   */
  public static boolean replaces(Fact.Kind kind, PaymentOutcome before) {
    return switch (kind) {
      case EXECUTED -> before != PaymentOutcome.PAID && before != PaymentOutcome.RETURNED;
      case REJECTED, CANCELLED -> !hasEnded(before);
      case RECORDED -> !before.isCarriedOut() && before != PaymentOutcome.RETURNED;
      case RETURNED, PART_RETURNED -> true;
      case REOPENED -> false;
    };
  }

  /** What a fact says by itself. */
  public static PaymentReport reportOf(Fact fact) {
    Fact.Detail detail = fact.detail();
    return switch (fact.kind()) {
      case EXECUTED -> PaymentReport.of(PaymentOutcome.PAID);
      case REJECTED -> PaymentReport.of(PaymentOutcome.REJECTED, 0, detail.bankCode());
      case CANCELLED -> PaymentReport.of(PaymentOutcome.CANCELLED);
      case RECORDED -> PaymentReport.of(PaymentOutcome.RECORDED);
      case REOPENED -> PaymentReport.UNKNOWN;
      case RETURNED -> PaymentReport.of(PaymentOutcome.RETURNED, 0, detail.bankCode());
      case PART_RETURNED ->
          PaymentReport.of(PaymentOutcome.PAID, detail.returnedMinor(), detail.bankCode());
    };
  }

  /**
   * What a reader of the facts may tell others. That is the ledger's present word, unless the
   * reader has an ending that the ledger has lost or has yet to record. Without the ledger it is
   * always "unknown", since any ending may have been corrected.
   *
   * @param known what the reader has
   */
  public static PaymentReport toTell(PaymentReport known, PaymentReport present) {
    boolean cameBack =
        known.outcome() == PaymentOutcome.RETURNED
            || known.returnedMinor() > present.returnedMinor();
    return switch (present.outcome()) {
      // An undo soon reaches the reader, and a return that a rollback lost waits for a person.
      case PAID -> cameBack ? PaymentReport.UNKNOWN : present;
      case IN_DOUBT -> hasEnded(known.outcome()) && !cameBack ? known : present;
      case NOT_SENT, AT_BANK ->
          known.outcome() == PaymentOutcome.PAID && !cameBack ? known : present;
      // After a rollback, a person restores a lost cancellation by ruling it rejected.
      case REJECTED -> known.outcome() == PaymentOutcome.CANCELLED ? known : present;
      case CANCELLED -> known.outcome() == PaymentOutcome.REJECTED ? known : present;
      case UNKNOWN, RETURNED, RECORDED -> present;
    };
  }

  public static boolean hasEnded(PaymentOutcome outcome) {
    return switch (outcome) {
      case PAID, REJECTED, CANCELLED, RETURNED, RECORDED -> true;
      case UNKNOWN, NOT_SENT, AT_BANK, IN_DOUBT -> false;
    };
  }
}
