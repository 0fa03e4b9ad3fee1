package org.tallyway.log.link;

import java.util.Optional;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/**
 * What came of taking a receipt to the gateways.
 *
 * @param outcome {@code UNKNOWN} if none answered
 * @param remarks a receipt that is refused and unspent needs a person
 * @param refusal a gateway's refusal, if that is how it ended
 * @param retry a gateway's answer, if it put it off
 */
public record Delivered(
    PaymentOutcome outcome,
    Remarks remarks,
    Optional<PaymentResult.Refused> refusal,
    Optional<PaymentResult.Retry> retry) {
  public static final Delivered NOT_SENT = new Delivered(PaymentOutcome.NOT_SENT);
  public static final Delivered UNKNOWN = new Delivered(PaymentOutcome.UNKNOWN);
  public static final Delivered PAID = new Delivered(PaymentOutcome.PAID);

  public Delivered(PaymentOutcome outcome) {
    this(outcome, Remarks.NONE, Optional.empty(), Optional.empty());
  }

  /** From the ledger's word, as a look-up would put it. */
  public static Delivered of(PaymentReport report) {
    return new Delivered(
        report.outcome(),
        Remarks.of(report),
        Payout.refusalFor(report.outcome()),
        Optional.empty());
  }

  public static Delivered of(PaymentReply reply) {
    return switch (reply.result()) {
      case PaymentResult.Executed done when done.recorded() ->
          new Delivered(PaymentOutcome.RECORDED);
      case PaymentResult.AlreadySpent spent when spent.recorded() ->
          new Delivered(PaymentOutcome.RECORDED);
      case PaymentResult.Executed _, PaymentResult.AlreadySpent _ ->
          new Delivered(PaymentOutcome.PAID);
      case PaymentResult.InDoubt _ ->
          new Delivered(reply.atBank() ? PaymentOutcome.AT_BANK : PaymentOutcome.IN_DOUBT);
      case PaymentResult.Cancelled _ -> new Delivered(PaymentOutcome.CANCELLED);
      case PaymentResult.Retry retry ->
          new Delivered(
              PaymentOutcome.NOT_SENT, Remarks.NONE, Optional.empty(), Optional.of(retry));
      case PaymentResult.Barred _ -> NOT_SENT;
      // It keeps the reason for which it was listed.
      case PaymentResult.Refused refused when refused.reason() == PaymentResult.Refusal.PARKED ->
          new Delivered(
              PaymentOutcome.NOT_SENT, Remarks.NONE, Optional.of(refused), Optional.empty());
      case PaymentResult.Refused refused ->
          new Delivered(
              outcomeOf(refused),
              refused.spendable()
                  ? Remarks.waiting(WaitReason.of(refused.reason()))
                  : Remarks.ofBank(reply.bankCode(), 0),
              Optional.of(refused),
              Optional.empty());
    };
  }

  /** Of a receipt that was paid earlier. The ledger may not have heard of that yet. */
  public static Delivered ofSpent(PaymentReport report) {
    return switch (report.outcome()) {
      case PAID, RETURNED, RECORDED, UNKNOWN -> of(report);
      default -> PAID;
    };
  }

  public Optional<PaymentResult.Delay> delay() {
    return retry.map(PaymentResult.Retry::reason);
  }

  public Optional<OwnWait> ownWait() {
    return retry.flatMap(OwnWait::in);
  }

  /** Whether it was put off for its own window's sake, and not its bank's. */
  public boolean awaitsAudit() {
    return delay().equals(Optional.of(PaymentResult.Delay.AWAITING_AUDIT));
  }

  public boolean foundNoRoom() {
    return delay().equals(Optional.of(PaymentResult.Delay.OVERLOADED));
  }

  /** Whether what kept it would keep any payout, whatever its bank. */
  public boolean awaitsPaymentSide() {
    return delay()
        .map(
            why ->
                why == PaymentResult.Delay.STALE_STATUS
                    || why == PaymentResult.Delay.LEDGER_UNREACHABLE)
        .orElse(!isTaken());
  }

  /** Whether a gateway has dealt with it, so that sending it again would add nothing. */
  public boolean isTaken() {
    return refusal.isPresent()
        || (outcome != PaymentOutcome.NOT_SENT && outcome != PaymentOutcome.UNKNOWN);
  }

  public boolean isParked() {
    return refusal.filter(why -> why.reason() == PaymentResult.Refusal.PARKED).isPresent();
  }

  /** Whether it shows that its bank is at work. */
  public boolean isBanksWord() {
    return outcome == PaymentOutcome.PAID
        || outcome == PaymentOutcome.REJECTED
        || outcome == PaymentOutcome.AT_BANK;
  }

  /** "Not sent" speaks for one try, so it is no news of the payment. */
  public Note note(long slot, boolean instant) {
    if (outcome != PaymentOutcome.NOT_SENT && outcome != PaymentOutcome.UNKNOWN) {
      Note.Next next = outcome == PaymentOutcome.IN_DOUBT ? Note.Next.DOUBT : Note.Next.NO_CHANGE;
      return new Note(slot, outcome, next, remarks);
    }
    Note.Next again = instant ? Note.Next.HURRY : Note.Next.CARRY;
    return new Note(
        slot, PaymentOutcome.UNKNOWN, refusal.isPresent() ? Note.Next.STOP : again, remarks);
  }

  private static PaymentOutcome outcomeOf(PaymentResult.Refused refused) {
    if (refused.spendable()) {
      return PaymentOutcome.NOT_SENT;
    }
    return refused.reason() == PaymentResult.Refusal.BANK_REJECTED
        ? PaymentOutcome.REJECTED
        : PaymentOutcome.CANCELLED;
  }
}
