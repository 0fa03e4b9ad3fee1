package org.tallyway.gateway.bank.keyed;

/**
 * What a provider allows one gateway to read, beside its limit on the rate of requests.
 *
 * @param lists of returns
 * @param checks of the key's rights
 */
public record ReadLimits(Polls lists, Polls checks, int lookUpsAtOnce) {
  public static ReadLimits none() {
    return new ReadLimits(Polls.unlimited(), Polls.unlimited(), Integer.MAX_VALUE);
  }

  void transferred() {
    lists.transferred();
    checks.transferred();
  }
}
