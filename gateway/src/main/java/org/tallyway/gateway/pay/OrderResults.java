package org.tallyway.gateway.pay;

import org.tallyway.client.gateway.PaymentReply;

/** Hears of one request's payments, by their places in its list or its signed batch. */
public interface OrderResults {
  /** Called once for each. */
  void put(int index, PaymentReply reply);

  /** It now only waits, as for its bank, or has just ended. A sender may pace itself by this. */
  void taken(int index);

  /**
   * The request has bulk payments for this bank, so its sender may want to know the bank's room.
   */
  default void concerns(ServedBank bank) {}

  /** An instant payment has found no room in this loop's share of its bank. */
  default void crowded() {}
}
