package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.decision.BankCodes;

/**
 * What only some banks need in a file. Each may be empty.
 *
 * @param initiator the number that the bank has given the sender of the files
 * @param scheme the code for that kind of number, such as {@code CUST}
 * @param issuer who gave it, such as {@code CBI}
 * @param payeeBic the bank of every account that is no IBAN
 */
public record Identifiers(String initiator, String scheme, String issuer, String payeeBic) {
  public static final Identifiers NONE = new Identifiers("", "", "", "");

  private static final String PLAIN_TEXT = "([!-~]([ -~]{0,33}[!-~])?)?";

  public Identifiers {
    require(initiator.matches(PLAIN_TEXT), "initiator_id must be 1 to 35 ASCII characters");
    require(issuer.matches(PLAIN_TEXT), "initiator_issuer must be 1 to 35 ASCII characters");
    require(scheme.matches("[A-Z0-9]{0,4}"), "initiator_scheme must be a code, such as CUST");
    require(
        !initiator.isEmpty() || (scheme + issuer).isEmpty(),
        "initiator_scheme and initiator_issuer need initiator_id");
    require(
        payeeBic.isEmpty() || BankCodes.isBic(payeeBic),
        "payee_bic must be a BIC of 8 or 11 characters");
  }
}
