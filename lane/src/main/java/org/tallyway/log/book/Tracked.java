package org.tallyway.log.book;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.spend.OutcomeRule;

/**
 * One decision, as the book has it.
 *
 * @param bank may be empty text once it is finished
 * @param outcome the last that the log heard of. The ledger may know a later one.
 * @param remarks their reason is the one record of whether it needs a person
 * @param handedBack whether the node that first carried it has given up
 * @param stopped whether the log sends it no more
 * @param heldBack whether a stop of its worker or account is why
 * @param withheld whether it is not cleared, or is unsent in a cancelled batch. It is then never
 *     sent, and no answer has its receipt's private part.
 * @param cancelling whether it was cleared, and it or its batch has been cancelled. Only the ledger
 *     can say whether that came in time.
 * @param sinceUtcMs when it was resumed, or else asked for, or else logged. It may be off by a
 *     second.
 * @param markedUtcMs when it was stopped, or fell into doubt
 * @param urgent whether it is unfinished, and someone is waiting for the money
 * @param turns its bank's, if it is unfinished
 */
public record Tracked(
    long slot,
    String bank,
    PaymentOutcome outcome,
    Remarks remarks,
    boolean asked,
    boolean handedBack,
    boolean stopped,
    boolean heldBack,
    boolean awaitsRef,
    boolean withheld,
    boolean cancelling,
    long sinceUtcMs,
    long markedUtcMs,
    boolean urgent,
    List<Turn> turns) {
  public boolean isFinished() {
    return OutcomeRule.hasEnded(outcome);
  }

  /**
   * Whether it has left its bank's queue, at {@link #markedUtcMs}, and may come to need a person.
   */
  boolean isMarked() {
    return stopped || outcome == PaymentOutcome.IN_DOUBT;
  }

  /** Whether it waits for an approval or a limit, so that nobody has had its whole receipt. */
  public boolean isUncleared() {
    return withheld && !cancelling && !isFinished();
  }

  Tracked withBank(String name) {
    return with(name, turns);
  }

  Tracked withTurns(List<Turn> ofBank) {
    return with(bank, ofBank);
  }

  private Tracked with(String name, List<Turn> ofBank) {
    return new Tracked(
        slot,
        name,
        outcome,
        remarks,
        asked,
        handedBack,
        stopped,
        heldBack,
        awaitsRef,
        withheld,
        cancelling,
        sinceUtcMs,
        markedUtcMs,
        urgent,
        ofBank);
  }

  public boolean needsPerson() {
    return remarks.reason().isPresent();
  }

  public boolean isOverLimit() {
    return remarks.reason().equals(Optional.of(WaitReason.OVER_LIMIT));
  }

  /** Whether it waits for a person and was never sent. */
  public boolean isResumable() {
    return remarks.reason().filter(reason -> reason.isResumable()).isPresent();
  }

  /**
   * Whether a request to pay it adds nothing: it is over, or is a payout that a gateway has had.
   */
  public boolean hasGoneOut() {
    return isFinished() || (asked && outcome != PaymentOutcome.NOT_SENT);
  }

  /** Its outcome as the ledger would put it. */
  public PaymentReport report() {
    return PaymentReport.of(outcome, remarks.returnedMinor(), remarks.bankCode());
  }
}
