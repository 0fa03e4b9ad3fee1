package org.tallyway.protocol.decision;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The codes that name a payee's bank: a BIC, or an American routing number. */
public final class BankCodes {
  private static final Pattern BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");
  private static final Pattern ROUTING = Pattern.compile("[0-9]{9}");

  /** An e-mail address, or a provider's id such as {@code acct_1A}. */
  private static final Pattern TOKEN = Pattern.compile("[^@]+@.+|[A-Z]+_.+");

  private static final int ROUTING_DIGITS = 9;
  private static final int[] WEIGHTS = {3, 7, 1};

  private BankCodes() {}

  public static boolean isBic(String code) {
    return BIC.matcher(code).matches();
  }

  /** Nine digits, of which the last checks the others. */
  public static boolean isRoutingNumber(String code) {
    return ROUTING.matcher(code).matches()
        && IntStream.range(0, ROUTING_DIGITS)
                    .map(i -> WEIGHTS[i % WEIGHTS.length] * (code.charAt(i) - '0'))
                    .sum()
                % 10
            == 0;
  }

  /** The nine digits of an account that is written as {@code ROUTING/NUMBER}. */
  public static Optional<String> routingNumberIn(String account) {
    return account.indexOf('/') == ROUTING_DIGITS
        ? Optional.of(account.substring(0, ROUTING_DIGITS)).filter(ROUTING.asMatchPredicate())
        : Optional.empty();
  }

  /** The account as its own bank writes it. */
  public static String withoutRoutingNumber(String account) {
    return routingNumberIn(account).isPresent() ? account.substring(ROUTING_DIGITS + 1) : account;
  }

  /**
   * Whether two decisions with one account may be for customers of two banks. An IBAN and a routing
   * number say where an account is, and a bare number with no {@code payee_bank} could be anywhere.
   */
  public static boolean mayBeAtTwoBanks(Decision one, Decision other) {
    String account = one.inCapitals().account();
    Optional<String> first = payeeBankOf(one);
    Optional<String> second = payeeBankOf(other);
    return !first.equals(second)
        && !Ibans.isValid(account)
        && routingNumberIn(account).isEmpty()
        && ((first.isPresent() && second.isPresent())
            || account.chars().noneMatch(Character::isLetter));
  }

  private static Optional<String> payeeBankOf(Decision decision) {
    return Optional.ofNullable(decision.details().payeeBank()).map(BankCodes::shortest);
  }

  /** A BIC of 8 characters means the branch XXX. */
  public static String shortest(String code) {
    return code.replaceFirst("(?<=^.{8})XXX$", "");
  }

  static Optional<String> faultOf(Decision decision) {
    String named = decision.details().payeeBank();
    Optional<String> inAccount = routingNumberIn(decision.account());
    if (named != null && !isBic(named) && !isRoutingNumber(named)) {
      return Optional.of(
          "payee_bank must be a BIC of 8 or 11 capitals and digits, or a routing number of 9 digits with the right check digit");
    } else if (inAccount.isPresent() && !isRoutingNumber(inAccount.get())) {
      return Optional.of(
          "account begins with a routing number whose check digit is wrong; copy it again");
    } else if (inAccount.isPresent() && named != null && !named.equals(inAccount.get())) {
      return Optional.of("payee_bank is not the routing number with which account begins");
    } else if (named != null && !standsAlone(decision) && !takesAccountOfRef(decision)) {
      return Optional.of(
          "two banks' customers may have this account, and would share a passbook; write it as PAYEE_BANK/NUMBER, or leave payee_bank out if the bank can do without");
    }
    return Optional.empty();
  }

  /** Whether its account says whose it is without {@code payee_bank}, as a passbook's must. */
  private static boolean standsAlone(Decision decision) {
    String account = decision.inCapitals().account();
    int slash = account.indexOf('/');
    return Ibans.isValid(account)
        || TOKEN.matcher(account).matches()
        || (slash > 0
            && payeeBankOf(decision).equals(Optional.of(shortest(account.substring(0, slash)))));
  }

  /** What an older release held or paid under a bare number can still be released or taken back. */
  private static boolean takesAccountOfRef(Decision decision) {
    return decision.ref() != null && decision.kind() != Kind.PAY;
  }
}
