package org.tallyway.gateway.pay;

import java.util.List;
import java.util.function.Consumer;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** Takes clients' lists of receipts, and answers each receipt once. Used on one loop. */
public final class Payments {
  /** Four full batches, so a loop has at most 32,768 plain claims of each priority at a shard. */
  private static final int PLAIN_CLAIMS_IN_CALL = 1024;

  private final PaymentsUnderWay paymentsUnderWay;
  private final ReceiptCheckQueue receiptCheckQueue;
  private final Order.Parts parts;
  private final PlainRun.Parts runParts;

  public Payments(World world, Settler settler, PaymentsUnderWay paymentsUnderWay, OwnSends sends) {
    this.paymentsUnderWay = paymentsUnderWay;
    receiptCheckQueue = new ReceiptCheckQueue(world.loop(), paymentsUnderWay);
    var heartbeat = new ClaimHeartbeat(world.loop(), world.ledger());
    var payer = new Payer(world, settler, sends, heartbeat);
    parts = new Order.Parts(world, payer, paymentsUnderWay, new Standstills(world.loop()));
    var claims =
        new ShardQueues<PlainRun>(
            world, PLAIN_CLAIMS_IN_CALL, runs -> runs.stream().map(PlainRun::bundle).toList());
    runParts = new PlainRun.Parts(world, payer, settler, heartbeat, claims);
  }

  /** Pays each receipt at most once across all gateways. */
  public void pay(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    start(new ListOrder(parts, Payment.Goal.PAY, urgency, false, receipts, results));
  }

  /** The same for the log, which keeps on its disk the bulk payouts that must wait for a bank. */
  public void payForLog(
      List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    start(new ListOrder(parts, Payment.Goal.PAY, urgency, true, receipts, results));
  }

  /** The same for a batch that the log has just signed. */
  public void payBatch(BatchFrame batch, Urgency urgency, BatchResults results) {
    start(new BatchOrder(parts, runParts, urgency, batch, results));
  }

  /** As {@link #pay}, giving all the results together and in order. */
  public void pay(List<Presented> receipts, Consumer<List<PaymentReply>> done) {
    pay(
        receipts,
        Priority.ofList(receipts.size()).urgency(),
        ResultSink.whole(receipts.size(), done));
  }

  /** Spends each receipt without paying it, unless it is paid already. */
  public void cancel(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    start(new ListOrder(parts, Payment.Goal.CANCEL, urgency, false, receipts, results));
  }

  public void cancel(List<Presented> receipts, Consumer<List<PaymentReply>> done) {
    cancel(
        receipts,
        Priority.ofList(receipts.size()).urgency(),
        ResultSink.whole(receipts.size(), done));
  }

  /** Whether the gateway has no payment under way. */
  public boolean isIdle() {
    return paymentsUnderWay.size() == 0 && receiptCheckQueue.isIdle();
  }

  private void start(Order order) {
    if (paymentsUnderWay.admit(order.priority, order.unstarted())) {
      receiptCheckQueue.take(order.priority, order);
    } else {
      order.turnAway();
    }
  }
}
