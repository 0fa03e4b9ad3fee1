package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/** Takes payments to their shards of the ledger, in batches. */
final class Presenter {
  /** So a loop has at most 4,096 claims of each priority at a shard. */
  private static final int BATCH_LIMIT = 128;

  private record Waiting(
      Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done)
      implements ShardQueues.Item {
    @Override
    public int slots() {
      return 1;
    }

    @Override
    public void ended(ClockReading leftAt, Optional<List<SlotState>> states, boolean mayHaveRun) {
      payment.presentedAt = leftAt;
      done.ended(states.map(List::getFirst), mayHaveRun);
    }
  }

  private final LedgerApi ledger;
  private final ShardQueues<Waiting> queues;

  Presenter(World world) {
    ledger = world.ledger();
    queues = new ShardQueues<>(world, BATCH_LIMIT, Presenter::bundles);
  }

  /** Calls back with nothing if the ledger is out of reach. */
  void present(Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done) {
    queues.add(ledger.shardOf(payment.slot), payment.priority, new Waiting(payment, intent, done));
  }

  private static List<Bundle> bundles(List<Waiting> batch) {
    var bundles = new ArrayList<Bundle>();
    int start = 0;
    for (int i = 1; i <= batch.size(); i++) {
      if (i == batch.size()
          || !belongTogether(batch.get(start).payment(), batch.get(i).payment())) {
        bundles.add(bundle(batch.subList(start, i)));
        start = i;
      }
    }
    return bundles;
  }

  private static boolean belongTogether(Payment one, Payment other) {
    return one.slot.run().equals(other.slot.run()) && one.part.header().equals(other.part.header());
  }

  private static Bundle bundle(List<Waiting> together) {
    var presentations = new ArrayList<Presentation>(together.size());
    var parts = new ArrayList<PublicPart>(together.size());
    for (Waiting waiting : together) {
      Payment payment = waiting.payment();
      presentations.add(payment.presentation(waiting.intent()));
      parts.add(payment.part);
    }
    return new Bundle(presentations, PackedReceipts.pack(parts));
  }
}
