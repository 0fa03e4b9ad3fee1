package org.tallyway.protocol.decision;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * What one bank's accounts look like. It decides how a new decision spells its account, and has no
 * bearing on tags, which come from the account in capitals.
 */
public final class AccountForm implements Wire {
  /**
   * IBANs, in capitals however they were typed. Any other account needs its bank's own form, since
   * nothing else shows that it has lost a leading zero, or is a second spelling of another.
   */
  public static final AccountForm USUAL = new AccountForm(Optional.empty());

  /** Any letters and digits, in capitals however they were typed. The sandbox bank takes these. */
  public static final AccountForm ALPHANUMERIC = matching("[A-Z0-9]{1,34}");

  /** For a check that lacks the bank's form. It allows an id such as Stripe's too. */
  public static final AccountForm WORD = matching("\\w{1,34}");

  private final Optional<Pattern> pattern;

  private AccountForm(Optional<Pattern> pattern) {
    this.pattern = pattern;
  }

  /** Accounts that match a regular expression, and are kept as they were typed. */
  public static AccountForm matching(String expression) {
    InvalidException.require(!expression.isEmpty(), "it is empty");
    try {
      return new AccountForm(Optional.of(Pattern.compile(expression)));
    } catch (PatternSyntaxException malformed) {
      throw new InvalidException("it is no regular expression: " + malformed.getDescription());
    }
  }

  public static AccountForm decode(Decoder in) {
    String expression = in.text(Integer.MAX_VALUE);
    return expression.isEmpty() ? USUAL : matching(expression);
  }

  @Override
  public void encode(Encoder out) {
    out.text(toString());
  }

  /** The decision as it is logged. */
  public Decision spell(Decision decision) {
    return pattern.isPresent() && fits(decision.account()) ? decision : decision.inCapitals();
  }

  /** Why a spelt account is none of this bank's. */
  public Optional<String> faultOf(String account) {
    if (fits(account)) {
      return Optional.empty();
    }
    return Optional.of(
        pattern
            .map(form -> "account must match " + form.pattern() + " at this bank")
            .orElse(
                "account must be an IBAN, unless the log has the form of this bank's accounts in keys/banks/BANK.accounts"));
  }

  private boolean fits(String account) {
    return pattern.isPresent() ? pattern.get().matcher(account).matches() : Ibans.isValid(account);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof AccountForm form && toString().equals(form.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return pattern.map(Pattern::pattern).orElse("");
  }
}
