package org.tallyway.protocol.decision;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.IBANValidator;

/** The rules of the IBAN registry, for accounts in canonical form. */
public final class Ibans {
  /** The shortest IBAN with one character dropped. Anything shorter is some other account. */
  private static final int FEWEST_CHARS = 14;

  private static final String LABEL = "IBAN";
  private static final Pattern START = Pattern.compile("[A-Z]{2}[0-9]{2}");

  /** A whole IBAN, but for a letter that looks like a check digit. */
  private static final Pattern LOOKALIKE =
      Pattern.compile("[A-Z]{2}([0-9][OIL]|[OIL][0-9]).*[0-9]{7}.*");

  private static final Pattern KEPT_AS_TYPED = Pattern.compile("[a-z_]");

  private Ibans() {}

  public static boolean isValid(String account) {
    return IBANValidator.getInstance().isValid(account);
  }

  /** Whether it begins with a country's code, and is as long as that country's IBANs. */
  public static boolean hasItsCountrysLength(String account) {
    IBANValidator.Validator country = IBANValidator.getInstance().getValidator(account);
    return country != null && country.getIbanLength() == account.length();
  }

  /** What is wrong with an account that was plainly meant as an IBAN. */
  public static Optional<String> faultOf(String account) {
    if (account.length() < FEWEST_CHARS
        || isValid(account)
        || KEPT_AS_TYPED.matcher(account).find()) {
      return Optional.empty();
    }
    Matcher start = START.matcher(account);
    int at = start.find() ? start.start() : 0;
    if (at > 0 && (account.startsWith(LABEL) || isValid(account.substring(at)))) {
      return Optional.of(
          "account has \"%s\" before an IBAN; leave only the IBAN"
              .formatted(account.substring(0, at)));
    }
    IBANValidator.Validator country = IBANValidator.getInstance().getValidator(account);
    if (country == null) {
      return Optional.empty();
    }
    int length = country.getIbanLength();
    if (account.length() != length) {
      return start.lookingAt()
          ? Optional.of(
              "account has %s characters, and an IBAN of %s has %s; copy it again"
                  .formatted(account.length(), account.substring(0, 2), length))
          : Optional.empty();
    }
    return start.lookingAt() || LOOKALIKE.matcher(account).matches()
        ? Optional.of("account is an IBAN whose check digits or form are wrong; copy it again")
        : Optional.empty();
  }
}
