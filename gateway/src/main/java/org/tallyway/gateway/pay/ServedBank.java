package org.tallyway.gateway.pay;

import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.decision.BankKey;

/**
 * A bank that this gateway pays into.
 *
 * @param key the key that the bank shares with the operator, or null until the trust file confirms
 *     it
 * @param waitForSeal whether the bank takes a payment only once its window is sealed
 */
public record ServedBank(String name, @Nullable BankKey key, boolean waitForSeal, BankDesk desk) {
  public ServedBank withKey(BankKey confirmed) {
    return new ServedBank(name, confirmed, waitForSeal, desk);
  }
}
