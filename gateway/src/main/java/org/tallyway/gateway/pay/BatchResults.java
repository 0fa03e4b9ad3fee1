package org.tallyway.gateway.pay;

import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.runtime.http.ResultSink;

/** Takes the results of a signed batch's payments, by their positions in it. */
public interface BatchResults extends ResultSink<PaymentReply> {
  /** In place of {@link #put}, for the usual result. */
  void executed(int position);

  /** It now only waits for its bank, or for another attempt. */
  void taken(int position);

  /** The batch has bulk payments for this bank, so its sender wants to know the bank's room. */
  void concerns(ServedBank bank);

  /** A payment has found no room in this loop's share of its bank. */
  void crowded();
}
