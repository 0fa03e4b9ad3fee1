package org.tallyway.reconcile;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.decision.Decision;

/** How a statement may write a decision's account: with its bank's code in front, or without. */
final class PayeeAccounts {
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9]+$)");

  private PayeeAccounts() {}

  static Set<String> spellingsOf(Decision decision) {
    String account = decision.account().toUpperCase(Locale.ROOT);
    String number = numberOf(account);
    return bicIn(account).isPresent()
        ? Set.of(account, number)
        : routingNumberOf(decision)
            .map(routing -> Set.of(number, routing + number, routing + "/" + number))
            .orElse(Set.of(account));
  }

  /** Whether a statement's account is a decision's. Either may leave the bank open. */
  static boolean isAccountOf(Decision decision, String account) {
    String named = bicIn(account).orElse("");
    String decided = bicIn(decision.account()).orElse("");
    return (named.startsWith(decided) || decided.startsWith(named))
        && spellingsOf(decision)
            .contains(
                routingNumberOf(decision).isPresent() ? withoutBic(account) : numberOf(account));
  }

  /** Whether one of its spellings names the payee's bank too, where the account does. */
  static boolean isWhole(String account, Decision decision) {
    if (bicIn(decision.account()).isPresent()) {
      return bicIn(account).isPresent();
    }
    return !account.isEmpty()
        && (BankCodes.routingNumberIn(decision.account()).isEmpty()
            || !withoutBic(account).equalsIgnoreCase(numberOf(decision.account())));
  }

  static String numberOf(String account) {
    return BankCodes.withoutRoutingNumber(withoutBic(account));
  }

  /** Without its bank, and without the zeros that banks pad it with and spreadsheets drop. */
  static String shortest(String account) {
    return LEADING_ZEROS.matcher(numberOf(account)).replaceFirst("");
  }

  static String withoutBic(String account) {
    return bicIn(account).isPresent() ? account.substring(account.indexOf('/') + 1) : account;
  }

  /** The branch XXX stands for the whole bank, and is left out. */
  private static Optional<String> bicIn(String account) {
    int slash = account.indexOf('/');
    return slash < 0 || slash == account.length() - 1
        ? Optional.empty()
        : Optional.of(account.substring(0, slash).toUpperCase(Locale.ROOT))
            .filter(BankCodes::isBic)
            .map(BankCodes::shortest);
  }

  private static Optional<String> routingNumberOf(Decision decision) {
    return BankCodes.routingNumberIn(decision.account())
        .or(
            () ->
                Optional.ofNullable(decision.details().payeeBank())
                    .filter(BankCodes::isRoutingNumber));
  }
}
