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
   */
  record Logged(
      DecisionResult.Issued issued,
      String reference,
      PaymentOutcome outcome,
      Remarks remarks,
      Optional<PaymentResult.Refused> refusal)
      implements PayoutResult {
    /** Whether the bank accepted it and it has not come back, or it was recorded. */
    public boolean isExecuted() {
      return outcome.isCarriedOut();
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
      String publicPart = Receipt.withoutPrivatePart(issued.receipt());
      return new Logged(
          new DecisionResult.Issued(
              issued.id(), issued.lane(), issued.slot(), issued.window(), publicPart),
          reference,
          outcome,
          remarks,
          refusal);
    }

    /** The same payout, with later news. */
    public Logged with(
        PaymentOutcome later, Remarks laterRemarks, Optional<PaymentResult.Refused> refused) {
      return new Logged(issued, reference, later, laterRemarks, refused);
    }
  }
}
