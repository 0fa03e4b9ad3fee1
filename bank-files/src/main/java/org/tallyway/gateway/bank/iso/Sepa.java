package org.tallyway.gateway.bank.iso;

import com.anyascii.AnyAscii;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;

/** What a SEPA credit transfer can carry. One transfer beyond that gets a whole file refused. */
final class Sepa {
  private static final long MAX_CENTS = 99_999_999_999L;

  /** SEPA allows a name half of what ISO 20022 does, in whatever characters. */
  static final int MAX_NAME_CHARS = 70;

  /** By the first letters of their IBANs, which dependent territories share with their states. */
  private static final Set<String> COUNTRIES =
      Set.of(
          ("AD AL AT BE BG CH CY CZ DE DK EE ES FI FR GB GI GR HR HU IE IS IT LI LT LU LV MC MD ME MK"
                  + " MT NL NO PL PT RO RS SE SI SK SM VA")
              .split(" "));

  /** Emoji and the like, which would be spelt out as words. */
  private static final Pattern PICTURE = Pattern.compile("[\\p{So}\\p{Cc}]");

  /** A bank may take a slash for the start of a code. */
  private static final Pattern NOT_IN_NAME = Pattern.compile("[^a-zA-Z0-9?:().,'+-]+");

  private Sepa() {}

  /** Why SEPA cannot carry a payment, if it cannot. */
  static Optional<String> obstacleTo(Decision payment) {
    if (!payment.currency().equals("EUR")) {
      return Optional.of("SEPA carries only EUR");
    }
    if (payment.amountMinor() > MAX_CENTS) {
      return Optional.of("SEPA carries at most 999,999,999.99 EUR");
    }
    if (!Ibans.isValid(payment.account())) {
      return Optional.of("SEPA pays only to an IBAN");
    }
    String country = payment.account().substring(0, 2);
    if (!COUNTRIES.contains(country)) {
      return Optional.of("SEPA does not reach an IBAN of " + country);
    }
    String name = payment.payeeName();
    return name == null || spell(name).chars().noneMatch(Character::isLetterOrDigit)
        ? Optional.of("SEPA needs a payee_name")
        : Optional.empty();
  }

  /** A name in SEPA's characters. The payee's bank compares it with the account's. */
  static String spell(String name) {
    String latin = AnyAscii.transliterate(PICTURE.matcher(name).replaceAll(" "));
    return NOT_IN_NAME.matcher(latin.replace('&', '+').replace('`', '\'')).replaceAll(" ").strip();
  }
}
