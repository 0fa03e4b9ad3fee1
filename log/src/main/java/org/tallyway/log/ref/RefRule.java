package org.tallyway.log.ref;

import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.log.ref.RefVerdict.Cause;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * A hold or claw-back follows the decision that its {@code ref} names, and a payment follows a
 * hold. This guards against an engine's mistakes. No gateway checks it, so it does not bind the
 * operator.
 */
public final class RefRule {
  private static final RefVerdict GO = new RefVerdict.Go();

  private RefRule() {}

  /** Judges a decision that has a {@code ref}. */
  public static RefVerdict judge(Decision follower, Named named) {
    boolean takes = takesMoney(follower);
    return switch (named) {
      case Named.Absent _ -> later("No decision has the id that ref names yet.");
      case Named.Unheard _ ->
          new RefVerdict.Wait(
              "The lane of the decision that ref names did not answer.", Cause.UNHEARD);
      case Named.Barred _ -> new RefVerdict.Never("ref names an id that is barred");
      case Named.Unopened(boolean sameAccount, PaymentOutcome outcome) ->
          takes && !sameAccount ? forAnother("bank or account") : after(outcome);
      case Named.Logged(Decision first, PaymentOutcome outcome, long returnedMinor) -> {
        if (first.id().equals(follower.id())) {
          yield later("Its ref names the decision itself.");
        } else if (!takes) {
          yield first.kind() == Kind.HOLD ? after(outcome) : GO;
        } else if (!first.bank().equals(follower.bank())) {
          yield forAnother("bank");
        } else if (!first.account().equalsIgnoreCase(follower.account())) {
          yield forAnother("account");
        } else if (!first.currency().equals(follower.currency())) {
          yield forAnother("currency");
        }
        long left = first.amountMinor() - returnedMinor;
        yield follower.kind() == Kind.CLAWBACK && follower.amountMinor() > left
            ? new RefVerdict.Never(
                Refusal.OVER_REF,
                "amount_minor is over the %s that is left of the decision that ref names"
                    .formatted(left),
                follower.amountMinor() <= first.amountMinor())
            : after(outcome);
      }
    };
  }

  /** Whether it has a {@code ref}, and takes from the worker what that one gave. */
  public static boolean takesMoney(Decision decision) {
    return decision.ref() != null && decision.kind() != Kind.PAY;
  }

  /**
   * Whether the log keeps a payout's whole receipt to itself. Any gateway would pay it, so the
   * engine gets only the public part until a gateway has had it. A doubt does not show that, since
   * a rollback of the ledger casts one on every unspent slot.
   */
  public static boolean withholdsReceipt(Decision payout, PaymentOutcome outcome) {
    return payout.ref() != null
        && (outcome == PaymentOutcome.NOT_SENT
            || outcome == PaymentOutcome.UNKNOWN
            || outcome == PaymentOutcome.IN_DOUBT);
  }

  private static RefVerdict after(PaymentOutcome outcome) {
    return switch (outcome) {
      case PAID, RECORDED -> GO;
      case CANCELLED, REJECTED, RETURNED ->
          new RefVerdict.Never(
              Refusal.INVALID, "ref names a decision that was " + outcome.code(), true);
      case NOT_SENT -> later("The decision that ref names has not been sent. Have it paid first.");
      case AT_BANK, IN_DOUBT ->
          new RefVerdict.Wait(
              "The decision that ref names has no outcome from its bank yet.", Cause.UNDER_WAY);
      case UNKNOWN ->
          new RefVerdict.Wait(
              "No gateway could say what became of the decision that ref names. See `tallyway status`.",
              Cause.UNHEARD);
    };
  }

  private static RefVerdict later(String detail) {
    return new RefVerdict.Wait(detail, Cause.NOT_EXECUTED);
  }

  private static RefVerdict forAnother(String what) {
    return new RefVerdict.Never("ref names a decision for another " + what);
  }
}
