package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.client.ledger.LedgerApi;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;

/**
 * Tells the ledger how attempts ended. A settlement that is lost costs only time, because the claim
 * stays held until some gateway asks the bank again. Used on one loop.
 */
public final class Settler {
  /** Nobody waits for these, so they gather for a while, and leave the ledger's syncs to claims. */
  private static final Duration LINGER = Duration.ofMillis(50);

  private static final int BATCH_LIMIT = 10_000;
  private static final int BATCHES_IN_FLIGHT = 4;
  private static final int UNRECORDED_LIMIT = 100_000;

  private record Waiting(Settlement settlement, Consumer<Boolean> done) {}

  private final Loop loop;
  private final LedgerApi ledger;
  private final List<Conveyor<Waiting>> shards;
  private final List<Settlement> lingering = new ArrayList<>();
  private int sending;

  public Settler(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
    shards =
        IntStream.range(0, ledger.shards())
            .mapToObj(
                shard ->
                    new Conveyor<Waiting>(
                        loop,
                        BATCH_LIMIT,
                        BATCHES_IN_FLIGHT,
                        (batch, returned) -> send(shard, batch, returned)))
            .toList();
  }

  /** The ending that a bank's answer proves, if any. */
  public static Optional<Settlement.Ending> endingOf(BankAnswer answer) {
    return switch (answer) {
      case EXECUTED -> Optional.of(Settlement.Ending.EXECUTED);
      case REJECTED -> Optional.of(Settlement.Ending.REJECTED);
      case NOT_EXECUTED -> Optional.of(Settlement.Ending.RELEASED);
      case PENDING, NOT_SEEN, UNKNOWN -> Optional.empty();
    };
  }

  /**
   * Records a settlement without delay, and says whether it is durable. If not, it keeps trying.
   */
  public void now(Settlement settlement, Consumer<Boolean> done) {
    sending++;
    shards.get(settlement.slot().run().shard(shards.size())).add(new Waiting(settlement, done));
  }

  public void soon(Settlement settlement) {
    if (unrecorded() >= UNRECORDED_LIMIT) {
      return;
    }
    if (lingering.isEmpty()) {
      loop.schedule(LINGER, this::sendLingering);
    }
    lingering.add(settlement);
  }

  /** How many settlements the ledger has yet to confirm. */
  public int unrecorded() {
    return lingering.size() + sending;
  }

  private void sendLingering() {
    lingering.forEach(settlement -> now(settlement, _ -> {}));
    lingering.clear();
  }

  private void send(int shard, List<Waiting> batch, Runnable returned) {
    ledger.settle(
        shard,
        batch.stream().map(Waiting::settlement).toList(),
        recorded -> {
          returned.run();
          sending -= batch.size();
          for (Waiting waiting : batch) {
            if (!recorded) {
              soon(waiting.settlement());
            }
            waiting.done().accept(recorded);
          }
        });
  }
}
