package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Locale;
import org.tallyway.protocol.decision.PostalAddress;

/**
 * The payer's address, which a SEPA transfer to or from a country outside the EEA must carry.
 *
 * @param street with the house number; may be empty
 * @param postcode may be empty
 */
public record DebtorAddress(String street, String postcode, String town, String country) {
  public DebtorAddress {
    require(
        !town.isBlank()
            && Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(country),
        "an address needs debtor_town, and debtor_country as two capitals");
    requireFits("debtor_street", street, 70);
    requireFits("debtor_postcode", postcode, 16);
    requireFits("debtor_town", town, 35);
    var _ = inParts(street, postcode, town, country);
  }

  PostalAddress inParts() {
    return inParts(street, postcode, town, country);
  }

  private static PostalAddress inParts(
      String street, String postcode, String town, String country) {
    return new PostalAddress(
        street.isEmpty() ? null : street,
        null,
        postcode.isEmpty() ? null : postcode,
        town,
        null,
        country);
  }

  private static void requireFits(String option, String text, int most) {
    require(
        Math.max(text.length(), Sepa.spell(text).length()) <= most,
        option + " may have " + most + " characters at most");
  }
}
