package org.tallyway.gateway.pay;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.spend.SlotState;

/**
 * What waits to be presented to each shard, by priority. A backlog waits here, where it is not yet
 * timed and does not hold up the watches' checks. Used on one loop.
 *
 * @param <T> one payment, or a run of them
 */
final class ShardQueues<T extends ShardQueues.Item> {
  private static final int CALLS_IN_FLIGHT = 8;

  /** A grant makes two round trips, the second from the ledger to its witness. */
  private static final int FULL_CALLS_IN_FLIGHT = 2 * CALLS_IN_FLIGHT;

  private static final int SPACED_CALLS_IN_FLIGHT = 32;

  /** Some slots of one shard. */
  interface Item {
    int slots();

    /**
     * @param leftAt a time before it left for the ledger
     * @param states one for each slot, or nothing if the ledger is out of reach
     * @param mayHaveRun false if no replica took it
     */
    void ended(ClockReading leftAt, Optional<List<SlotState>> states, boolean mayHaveRun);
  }

  private final Loop loop;
  private final LedgerApi ledger;
  private final SlowSteps slow;
  private final Function<List<T>, List<Bundle>> bundling;
  private final PerShard<Conveyor<T>> instant;
  private final PerShard<Conveyor<T>> bulk;

  ShardQueues(World world, int slotsInCall, Function<List<T>, List<Bundle>> bundling) {
    loop = world.loop();
    ledger = world.ledger();
    slow = world.slow();
    this.bundling = bundling;
    instant = conveyors(Priority.INSTANT, slotsInCall);
    bulk = conveyors(Priority.BULK, slotsInCall);
  }

  void add(int shard, Priority priority, T item) {
    conveyorOf(shard, priority).add(item);
  }

  private PerShard<Conveyor<T>> conveyors(Priority priority, int slotsInCall) {
    return new PerShard<>(
        shard ->
            new Conveyor<T>(
                    loop,
                    Item::slots,
                    slotsInCall,
                    CALLS_IN_FLIGHT,
                    (items, returned) -> send(shard, priority, items, returned))
                .fullUpTo(FULL_CALLS_IN_FLIGHT)
                .spacedUpTo(SPACED_CALLS_IN_FLIGHT));
  }

  private Conveyor<T> conveyorOf(int shard, Priority priority) {
    return (priority == Priority.INSTANT ? instant : bulk).get(shard);
  }

  private void send(int shard, Priority priority, List<T> items, Runnable returned) {
    ClockReading now = ClockReading.on(loop);
    ledger.present(
        shard,
        bundling.apply(items),
        (reply, mayHaveRun) -> {
          returned.run();
          slow.ended(
              SlowSteps.Stage.CLAIMING,
              items.stream().mapToInt(Item::slots).sum(),
              loop,
              now.nanos());
          if (reply.isEmpty()) {
            // The queue fails too, or each batch of it would take as long again to learn the same.
            List<T> unsent = conveyorOf(shard, priority).takeQueued();
            items.forEach(item -> item.ended(now, Optional.empty(), mayHaveRun));
            unsent.forEach(item -> item.ended(now, Optional.empty(), false));
            return;
          }
          int from = 0;
          for (T item : items) {
            int to = from + item.slots();
            item.ended(now, Optional.of(reply.get().subList(from, to)), true);
            from = to;
          }
        });
  }
}
