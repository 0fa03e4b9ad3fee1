package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.Standstills;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** Takes clients' lists of receipts, and answers each receipt once. Used on one loop. */
public final class Payments {
  /**
   * Payouts that lay in a socket for longer may have passed their age limit. With no other gateway
   * running, the log could not have parked them.
   */
  private static final Duration STANDSTILL = Duration.ofSeconds(5);

  private final PaymentsUnderWay paymentsUnderWay;
  private final ReceiptCheckQueue receiptCheckQueue;
  private final Order.Parts parts;

  public Payments(World world, Settler settler, PaymentsUnderWay paymentsUnderWay, OwnSends sends) {
    this.paymentsUnderWay = paymentsUnderWay;
    receiptCheckQueue = new ReceiptCheckQueue(world.loop(), paymentsUnderWay);
    var payer = new Payer(world, settler, sends);
    parts =
        new Order.Parts(world, payer, paymentsUnderWay, new Standstills(world.loop(), STANDSTILL));
  }

  /** Pays each receipt at most once across all gateways. */
  public void pay(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    start(listOf(Payment.Goal.PAY, urgency, receipts, results));
  }

  /** The same for a frame of the log's. */
  public void payBatch(BatchFrame batch, Urgency urgency, OrderResults results) {
    start(
        new Order(
            parts,
            urgency,
            true,
            batch.toPay(),
            (order, position) -> Payment.read(order, position, batch),
            results));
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
    start(listOf(Payment.Goal.CANCEL, urgency, receipts, results));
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

  private Order listOf(
      Payment.Goal goal, Urgency urgency, List<Presented> receipts, ResultSink<PaymentReply> sink) {
    var indexes = new BitSet();
    indexes.set(0, receipts.size());
    // Each text is let go once it is read, since a payment may wait long.
    @Nullable Presented[] unread = receipts.toArray(Presented[]::new);
    Order.Receipts texts =
        (order, index) -> {
          Presented presented = Objects.requireNonNull(unread[index]);
          unread[index] = null;
          return Payment.read(order, index, goal, presented);
        };
    boolean paces = Priority.of(urgency) == Priority.BULK;
    var results =
        new OrderResults() {
          private int untaken = unread.length;

          @Override
          public void put(int index, PaymentReply reply) {
            sink.put(index, reply);
          }

          @Override
          public void taken(int index) {
            if (--untaken == 0 && paces) {
              sink.taken();
            }
          }
        };
    return new Order(parts, urgency, false, indexes, texts, results);
  }

  private void start(Order order) {
    if (paymentsUnderWay.admit(order.priority, order.unstarted())) {
      receiptCheckQueue.take(order.priority, order);
    } else {
      order.turnAway();
    }
  }
}
