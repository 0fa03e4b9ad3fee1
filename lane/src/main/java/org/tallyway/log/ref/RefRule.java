package org.tallyway.log.ref;

import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.log.ref.RefVerdict.Cause;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * A hold, release or claw-back follows the decision that its {@code ref} names, a payment follows a
 * hold, and a successor follows a payout that failed. Each is judged alone here, and a {@link
 * ReservationOrder} bounds them together. This guards against an engine's mistakes. No gateway
 * checks it, so it does not bind the operator.
 */
public final class RefRule {
  private static final RefVerdict GO = new RefVerdict.Go();

  /** A rollback of the ledger can cause this for a successor that was sound, and will be again. */
  public static final RefVerdict REPLACES_A_DOUBT = mayStillBePaid(PaymentOutcome.IN_DOUBT);

  private RefRule() {}

  /** Judges a decision that has {@code replaces}. It waits only for what cannot be heard. */
  public static RefVerdict judgeSuccessor(Decision successor, Named named) {
    return switch (named) {
      case Named.Unheard _ ->
          new RefVerdict.Wait(
              "The lane of the payout that replaces names did not answer.", Cause.UNHEARD);
      case Named.Absent _ -> notReplaceable("an id that no decision has", true);
      case Named.Barred _ ->
          notReplaceable("an id that is barred and was never logged; leave it out", false);
      case Named.Unopened _ ->
          notReplaceable("a decision of release 0.1.0, which the log cannot open", true);
      case Named.Lost(PaymentOutcome outcome) -> unlessLost(afterFailure(outcome));
      case Named.Logged(Decision first, PaymentOutcome outcome, _) -> {
        if (first.kind() != successor.kind()
            && !(first.kind().paysWorker() && successor.kind().paysWorker())) {
          yield new RefVerdict.Never(
              "replaces names a " + first.kind().code() + ", and so needs that kind");
        } else if (first.ref() != null
            && (successor.ref() == null
                || !IdForms.composed(first.ref()).equals(IdForms.composed(successor.ref())))) {
          // Its failure has freed its part of a hold, which could otherwise be paid as well.
          yield new RefVerdict.Never(
              "replaces names a decision that has a ref, and so needs the same ref");
        }
        yield afterFailure(outcome);
      }
    };
  }

  private static RefVerdict afterFailure(PaymentOutcome outcome) {
    return switch (outcome) {
      case CANCELLED, REJECTED, RETURNED -> GO;
      case PAID, RECORDED -> notReplaceable("a payout that was " + outcome.code(), true);
      case NOT_SENT, AT_BANK, IN_DOUBT -> mayStillBePaid(outcome);
      case UNKNOWN ->
          new RefVerdict.Wait(
              "No gateway could say what became of the payout that replaces names. See `tallyway status`.",
              Cause.UNHEARD);
    };
  }

  /** The outcome of a lost decision is still known, and nothing else of it. */
  private static RefVerdict unlessLost(RefVerdict byOutcome) {
    return byOutcome.equals(GO) ? RefVerdict.Wait.BESIDE_LOSS : byOutcome;
  }

  private static RefVerdict mayStillBePaid(PaymentOutcome outcome) {
    return notReplaceable("a payout that is " + outcome.code() + " and may still be paid", true);
  }

  private static RefVerdict notReplaceable(String what, boolean mayChange) {
    return new RefVerdict.Never(Refusal.NOT_REPLACEABLE, "replaces leads to " + what, mayChange);
  }

