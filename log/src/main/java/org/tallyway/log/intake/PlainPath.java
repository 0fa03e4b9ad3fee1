package org.tallyway.log.intake;

import org.tallyway.log.link.BulkAllowance;

/**
 * What the short way of a new payout is handed.
 *
 * @param intake counts a payout from the door until it has left for its bank
 */
public record PlainPath(PlainIssuer issuer, Intake intake, BulkAllowance allowance, Meter meter) {
  /** Counts decisions that got their slots together, after this long. */
  public interface Meter {
    void issued(int count, long nanos);
  }
}
