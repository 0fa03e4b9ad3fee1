package org.tallyway.spend;

import java.time.Duration;
import org.tallyway.runtime.Halt;

/**
 * Every time that "at most once" rests on. All others only decide how soon a doubt ends. A set
 * whose sums do not hold stops the process that makes it.
 *
 * @param grantLife from a claim's leaving for the ledger until its gateway gives the grant up
 *     unused
 * @param leaving from then until the transfer is written to the bank's connection, or withdrawn
 * @param rulingAge how long the ledger must have held a claim before a person may rule on it
 * @param clockSkew how far the gateways' readings of the board's calendar may differ
 * @param transit how long after a gateway has checked a key's age the bank may still act on it
 * @param shortestKeyLife a key that lives less long is never sent again
 */
public record Deadlines(
    Duration grantLife,
    Duration leaving,
    Duration rulingAge,
    Duration clockSkew,
    Duration transit,
    Duration shortestKeyLife) {
  /** A key may leave only in the first of this many parts of its life. */
  private static final int PARTS_OF_KEY_LIFE = 10;

  /** An attempt's birth is rounded down to this. */
  private static final Duration ROUNDING = Duration.ofMinutes(1);

  /** A grant outlasts three syncs of 2 s, which a claim takes at worst on the slowest disks. */
  public static final Deadlines STANDARD =
      new Deadlines(
          Duration.ofMillis(6500),
          Duration.ofSeconds(3),
          Duration.ofSeconds(10),
          Duration.ofMinutes(30),
          Duration.ofHours(1),
          Duration.ofHours(2));

  public Deadlines {
    Halt.check(
        grantLife.plus(leaving).compareTo(rulingAge) < 0,
        "a person could free a claim whose gateway may still send it");
    Halt.check(
        lastArrival(shortestKeyLife, clockSkew, transit).compareTo(shortestKeyLife) <= 0,
        "a transfer could arrive after its bank has forgotten its key");
  }

  /** Whether a key that lives this long may be sent again. */
  public boolean isLasting(Duration keyLife) {
    return keyLife.compareTo(shortestKeyLife) >= 0;
  }

  /** For how long after its birth a key may leave, by its sender's clock. */
  static Duration youth(Duration keyLife) {
    return keyLife.dividedBy(PARTS_OF_KEY_LIFE);
  }

  /** The age, by any gateway's clock, from which no request with the key can still be acted on. */
  Duration lastArrival(Duration keyLife) {
    return lastArrival(keyLife, clockSkew, transit);
  }

  private static Duration lastArrival(Duration keyLife, Duration clockSkew, Duration transit) {
    return youth(keyLife).plus(clockSkew).plus(transit).plus(ROUNDING);
  }
}
