package org.tallyway.spend;

import java.time.Duration;

/**
 * What keeps a payment single at a bank that acts once on each idempotency key, and cannot fence.
 *
 * <p>An attempt keeps its key, whoever sends it. A key leaves only while it is young, so that it
 * arrives while the bank still knows it. And once an attempt is shared, only a refusal that the
 * bank keeps under the key can end it unpaid, or a person after the last copy can have arrived.
 */
public final class KeyRule {
  /** An age that seems this far below zero has wrapped round. No clock is so wrong. */
  private static final long WRAPPED_MINUTES = -Duration.ofDays(365).toMinutes();

  private final boolean resends;
  private final long youthMinutes;
  private final long lastArrivalMinutes;

  /**
   * @param keyLife the least time for which the bank promises to keep a key
   */
  public KeyRule(Deadlines deadlines, Duration keyLife) {
    resends = deadlines.isLasting(keyLife);
    youthMinutes = Deadlines.youth(keyLife).toMinutes();
    lastArrivalMinutes = deadlines.lastArrival(keyLife).toMinutes();
  }

  /** Whether the attempt may be shared and sent again. */
  public boolean mayResend(long attempt, long utcMillis) {
    return resends && Math.abs(new AttemptNumber(attempt).ageMinutes(utcMillis)) < youthMinutes;
  }

  /**
   * Asked of every transfer, the first too, once its connection is open and just before it is
   * written.
   */
  public boolean mayLeave(long attempt, long utcMillis) {
    return !resends || mayResend(attempt, utcMillis);
  }

  /** How long a person must still wait before saying that the attempt was not paid. */
  public Duration untilLastArrival(long attempt, long utcMillis) {
    long age = new AttemptNumber(attempt).ageMinutes(utcMillis);
    return !resends || age < WRAPPED_MINUTES
        ? Duration.ZERO
        : Duration.ofMinutes(Math.max(0, lastArrivalMinutes - age));
  }

  /**
   * Whether the answer to one request holds for everyone who may have sent the key. The first
   * sender need not ask, because the ledger ignores it if the attempt has been shared meanwhile.
   *
   * @param kept whether it is a refusal that the bank gives to every request with the key
   */
  public static boolean holdsForAll(BankWord ofOneRequest, boolean kept) {
    return switch (ofOneRequest) {
      case EXECUTED, UNDER_WAY, ABSENT -> true;
      case REJECTED, NEVER, TURNED_AWAY, DISPUTED, NOTHING -> kept;
    };
  }
}
