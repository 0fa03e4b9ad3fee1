package org.tallyway.client.records;

import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How a decision stands from one moment on.
 *
 * @param atMs UTC, or 0 if an earlier release recorded it
 */
public record DatedOutcome(PaymentOutcome outcome, Remarks remarks, long atMs) implements Wire {
  /** Before a decision's first row. It counts towards no total. */
  public static final DatedOutcome NONE = new DatedOutcome(PaymentOutcome.UNKNOWN, Remarks.NONE, 0);

  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();

  public static DatedOutcome loggedAt(long utcMs) {
    return new DatedOutcome(PaymentOutcome.NOT_SENT, Remarks.NONE, utcMs);
  }

  public static DatedOutcome decode(Decoder in) {
    return new DatedOutcome(in.choice(OUTCOMES), Remarks.decode(in), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.choice(outcome).put(remarks).number(atMs);
  }

  /**
   * A limit stops a payout as it is logged, when the lane's time may still be that of its last
   * news.
   */
  public DatedOutcome ofDecisionAt(long loggedAtMs) {
    return outcome == PaymentOutcome.NOT_SENT && atMs < loggedAtMs
        ? new DatedOutcome(outcome, remarks, loggedAtMs)
        : this;
  }

  /** What the bank has executed, whether or not it has come back since. */
  public long paidMinor(Decision decision) {
    return outcome == PaymentOutcome.PAID || outcome == PaymentOutcome.RETURNED
        ? decision.amountMinor()
        : 0;
  }

  /** What has come back, in whole or in part. */
  public long returnedMinor(Decision decision) {
    return outcome == PaymentOutcome.RETURNED ? decision.amountMinor() : remarks.returnedMinor();
  }
}
