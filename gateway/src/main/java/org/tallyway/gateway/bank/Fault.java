package org.tallyway.gateway.bank;

import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * What a bank's code for a refusal says is wrong. Every adapter asks here, and a bank's words never
 * count. Codes in capitals are ISO 20022's, and the others are Stripe's. A code belongs to the
 * first constant that has it, in any letter case.
 */
public enum Fault {
  /** The paying account is empty, at an agreed limit, or cannot be debited. */
  FUNDS("AM04|AM14|AM21|AM23|AG07|balance_insufficient|insufficient_funds"),
  /** The payer's account, details, bank, rights or signature are not in order. */
  PAYER(
      "AC02|AC05|AC10|AC13|AG08|AG10|BE05|BE07|BE08|BE10|BE13|BE16|RC03|RC06|RC09|RR01|RR02|DNOR"
          + "|DS09|DS0[A-K]|DS[12][0-9]"
          + "|api_key_expired|platform_api_key_expired|platform_account_required|secret_key_required"
          + "|testmode_charges_only|livemode_mismatch"),
  /** The bank has had it before, and may have paid the original. */
  COPY("AM05|DUPL|DU0[1-5]|RF01"),
  /** It came at the wrong time, which is also what a second copy of a paid file does. */
  TIMING("DT[0-9]{2}|TM01|CH03|CH04|CH19"),
  /** An account is blocked, and the code does not say whose. */
  EITHER_ACCOUNT("AC06|AG01|account_invalid|transfers_not_allowed"),
  /** The payee is mistyped, or the key is of another Stripe account, which knows none of them. */
  UNKNOWN_PAYEE("resource_missing"),
  /** The payee or their bank cannot take it. */
  PAYEE(
      "AC01|AC03|AC04|AC07|AC14|BE01|BE06|CNOR|MD07|RR03|RR04"
          + "|account_closed|insufficient_capabilities_for_transfer"),
  /** Something else in this payment is wrong, or it was cancelled. */
  PAYMENT(
      "(AC|AG|AM|BE|CH|FF|RC|RR)[0-9]{2}|AGNT|CURR|CUST|DS02|FOCR|FRAD"
          + "|amount_too_large|amount_too_small"),
  /** There is no code, or none that is known here. */
  UNEXPLAINED("(?s).*");

  /** A file names no account, bank or party but the payer's outside its transfers. */
  private static final Pattern OF_A_PARTY =
      Pattern.compile("(AC|AG|BE|RC|RR)[0-9]{2}", Pattern.CASE_INSENSITIVE);

  private final Pattern codes;

  Fault(String codes) {
    this.codes = Pattern.compile(codes, Pattern.CASE_INSENSITIVE);
  }

  /** For a code that is given for one transfer. */
  public static Fault of(String code) {
    return Arrays.stream(values())
        .filter(fault -> fault.codes.matcher(code.strip()).matches())
        .findFirst()
        .orElseThrow();
  }

  /** For a code that is given for a whole file or batch. */
  public static Fault ofWhole(String code) {
    Fault fault = of(code);
    return fault != FUNDS && OF_A_PARTY.matcher(code.strip()).matches() ? PAYER : fault;
  }

  /** For a protocol in which a rejection is the payment's own fault, unless its code disagrees. */
  public static Fault ofRejection(String code) {
    Fault fault = of(code);
    return fault == UNEXPLAINED ? PAYMENT : fault;
  }

  /** Whether it can be a final fact about one payment. */
  public boolean mayReject() {
    return mayFollowSettlement() || this == PAYMENT;
  }

  /** Whether the payee's bank can find it after the payer's bank has settled the payment. */
  public boolean mayFollowSettlement() {
    return this == PAYEE || this == EITHER_ACCOUNT || this == UNKNOWN_PAYEE;
  }

  /** Whether it is for the payer to mend. */
  public boolean isThePayers() {
    return this == FUNDS || this == PAYER;
  }
}