  /**
   * Judges a decision that has a {@code ref}, which may still be as the engine typed it.
   *
   * @param form that of its bank's accounts
   */
  public static RefVerdict judge(Decision follower, Named named, AccountForm form) {
    boolean tied = isTiedToRef(follower);
    return switch (named) {
      case Named.Absent _ -> later("No decision has the id that ref names yet.");
      case Named.Unheard _ ->
          new RefVerdict.Wait(
              "The lane of the decision that ref names did not answer.", Cause.UNHEARD);
      case Named.Barred _ -> new RefVerdict.Never("ref names an id that is barred");
      case Named.Lost(PaymentOutcome outcome) ->
          tied ? unlessLost(after(outcome)) : RefVerdict.Wait.BESIDE_LOSS;
      case Named.Unopened _ when follower.kind() == Kind.RELEASE ->
          new RefVerdict.Never(
              Refusal.INVALID,
              "ref names a decision of release 0.1.0, whose amount the log cannot see",
              true);
      case Named.Unopened(boolean sameAccount, PaymentOutcome outcome) ->
          tied && !sameAccount ? forAnother("bank or account") : after(outcome);
      case Named.Logged(Decision first, PaymentOutcome outcome, long returnedMinor) -> {
        if (first.id().equals(follower.id())) {
          yield later("Its ref names the decision itself.");
        } else if (follower.kind() == Kind.RELEASE && first.kind() != Kind.HOLD) {
          yield new RefVerdict.Never(
              "a release must name a hold, and ref names a " + first.kind().code());
        } else if (follower.kind() == Kind.HOLD && first.kind() != Kind.PAY) {
          yield new RefVerdict.Never(
              "a hold may name only a payment, and ref names a " + first.kind().code());
        } else if (tied && first.kind() == Kind.CLAWBACK) {
          yield new RefVerdict.Never("ref names a clawback, which left nothing to take");
        } else if (!tied) {
          if (first.kind() != Kind.HOLD) {
            yield GO;
          }
        } else if (!first.bank().equals(follower.bank())) {
          yield forAnother("bank");
        } else if (!first.account().equalsIgnoreCase(follower.account())) {
          yield forAnother("account");
        } else if (BankCodes.mayBeAtTwoBanks(first, follower)) {
          yield forAnother("payee_bank");
        } else if (!first.currency().equals(follower.currency())) {
          yield forAnother("currency");
        } else if (!isSpeltAlike(follower, first.account(), form)) {
          // The bank's form can change.
          yield new RefVerdict.Never(
              Refusal.INVALID,
              "ref names a decision for another account, since letter case counts at this bank",
              true);
        }
        Decision measure = first.currency().equals(follower.currency()) ? follower : first;
        yield against(measure.amountMinor(), new Named.Logged(first, outcome, returnedMinor));
      }
    };
  }

  /** Whether it may make up what came back of {@code named}, which the index goes by dates for. */
  public static boolean mayMakeUp(Decision follower, Named named) {
    return follower.kind() == Kind.PAY
        && follower.details().replaces() == null
        && named instanceof Named.Logged logged
        && logged.decision().kind().paysWorker();
  }

  /**
   * A verdict as it holds for a decision at a mirror. That has happened already, and the mirror may
   * not have heard of the failure that made room for it. So it waits, and its id stays free.
   */
  public static RefVerdict atMirror(RefVerdict verdict) {
    return verdict instanceof RefVerdict.Never(Refusal reason, String detail, boolean mayChange)
            && mayChange
            && (reason == Refusal.NOT_REPLACEABLE || reason == Refusal.OVER_REF)
        ? new RefVerdict.Wait("As far as the mirror has heard, " + detail + ".", Cause.EARLY)
        : verdict;
  }

  /** Judges a decision that needs so much of one of its {@linkplain Chain#sourcesOf sources}. */
  public static RefVerdict against(long needed, Named.Logged source) {
    long left = Link.REF.limitOf(source.decision(), source.returnedMinor());
    return needed > left
        ? overRef(left, needed <= source.decision().amountMinor())
        : after(source.outcome());
  }

  /** Of two accounts that differ at most in case. Older releases logged an IBAN as it was typed. */
  private static boolean isSpeltAlike(Decision follower, String account, AccountForm form) {
    return follower.account().equals(account)
        || form.spell(follower).account().equals(account)
        || Ibans.isValid(follower.inCapitals().account());
  }

  public static RefVerdict overRef(long left, boolean mayChange) {
    return new RefVerdict.Never(
        Refusal.OVER_REF,
        "amount_minor is over the %s that is left of the decision that ref names".formatted(left),
        mayChange);
  }

  /** Whether it has a {@code ref}, and makes no sense without that decision's money. */
  public static boolean isTiedToRef(Decision decision) {
    return decision.ref() != null && decision.kind() != Kind.PAY;
  }

  /**
   * Whether the log keeps a payout's whole receipt to itself. Any gateway would pay it, so the
   * engine gets only the public part until a gateway has had it. A doubt does not show that, since
   * a rollback of the ledger casts one on every unspent slot.
   */
  public static boolean withholdsReceipt(Decision payout, PaymentOutcome outcome) {
    return payout.follows()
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
      case UNKNOWN -> RefVerdict.Wait.OUTCOME_UNHEARD;
    };
  }

  private static RefVerdict later(String detail) {
    return new RefVerdict.Wait(detail, Cause.NOT_EXECUTED);
  }

  private static RefVerdict forAnother(String what) {
    return new RefVerdict.Never("ref names a decision for another " + what);
  }
}
