package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * How a bank that acts once on each idempotency key is sent an attempt again. Used on its adapter's
 * loop.
 */
public interface Resends {
  /** Gives a new attempt the time from which its key's age is counted. */
  Attempt stamp(Attempt fresh);

  /** Whether some gateway may still send this attempt again. */
  boolean areOpenFor(Attempt attempt);

  /** For how long this gateway takes the bank to keep a key. */
  Duration keyLife();

  /**
   * How long a request that some gateway sent, or may yet send, can still be acted on.
   *
   * @param keyLife the longest by which any gateway may have sent it
   */
  Duration untilLastArrival(Attempt attempt, Duration keyLife);

  /**
   * Whether the bank has been left in peace for long enough about an attempt that it could not
   * find.
   *
   * @param toResend whether the caller would send it again
   */
  boolean isDue(Attempt attempt, boolean toResend);

  /**
   * Sends an attempt that the ledger has recorded as shared. Others may be sending it too, so the
   * answer is final only if it holds for them all. It is {@code NOT_SEEN} if the bank is busy with
   * the key.
   */
  void send(Transfer transfer, Consumer<BankAnswer> done);
}
