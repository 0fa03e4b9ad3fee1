package org.tallyway.gateway.bank;

import org.tallyway.spend.Settlement.Ending;

/**
 * A person's word on an attempt, before it is recorded.
 *
 * @param attempt has the forgotten attempt's number if a rollback has taken the true one away
 * @param overruleBank whether the person vouches that the transfer is lost for good
 * @param reopened whether the payment had ended unpaid, and is in doubt because its bank has
 *     accepted an attempt after all. The ledger has not kept that attempt's number either.
 */
public record RulingOn(Attempt attempt, Ending ending, boolean overruleBank, boolean reopened) {
  public RulingOn(Attempt attempt, Ending ending, boolean overruleBank) {
    this(attempt, ending, overruleBank, false);
  }
}
