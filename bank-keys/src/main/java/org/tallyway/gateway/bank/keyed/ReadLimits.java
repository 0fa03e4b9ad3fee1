package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.tallyway.gateway.bank.SharedPlaces;

/**
 * What a provider allows one gateway, beside its limit on the rate of requests.
 *
 * @param lists of returns
 * @param checks of the key's rights
 */
public record ReadLimits(
    Polls lists,
    Polls checks,
    int lookUpsAtOnce,
    IntSupplier transfersAtOnce,
    SharedPlaces shared) {
  public ReadLimits(Polls lists, Polls checks, int lookUpsAtOnce, IntSupplier transfersAtOnce) {
    this(lists, checks, lookUpsAtOnce, transfersAtOnce, SharedPlaces.NOT_NEEDED);
  }

  public static ReadLimits none() {
    return new ReadLimits(
        Polls.unlimited(), Polls.unlimited(), Integer.MAX_VALUE, () -> Integer.MAX_VALUE);
  }

  /**
   * For a provider that sets no limit, where hundreds of gateways would still read the same list
   * dozens of times a second. The idle ones take turns, and one that pays reads as usual.
   */
  public static ReadLimits among(IntSupplier gateways, int place) {
    return new ReadLimits(
        new Polls(Duration.ofMillis(500), 1, 0, gateways, place),
        new Polls(Duration.ofSeconds(3), 1, 0, gateways, place),
        Integer.MAX_VALUE,
        () -> Integer.MAX_VALUE);
  }

  /** The same with so many transfers at once, each of which needs one of these places too. */
  public ReadLimits sharing(IntSupplier transfers, SharedPlaces places) {
    return new ReadLimits(lists, checks, lookUpsAtOnce, transfers, places);
  }

  /** The same with no more transfers at once than these, on all loops together. */
  public ReadLimits atMost(int transfers) {
    return sharing(() -> Math.min(transfers, transfersAtOnce.getAsInt()), shared);
  }

  void transferred() {
    lists.transferred();
    checks.transferred();
  }
}
