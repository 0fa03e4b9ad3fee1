package org.tallyway.gateway.bank;

import org.tallyway.spend.BankWord;

/** What is known of one attempt after speaking to its bank. */
public enum BankAnswer {
  EXECUTED(BankWord.EXECUTED),
  /** The bank refuses the payment for good, for a {@link Fault} of its own. */
  REJECTED(BankWord.REJECTED),
  /** The attempt was not executed and never will be: it is fenced, or it provably never left. */
  NOT_EXECUTED(BankWord.NEVER),
  /** The bank has the attempt and has not decided. On a file rail this can last for hours. */
  PENDING(BankWord.UNDER_WAY),
  /** The bank has the attempt, and only a person can make sense of what it says. */
  DISPUTED(BankWord.DISPUTED),
  /**
   * The bank refused it for a fault of the payer, such as an empty account. That may have been a
   * copy, whose original spent the money, so only a person frees the attempt.
   */
  UNFUNDED(BankWord.TURNED_AWAY),
  /** The bank has no record of the attempt, which may still be on its way. */
  NOT_SEEN(BankWord.ABSENT),
  /** No usable answer came. */
  UNKNOWN(BankWord.NOTHING);

  private final BankWord word;

  BankAnswer(BankWord word) {
    this.word = word;
  }

  /** What this means to the rules for paying at most once. */
  public BankWord word() {
    return word;
  }
}
