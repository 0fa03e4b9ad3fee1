package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.Gateway;
import org.tallyway.gateway.pay.OrderResults;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.Receipt;

/** A signed batch on its way through a gateway, as the log would send it. */
final class SentBatch implements OrderResults {
  final Map<Integer, String> results = new TreeMap<>();
  final CompletableFuture<PaymentResult> first = new CompletableFuture<>();
  boolean taken;
  boolean crowded;
  private final PaymentSide side;
  private final int payments;
  private int takenSoFar;

  SentBatch(PaymentSide side, int gateway, List<Receipt> batch) {
    this(side, gateway, batch, _ -> true, Priority.INSTANT);
  }

  SentBatch(
      PaymentSide side, int gateway, List<Receipt> batch, IntPredicate toPay, Priority priority) {
    this.side = side;
    BatchFrame frame = frameOf(batch, toPay);
    payments = frame.toPay().cardinality();
    Gateway core = side.gateway(gateway);
    side.loopOf(gateway).execute(() -> core.payments().payBatch(frame, priority.urgency(), this));
  }

  static BatchFrame frameOf(List<Receipt> batch, IntPredicate toPay) {
    return BatchFrame.parse(bytesOf(batch, toPay));
  }

  static byte[] bytesOf(List<Receipt> batch, IntPredicate toPay) {
    var tree = new MemoryTree();
    batch.forEach(receipt -> tree.add(receipt.publicPart().leaf().hash()));
    var frame = new BatchFrame.Writer(batch.getFirst().publicPart().batch(), batch.size());
    for (int position = 0; position < batch.size(); position++) {
      if (toPay.test(position)) {
        frame.skipTo(position, tree);
        frame.pay(batch.get(position).publicPart().leaf(), batch.get(position).body());
      }
    }
    frame.skipTo(batch.size(), tree);
    return frame.toBytes();
  }

  /** Each result in a few words, in order. */
  List<String> await() {
    assertThat(side.clock.runUntil(() -> results.size() == payments, Duration.ofMinutes(1)))
        .isTrue();
    return List.copyOf(results.values());
  }

  @Override
  public void put(int position, PaymentReply reply) {
    first.complete(reply.result());
    assertThat(results.put(position, PaymentSide.describe(reply.result()))).isNull();
  }

  @Override
  public void taken(int position) {
    taken = ++takenSoFar == payments;
  }

  @Override
  public void crowded() {
    crowded = true;
  }
}
