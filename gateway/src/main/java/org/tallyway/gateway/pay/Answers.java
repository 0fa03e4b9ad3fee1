package org.tallyway.gateway.pay;

import org.tallyway.client.gateway.PaymentResult.Delay;
import org.tallyway.client.gateway.PaymentResult.Refusal;
import org.tallyway.client.gateway.PaymentResult.Refused;
import org.tallyway.client.gateway.PaymentResult.Retry;
import org.tallyway.ledgerapi.Grounds;

/** Every refusal and delay that a gateway gives, in its words. */
final class Answers {
  static final Retry STALE_STATUS =
      new Retry(
          Delay.STALE_STATUS, "This gateway has no status from the board under 15 s old.", 500);
  static final Retry WINDOW_NOT_SHOWN =
      new Retry(
          Delay.STALE_STATUS, "The board's status does not show this receipt's window yet.", 250);
  static final Retry FORKED =
      new Retry(Delay.STALE_STATUS, "A pinned watch has seen the board fork.", 500);
  static final Retry WATCHES_UNHEARD =
      new Retry(Delay.STALE_STATUS, "This gateway has yet to hear from its pinned watches.", 500);
  static final Retry SUSPENDED =
      new Retry(
          Delay.SUSPENDED,
          "The operator is suspended, so the receipt must wait for its window's seal.",
          1000);
  static final Retry AWAITING_SEAL =
      new Retry(Delay.AWAITING_AUDIT, "The receipt must wait for its window's seal.", 400);

  /**
   * Long enough for nearly any open window. The wait is the same for all, so that holds return as
   * evenly as they came: a second's worth returning at the vouch would delay the payments around
   * it.
   */
  static final Retry AWAITING_SEAL_AND_VOUCH =
      new Retry(
          Delay.AWAITING_AUDIT, "The receipt must wait for its window's seal and audit.", 1500);

  static final Retry AUDIT_OVERDUE =
      new Retry(
          Delay.AWAITING_AUDIT, "The audit is over 10 minutes behind. Check the watches.", 1000);
  static final Retry AUDIT_FAILED =
      new Retry(
          Delay.AWAITING_AUDIT,
          "This receipt's window failed its audit. Cancel the receipt to issue it anew.",
          5000);
  static final Retry NO_PROOF =
      new Retry(
          Delay.AWAITING_AUDIT, "No watch or log node gave a proof for this receipt's slot.", 250);
  static final Retry REF_NOT_FOUND =
      new Retry(
          Delay.AWAITING_AUDIT,
          "No watch or log node shows a sealed decision of this account with the id that ref names.",
          1000);
  static final Retry LEDGER_UNREACHABLE =
      new Retry(
          Delay.LEDGER_UNREACHABLE,
          "The ledger does not answer this gateway, or may not grant yet. `tallyway status` says why.",
          100);
  static final Retry BANK_DOWN =
      new Retry(Delay.BANK_DOWN, "The bank is not taking transfers.", 500);

  /** Released clients refuse a reason that they do not know. */
  static final Retry FROZEN = new Retry(Delay.BANK_DOWN, "Payments to this bank are frozen.", 2000);

  static final Retry RAIL_REFUSED =
      new Retry(Delay.BANK_DOWN, "The ledger has refused this gateway's rail to the bank.", 1000);
  static final Retry SETUPS_DIFFER =
      new Retry(Delay.BANK_DOWN, "The gateways have different settings for the bank.", 1000);
  static final Retry KEY_UNCONFIRMED =
      new Retry(
          Delay.BANK_DOWN, "This gateway has no key for the bank that its trust file names.", 500);
  static final Retry BANK_BACKED_UP =
      new Retry(Delay.OVERLOADED, "More transfers are waiting than the bank has room for.", 500);
  static final Retry NOT_TAKEN =
      new Retry(Delay.BANK_DOWN, "The bank did not take the transfer, and it was withdrawn.", 100);
  static final Retry OVERLOADED =
      new Retry(Delay.OVERLOADED, "This gateway has too many payments in hand.", 100);

  static final Refused OUTSIDE_WINDOW =
      new Refused(
          Refusal.OUTSIDE_WINDOW,
          "The receipt is not in a window that the board confirmed before it.",
          true);
  static final Refused NOT_IN_LOG =
      new Refused(Refusal.NOT_IN_LOG, "The seal holds something else in this slot.", true);
  static final Refused UNSERVED_BANK =
      new Refused(Refusal.WRONG_BANK, "This gateway does not serve the receipt's bank.", true);
  static final Refused UNCARRIED_KIND =
      new Refused(
          Refusal.WRONG_BANK,
          "This gateway's rail to the bank cannot carry this kind of decision.",
          true);

  static final Refused HOLD_OF_MONEY_SENT =
      uncarried(
          "a bank that carries only payments can hold only money that was never sent, so a hold there has no ref");
  static final Refused PARKED =
      new Refused(
          Refusal.PARKED,
          "The log has stopped sending this payout, so it waits for a person.",
          true);

  // The rest repeat what the ledger has recorded.
  static final Refused SLOT_CONFLICT =
      new Refused(Refusal.SLOT_CONFLICT, "A different receipt has claimed this slot.", false);
  static final Refused BARRED = new Refused(Refusal.NOT_IN_LOG, NOT_IN_LOG.detail(), false);
  static final Refused BANK_REJECTED =
      new Refused(Refusal.BANK_REJECTED, "The bank rejected the transfer.", false);
  static final Refused CANCELLED =
      new Refused(Refusal.CANCELLED, "The receipt was cancelled.", false);

  private static final long VOUCH_MILLIS = 150;
  private static final long LONGEST_WAIT_MILLIS = 5000;

  private Answers() {}

  /**
   * The wait grows with the window's age, or holds would pile up into a storm while no watch runs.
   */
  static Retry awaitingVouch(long windowsSealedSince) {
    return new Retry(
        Delay.AWAITING_AUDIT,
        "No pinned watch has vouched for this receipt's window yet.",
        Math.min(VOUCH_MILLIS * windowsSealedSince, LONGEST_WAIT_MILLIS));
  }

  static Refused rejected(Grounds grounds) {
    return grounds.text().isEmpty()
        ? BANK_REJECTED
        : new Refused(
            Refusal.BANK_REJECTED, "The bank rejected the transfer: " + grounds.text(), false);
  }

  static Refused uncarried(String why) {
    return new Refused(
        Refusal.WRONG_BANK,
        "This gateway's rail cannot carry it: " + why + ". Cancel the receipt to issue it anew.",
        true);
  }

  /** A damaged copy says nothing about the original, which may well be payable. */
  static Refused invalid(String why) {
    return new Refused(Refusal.INVALID_RECEIPT, "The receipt is not valid: " + why + ".", true);
  }
}
