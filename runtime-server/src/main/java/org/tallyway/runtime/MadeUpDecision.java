package org.tallyway.runtime;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/** What a starting node warms up on. */
public final class MadeUpDecision {
  public static final String BANK = "bank";

  /** So that some payments are to new accounts, and most to known ones. */
  private static final int ACCOUNTS = 4999;

  private MadeUpDecision() {}

  /** Each positive number gives another payment. */
  public static Decision of(long n) {
    return new Decision(
        "id-" + n,
        "w-" + n,
        Kind.PAY,
        n,
        "EUR",
        BANK,
        iban(n % 4 == 0 ? n : n % ACCOUNTS),
        n % 2 == 0 ? "trips" : null,
        null,
        null);
  }

  /** Its check digits count the country as 1314, followed by two zeros. */
  private static String iban(long number) {
    long check = 98 - (number % 97 * 1_000_000 + 131_400) % 97;
    return "DE" + digits(check, 2) + digits(number, 18);
  }

  private static String digits(long number, int count) {
    String text = Long.toString(number);
    return "0".repeat(count - text.length()) + text;
  }
}
