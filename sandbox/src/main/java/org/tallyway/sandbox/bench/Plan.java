package org.tallyway.sandbox.bench;

import java.time.Duration;
import java.util.OptionalDouble;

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
 * @param sheds whether a payment that could not be sent at once is dropped
 */
public record Plan(
    OptionalDouble perSecond,
    Duration warmup,
    Duration length,
    int batch,
    int concurrency,
    long seed,
    boolean twoCalls,
    boolean receipts,
    Duration patience,
    boolean sheds) {

  /** Enough to fill every stage: about 10,000 payments in lists, and fewer single ones. */
  public static int concurrencyFor(int batch) {
    int most = Math.clamp(128L * Runtime.getRuntime().availableProcessors(), 512, 4096);
    return Math.clamp(10_000 / batch, 16, most);
  }
}
