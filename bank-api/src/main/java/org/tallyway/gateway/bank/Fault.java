package org.tallyway.gateway.bank;

import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a bank's code for a refusal says is wrong. Every adapter asks here, and a bank's words never
 * count. Codes in capitals are ISO 20022's, and the others are Stripe's. A code belongs to the
 * first constant that has it, in any letter case.
 *
 * <p>A refusal rejects a payment for good only if its code is about the payee ({@link
 * #isThePayees}), or is declared to be. Those codes are listed one by one, so that a new one
 * rejects nothing.
 */
public enum Fault {
  /** The paying account is empty, at an agreed limit, or cannot be debited. */
  FUNDS("AM04|AM14|AM21|AM23|AG07|balance_insufficient|insufficient_funds"),
  /** The bank has had it before, and may have paid the original. */
  COPY("AM05|DS15|DUPL|DU[0-9]{2}|RF01"),
  /** It came at the wrong time, which is also what a second copy of a paid file does. */
  TIMING("DT[0-9]{2}|TM01|CH03|CH04|CH19"),
  /** The payee has no such account. Their bank may find that after settlement. */
  PAYEES_ACCOUNT(
      "AC01|AC03|AC04|AC07|AC14|BE01|BE06|CNOR|MD07|RR03"
          + "|account_closed|insufficient_capabilities_for_transfer"),
  /** The payee's details, bank or amount are the cause. */
  PAYEE(
      "AB05|AB08|AB09|AC11|AG06|AG11|BE04|BE11|BE14|BE17|BE22|RC04|RC07|RC10"
          + "|amount_too_large|amount_too_small"),
  /** An account is blocked, and the code does not say whose. */
  EITHER_ACCOUNT("AC06|AG01|account_invalid|transfers_not_allowed"),
  /** A payment failed, in a way that can also befall all of a payer's. */
  EITHER_SIDE("AB06|AB07|AM02|AM03|AM06|AM09|AM12|AM13|AM15|CURR|DS24|ED05|FRAD|MS03|RR04"),
  /** The payee is mistyped, or the key is of another Stripe account, which knows none of them. */
  UNKNOWN_PAYEE("resource_missing"),
  /** The payer's account, details, bank, rights or signature are not in order. */
  PAYER(
      "AC02|AC05|AC10|AC13|AG05|AG08|AG10|BE05|BE07|BE08|BE10|BE13|BE16|RC03|RC06|RC09|RR01|RR02"
          + "|DNOR|DS09|DS0[A-K]|DS[12][0-9]"
          + "|api_key_expired|platform_api_key_expired|platform_account_required|secret_key_required"
          + "|testmode_charges_only|livemode_mismatch"),
  /** The message's form, the bank's own systems, or anything else that names no payee. */
  FORM("(AB|AC|AG|AM|BE|CH|ED|FF|RC|RR|TD)[0-9]{2}|AGNT|DS04|DS08"),
  /** There is no code, or none that is known here. */
  UNKNOWN("(?s).*"),
  /** The same, at a bank that may have a code of its own for a duplicate. */
  UNDECLARED("(?!)");

  /** Those of the payer's and the form's that any bank on the way to a payee can cause too. */
  private static final Pattern ON_THE_WAY = Pattern.compile("AG10|AM23");

  private static final Pattern OF_THE_FILE = Pattern.compile("(CH|DS|FF|TD)..");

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

  /** For a code that is given for a whole file or batch, which is about no one payee. */
  public static Fault ofWhole(String code) {
    Fault fault = of(code);
    return fault.mayReject() || fault == FORM ? PAYER : fault;
  }

  /** Whether one payee, or their bank, can draw this code of ISO 20022 while others are paid. */
  public static boolean fitsOnePayee(String code) {
    Fault fault = of(code);
    return fault.mayReject()
        || ON_THE_WAY.matcher(code).matches()
        || (fault == FORM && !OF_THE_FILE.matcher(code).matches());
  }

  /**
   * For a protocol in which each bank has codes of its own.
   *
   * @param payeeCodes those that the bank's settings declare to be about the payee
   */
  public static Fault ofOwn(String code, Set<String> payeeCodes) {
    Fault fault = of(code, payeeCodes);
    return fault == UNKNOWN ? UNDECLARED : fault;
  }

  /** As {@link #of(String)}, at a bank whose settings declare some codes to be about the payee. */
  public static Fault of(String code, Set<String> payeeCodes) {
    Fault fault = of(code);
    boolean declared = payeeCodes.stream().anyMatch(code.strip()::equalsIgnoreCase);
    return declared && fault.mayBeDeclared() && !fault.isThePayees() ? PAYEE : fault;
  }

  /** Whether settings may declare its codes to be about the payee. */
  public boolean mayBeDeclared() {
    return !isThePayers() && this != COPY;
  }

  /** Whether the code alone shows that it is about the payee. */
  public boolean isThePayees() {
    return this == PAYEES_ACCOUNT || this == PAYEE;
  }

  /** Whether it may be about either. Only a file's other transfers, sent with it, can tell. */
  public boolean isEitherSides() {
    return this == EITHER_ACCOUNT || this == EITHER_SIDE || this == UNKNOWN_PAYEE;
  }

  /** Whether it can be a final fact about one payment. */
  public boolean mayReject() {
    return isThePayees() || isEitherSides();
  }

  /** Whether it is for the payer to mend. */
  public boolean isThePayers() {
    return this == FUNDS || this == PAYER;
  }
}
