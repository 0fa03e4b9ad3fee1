package org.tallyway.reconcile;

import java.util.regex.Pattern;
import org.tallyway.csv.Columns;

/**
 * One of the platform's accounts, as far as a statement names it.
 *
 * @param name may be empty
 * @param currency may be empty
 */
record OwnAccount(String name, String currency) {
  private static final Pattern IBAN = Pattern.compile("[a-z]{2}[0-9]{2}[a-z0-9]{11,30}");

  /** A spreadsheet drops those of a plain number. */
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9]+$)");

  /** Reads a {@link Span#account}. */
  static OwnAccount of(String account) {
    int space = account.lastIndexOf(' ');
    String name = Columns.key(account.substring(0, Math.max(0, space)));
    return new OwnAccount(
        LEADING_ZEROS.matcher(name).replaceFirst(""), account.substring(space + 1));
  }

  /** An IBAN and a name of another kind, such as "Main", may mean one account. */
  boolean mayBe(OwnAccount other) {
    return is(other)
        || (sharesCurrency(other)
            && (name.isEmpty() || other.name.isEmpty() || isIban() != other.isIban()));
  }

  boolean is(OwnAccount other) {
    return sharesCurrency(other) && name.equals(other.name);
  }

  private boolean sharesCurrency(OwnAccount other) {
    return currency.isEmpty() || other.currency.isEmpty() || currency.equals(other.currency);
  }

  private boolean isIban() {
    return IBAN.matcher(name).matches();
  }
}
