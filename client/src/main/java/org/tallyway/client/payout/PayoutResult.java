package org.tallyway.client.payout;

import java.util.Optional;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;

/** What the log says about one decision that it was asked to pay. */
public sealed interface PayoutResult {
  /** A refusal or a delay, as for a decision alone. It is never {@code Issued}. */
  record NotLogged(DecisionResult why) implements PayoutResult {}

  /**
   * The log has it, and takes it to a final outcome, or to a person, with no further call.
   *
   * @param reference what the bank prints on its statement
   * @param outcome so far
   * @param refusal a gateway's, if it gave one. Pay anew only if that is not spendable.
   * @param outcomeAtMs the date of an event of the feed that it reflects, or 0. The feed may be
   *     ahead of it: see {@link #isNewerThan}.
   */
  record Logged(
      DecisionResult.Issued issued,
      String reference,
      PaymentOutcome outcome,
      Remarks remarks,
      Optional<PaymentResult.Refused> refusal,
      long outcomeAtMs)
      implements PayoutResult {
    public Logged(
        DecisionResult.Issued issued,
        String reference,
        PaymentOutcome outcome,
        Remarks remarks,
        Optional<PaymentResult.Refused> refusal) {
      this(issued, reference, outcome, remarks, refusal, 0);
    }

    /**
     * Whether an engine may store this in place of the last event that it has of the same payout.
     * An event always replaces a result.
     */
    public boolean isNewerThan(PayoutEvent event) {
      return outcomeAtMs > event.particulars().outcomeAtMs();
    }

    /**
     * Whether the bank accepted it and it has not come back, or it was only recorded. Ask {@link
     * #isPaid} before you count a claw-back as recovered.
     */
    public boolean isExecuted() {
      return outcome.isCarriedOut();
    }

    /** Whether it is executed, and a bank has moved the money. */
    public boolean isPaid() {
      return outcome == PaymentOutcome.PAID;
    }

    /** Whether the bank accepted it, and the whole of it came back. */
    public boolean isReturned() {
      return outcome == PaymentOutcome.RETURNED;
    }

    /** Whether it is not executed, returned or refused yet. */
    public boolean isPending() {
      return !isExecuted() && !isReturned() && refusal.isEmpty();
    }

    /** Whether it waits for a person, which its remarks give the reason for. */
    public boolean needsPerson() {
      return remarks.reason().isPresent();
    }

    /** The same, with a receipt that no gateway would pay. */
    public Logged withoutPrivatePart() {
      return withReceipt(Receipt.withoutPrivatePart(issued.receipt()));
    }

    Logged withReceipt(String receipt) {
      return new Logged(
          new DecisionResult.Issued(
              issued.id(), issued.lane(), issued.slot(), issued.window(), receipt),
          reference,
          outcome,
          remarks,
          refusal,
          outcomeAtMs);
    }

    /** The same payout, with later news. */
    public Logged with(
        PaymentOutcome later, Remarks laterRemarks, Optional<PaymentResult.Refused> refused) {
      return new Logged(issued, reference, later, laterRemarks, refused, outcomeAtMs);
    }
  }
}
