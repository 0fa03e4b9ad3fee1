package org.tallyway.sandbox.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/**
 * What one run sends.
 *
 * @param perSecond payments a second, sent on schedule whatever the answers; or empty to keep
 *     {@code concurrency} requests out at all times
 * @param warmup load before the timed part, which is checked but not timed
 * @param batch payments in a request
 * @param twoCalls whether to get each receipt and present it, rather than send a payout
 * @param receipts whether payouts are answered with their receipts, which are then checked
 * @param patience how long each step of a payment is retried
 * @param lane the one that takes every id, if any
 * @param start when the timed part begins, if not as soon as it can
 */
public record Plan(
    OptionalDouble perSecond,
    Duration warmup,
    Duration length,
    int batch,
    int concurrency,
    long seed,
    int accounts,
    boolean twoCalls,
    boolean receipts,
    Duration patience,
    Shedding shedding,
    Optional<Instant> start,
    OptionalInt lane) {
  /** Which payments are dropped unsent. */
  public enum Shedding {
    NONE,
    /** Those that could not be sent at once. */
    AT_ONCE,
    /** Those that are still unsent when the time is up. */
    AT_END
  }

  /**
   * Enough to fill every stage: about 10,000 payments in lists for each lane, and fewer single
   * ones.
   */
  public static int concurrencyFor(int batch, int lanes) {
    int most = Math.clamp(128L * Runtime.getRuntime().availableProcessors(), 512, 4096);
    return Math.clamp(10_000L * lanes / batch, 16, most);
  }
}
