package org.tallyway.gateway.bank;

import org.tallyway.spend.Settlement.Ending;

/**
 * A person's word on an attempt, before it is recorded.
 *
 * @param attempt has the forgotten attempt's number if a rollback has taken the true one away
 * @param overruleBank whether the person vouches that the transfer is lost for good
 */
public record RulingOn(Attempt attempt, Ending ending, boolean overruleBank) {}
