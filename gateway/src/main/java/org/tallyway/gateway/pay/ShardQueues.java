package org.tallyway.gateway.pay;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.metrics.PayoutTrace;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * What waits to be presented to each shard, by priority. A backlog waits here, where it is not yet
 * timed and does not hold up the watches' checks. Used on one loop.
 */
final class ShardQueues {
  /** Four full batches, so a loop has at most 32,768 claims of each priority at a shard. */
  private static final int WEIGHT_IN_CALL = 1024;

  /** A run's first payment brings a header and a path, which are the size of several more. */
  private static final int WEIGHT_OF_FIRST = 6;

  private static final int CALLS_IN_FLIGHT = 8;

  /** A grant makes two round trips, the second from the ledger to its witness. */
  private static final int FULL_CALLS_IN_FLIGHT = 2 * CALLS_IN_FLIGHT;

  private static final int SPACED_CALLS_IN_FLIGHT = 32;

  private final World world;
  private final Settler settler;
  private final PerShard<Conveyor<ClaimRun.Entry>> instant;
  private final PerShard<Conveyor<ClaimRun.Entry>> bulk;
  private @Nullable Payment last;

  ShardQueues(World world, Settler settler) {
    this.world = world;
    this.settler = settler;
    instant = conveyors(Priority.INSTANT);
    bulk = conveyors(Priority.BULK);
  }

  /** Calls back with nothing if the ledger is out of reach. */
  void present(Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done) {
    boolean beginsRun = last == null || !ClaimRun.continues(last, payment);
    last = payment;
    if (beginsRun) {
      settler.claimLeaves();
    }
    conveyorOf(world.ledger().shardOf(payment.slot), payment.priority)
        .add(new ClaimRun.Entry(payment, intent, done, beginsRun ? WEIGHT_OF_FIRST : 1));
  }

  private PerShard<Conveyor<ClaimRun.Entry>> conveyors(Priority priority) {
    return new PerShard<>(
        shard ->
            new Conveyor<ClaimRun.Entry>(
                    world.loop(),
                    ClaimRun.Entry::weight,
                    WEIGHT_IN_CALL,
                    CALLS_IN_FLIGHT,
                    (entries, returned) -> send(shard, priority, entries, returned))
                .fullUpTo(FULL_CALLS_IN_FLIGHT)
                .spacedUpTo(SPACED_CALLS_IN_FLIGHT));
  }

  private Conveyor<ClaimRun.Entry> conveyorOf(int shard, Priority priority) {
    return (priority == Priority.INSTANT ? instant : bulk).get(shard);
  }

  private void send(int shard, Priority priority, List<ClaimRun.Entry> entries, Runnable returned) {
    last = null;
    for (ClaimRun.Entry entry : entries) {
      PayoutTrace.passed(PayoutTrace.Point.CLAIM_SENT, entry.payment().slot);
    }
    ClockReading leftAt = ClockReading.on(world.loop());
    world
        .ledger()
        .present(
            shard,
            ClaimRun.bundles(entries),
            (reply, mayHaveRun) -> {
              returned.run();
              world
                  .slow()
                  .ended(SlowSteps.Stage.CLAIMING, entries.size(), world.loop(), leftAt.nanos());
              if (reply.isEmpty()) {
                // The queue fails too, or each call would take as long again to learn the same.
                List<ClaimRun.Entry> unsent = conveyorOf(shard, priority).takeQueued();
                entries.forEach(entry -> entry.done().ended(Optional.empty(), mayHaveRun));
                unsent.forEach(entry -> entry.done().ended(Optional.empty(), false));
                return;
              }
              for (int i = 0; i < entries.size(); i++) {
                entries.get(i).payment().presentedAt = leftAt;
                entries.get(i).done().ended(Optional.of(reply.get().get(i)), true);
              }
            });
  }
}
