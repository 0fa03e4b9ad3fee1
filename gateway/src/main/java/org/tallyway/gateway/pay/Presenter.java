package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/** Takes payments to their shards of the ledger, in batches. */
final class Presenter {
  /**
   * So a loop has at most 4,096 claims of each priority at a shard. A backlog waits here, where it
   * is not yet timed and does not hold up the watches' checks.
   */
  private static final int BATCH_LIMIT = 128;

  private static final int BATCHES_IN_FLIGHT = 8;

  /** A grant makes two round trips, the second from the ledger to its witness. */
  private static final int FULL_BATCHES_IN_FLIGHT = 2 * BATCHES_IN_FLIGHT;

  private static final int SPACED_BATCHES_IN_FLIGHT = 32;

  private record Waiting(
      Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done) {}

  private final Loop loop;
  private final LedgerApi ledger;
  private final PerShard<Conveyor<Waiting>> instant;
  private final PerShard<Conveyor<Waiting>> bulk;

  Presenter(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
    instant = conveyors();
    bulk = conveyors();
  }

  private PerShard<Conveyor<Waiting>> conveyors() {
    return new PerShard<>(
        shard ->
            new Conveyor<Waiting>(
                    loop,
                    BATCH_LIMIT,
                    BATCHES_IN_FLIGHT,
                    (batch, returned) -> send(shard, batch, returned))
                .fullUpTo(FULL_BATCHES_IN_FLIGHT)
                .spacedUpTo(SPACED_BATCHES_IN_FLIGHT));
  }

  /** Calls back with nothing if the ledger is out of reach. */
  void present(Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done) {
    conveyorOf(payment, ledger.shardOf(payment.slot)).add(new Waiting(payment, intent, done));
  }

  private Conveyor<Waiting> conveyorOf(Payment payment, int shard) {
    return (payment.priority == Priority.INSTANT ? instant : bulk).get(shard);
  }

  private void send(int shard, List<Waiting> batch, Runnable returned) {
    ClockReading now = ClockReading.on(loop);
    batch.forEach(waiting -> waiting.payment().presentedAt = now);
    var bundles = new ArrayList<Bundle>();
    int start = 0;
    for (int i = 1; i <= batch.size(); i++) {
      if (i == batch.size()
          || !belongTogether(batch.get(start).payment(), batch.get(i).payment())) {
        bundles.add(bundle(batch.subList(start, i)));
        start = i;
      }
    }
    ledger.present(
        shard,
        bundles,
        (reply, mayHaveRun) -> {
          returned.run();
          if (reply.isEmpty()) {
            // The queue fails too, or each batch of it would take as long again to learn the same.
            List<Waiting> unsent = conveyorOf(batch.getFirst().payment(), shard).takeQueued();
            batch.forEach(waiting -> waiting.done().ended(Optional.empty(), mayHaveRun));
            unsent.forEach(waiting -> waiting.done().ended(Optional.empty(), false));
            return;
          }
          for (int i = 0; i < batch.size(); i++) {
            batch.get(i).done().ended(Optional.of(reply.get().get(i)), true);
          }
        });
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
