package org.tallyway.gateway.pay;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** A list of receipts, each of which is paid or cancelled by itself. */
final class ListOrder extends Order {
  private final Payment.Goal goal;
  private final ResultSink<PaymentReply> results;

  /** Each text is let go once it is read, since a payment may wait long. */
  private final @Nullable Presented[] unread;

  ListOrder(
      Parts parts,
      Payment.Goal goal,
      Urgency urgency,
      boolean forLog,
      List<Presented> receipts,
      ResultSink<PaymentReply> results) {
    super(parts, urgency, forLog, firstIndexes(receipts.size()), results);
    this.goal = goal;
    this.results = results;
    unread = receipts.toArray(Presented[]::new);
  }

  private static BitSet firstIndexes(int count) {
    var indexes = new BitSet();
    indexes.set(0, count);
    return indexes;
  }

  @Override
  void start(int index) {
    Presented presented = Objects.requireNonNull(unread[index]);
    unread[index] = null;
    startSingly(index, () -> paymentOf(index, presented));
  }

  private Payment paymentOf(int index, Presented presented) {
    if (goal == Payment.Goal.CANCEL && presented.isPublicPart()) {
      return adopt(
          index,
          Payment.toCancel(
              PublicPart.parse(presented.receipt()),
              parts.world().genesis(),
              result -> finish(index, result)));
    }
    Payment payment = read(index, goal, presented.parse());
    if (goal == Payment.Goal.PAY) {
      payment.ownAttempt = presented.attempt();
    }
    return payment;
  }

  @Override
  void taken(int index, boolean wasLast) {
    if (wasLast && (priority == Priority.BULK || forLog)) {
      results.taken();
    }
  }
}
