package org.tallyway.log.book;

/** What an open decision waits for. The order is part of the stored format. */
public enum Stage {
  /** Only its receipt was asked for, and the leader has yet to ask the ledger about it. */
  NEW,
  /** The same, and its holder had not paid it at the first look. */
  WITH_HOLDER,
  /** The leader that took it may still be at work on it. */
  IN_HAND,
  /** Nobody has it in hand, and the leader owes it a trip to a gateway. */
  TO_CARRY,
  /** The same, once the decision that its {@code ref} names is executed. */
  AWAITING_REF,
  /** The log sends it no more, unless a person resumes it. */
  STOPPED,
  AT_BANK,
  IN_DOUBT,
  /** As {@link #TO_CARRY}, for an instant payout. It has a round of its own, beside any file's. */
  TO_HURRY,
  /** It has a final outcome, which a person must still see to. */
  FINISHED,
  /** A fact says that it was executed, and it may name another. The leader ends it by a note. */
  EXECUTED,
  /**
   * It is over a limit, and only a person moves it. One that waits for its batch is in no group.
   */
  UNCLEARED;

  /**
   * Whether the leader presents its payouts to a gateway. A gateway keeps no receipt, so where a
   * bank has keys, only that can finish a doubt that never reached the bank.
   */
  public boolean isCarried() {
    return this == TO_CARRY || this == TO_HURRY || this == AWAITING_REF || this == IN_DOUBT;
  }
}
