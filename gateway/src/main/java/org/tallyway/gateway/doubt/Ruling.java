package org.tallyway.gateway.doubt;

import org.tallyway.spend.Settlement;

/** What a person has learned from the bank about a payment in doubt. */
public enum Ruling {
  EXECUTED(Settlement.Ending.EXECUTED),
  REJECTED(Settlement.Ending.REJECTED),
  /** It was not executed and never will be, so the receipt may be presented again. */
  NOT_EXECUTED(Settlement.Ending.RELEASED);

  /**
   * The field by which a person vouches that a transfer is lost, though its bank does not say so.
   */
  public static final String OVERRULE_BANK = "overrule_bank";

  /** The field that names a gateway whose process, by the person's word, can never run again. */
  public static final String GONE_GATEWAY = "gone_gateway";

  private final Settlement.Ending ending;

  Ruling(Settlement.Ending ending) {
    this.ending = ending;
  }

  public Settlement.Ending ending() {
    return ending;
  }
}
