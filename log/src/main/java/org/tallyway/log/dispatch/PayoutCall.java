package org.tallyway.log.dispatch;

import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/**
 * Payouts that came in one request, or in single requests that one loop read together.
 *
 * @param loop where the sink is used
 * @param oneList whether it is one request, whose order counts
 * @param deadline when the caller is told how far its payouts have come
 * @param leftDoor runs once, on any thread, when the lane has room for as many more
 */
public record PayoutCall(
    Loop loop,
    Origin origin,
    boolean oneList,
    boolean wantsReceipts,
    Urgency urgency,
    long deadline,
    ResultSink<PayoutResult> sink,
    Runnable leftDoor) {
  public PayoutCall to(ResultSink<PayoutResult> other, Runnable whenOut) {
    return new PayoutCall(loop, origin, oneList, wantsReceipts, urgency, deadline, other, whenOut);
  }
}
