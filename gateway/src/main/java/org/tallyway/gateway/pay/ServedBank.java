package org.tallyway.gateway.pay;

import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.decision.BankKey;

/**
 * A bank that this gateway pays into.
 *
 * @param key the key that the bank shares with the operator
 * @param waitForSeal whether the bank takes a payment only once its window is sealed
 */
public record ServedBank(String name, BankKey key, boolean waitForSeal, BankDesk desk) {}
