package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.spend.Settlement;

/**
 * Tells the ledger how attempts ended. A settlement that is lost costs only time, because the claim
 * stays held until some gateway asks the bank again. Used on one loop.
 */
public final class Settler {
  /** Nobody waits for these, so they gather for a while, and leave the ledger's syncs to claims. */
  private static final Duration LINGER = Duration.ofMillis(50);

  /** From this age on they go with the next claim, and so share its sync. */
  private static final long RIDING_AGE_NANOS = Duration.ofMillis(30).toNanos();

  private static final int BATCH_LIMIT = 10_000;
  private static final int BATCHES_IN_FLIGHT = 4;
  private static final int UNRECORDED_LIMIT = 100_000;

  /** A count of the settlements of one sort that the ledger has yet to confirm. */
  private static final class Places {
    int taken;
  }

  private record Waiting(
      int shard,
      Settlement settlement,
      @Nullable Grounds grounds,
      Places places,
      Consumer<Boolean> done) {}

  private final Loop loop;
  private final LedgerApi ledger;
  private final RecentRejections rejections;
  private final PerShard<Conveyor<Waiting>> shards;
  private final List<Waiting> lingering = new ArrayList<>();
  private final Places ofGranted = new Places();

  /** Apart, since an outage makes these without end, and nearly all are for nothing. */
  private final Places ofUnanswered = new Places();

  private Loop.@Nullable Timer lingerTimer;
  private long lingeringSince;

  public Settler(Loop loop, LedgerApi ledger, RecentRejections rejections) {
    this.rejections = rejections;
    this.loop = loop;
    this.ledger = ledger;
    shards =
        new PerShard<>(
            shard ->
                new Conveyor<Waiting>(
                    loop,
                    BATCH_LIMIT,
                    BATCHES_IN_FLIGHT,
                    (batch, returned) -> send(shard, batch, returned)));
  }

  /**
   * Records a settlement without delay, and says whether it is durable. If not, it keeps trying.
   */
  public void now(Settlement settlement, Consumer<Boolean> done) {
    ofGranted.taken++;
    dispatch(
        new Waiting(
            ledger.shardOf(settlement.slot()), settlement, groundsOf(settlement), ofGranted, done));
  }

  public void soon(Settlement settlement) {
    linger(ledger.shardOf(settlement.slot()), settlement, groundsOf(settlement), ofGranted);
  }

  /** As {@link #now}, but it may wait for company. */
  void unhurried(Settlement settlement, Consumer<Boolean> done) {
    linger(
        new Waiting(
            ledger.shardOf(settlement.slot()), settlement, groundsOf(settlement), ofGranted, done));
  }

  /** Whether {@link #soon} would keep a settlement, and not drop it. */
  boolean hasRoom() {
    return ofGranted.taken < UNRECORDED_LIMIT / 2;
  }

  /** Says that a claim is about to leave for the ledger. */
  void claimLeaves() {
    if (lingerTimer != null && loop.nanoTime() - lingeringSince >= RIDING_AGE_NANOS) {
      lingerTimer.cancel();
      sendLingering();
    }
  }

  /** Gives up a claim that may stand though no answer came, and that will never be used. */
  public void releaseUnanswered(SlotId slot, long attempt) {
    linger(
        ledger.shardOf(slot),
        new Settlement(slot, attempt, Settlement.Ending.RELEASED),
        null,
        ofUnanswered);
  }

  /** How many settlements the ledger has yet to confirm. */
  public int unrecorded() {
    return ofGranted.taken + ofUnanswered.taken;
  }

  private @Nullable Grounds groundsOf(Settlement settlement) {
    return settlement.ending() == Settlement.Ending.REJECTED
        ? rejections.of(settlement.slot())
        : null;
  }

  private void linger(int shard, Settlement settlement, @Nullable Grounds grounds, Places places) {
    if (places.taken < UNRECORDED_LIMIT) {
      linger(new Waiting(shard, settlement, grounds, places, _ -> {}));
    }
  }

  private void linger(Waiting waiting) {
    if (lingerTimer == null) {
      lingeringSince = loop.nanoTime();
      lingerTimer = loop.schedule(LINGER, this::sendLingering);
    }
    waiting.places().taken++;
    lingering.add(waiting);
  }

  private void sendLingering() {
    lingerTimer = null;
    lingering.forEach(this::dispatch);
    lingering.clear();
  }

  private void dispatch(Waiting waiting) {
    shards.get(waiting.shard()).add(waiting);
  }

  private List<Return> returnsWith(List<Waiting> batch) {
    if (!SameRelease.isFinished()) {
      return List.of();
    }
    return batch.stream()
        .map(Waiting::settlement)
        .filter(settlement -> settlement.ending() == Settlement.Ending.EXECUTED)
        .map(settlement -> rejections.returnOf(settlement.slot()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void send(int shard, List<Waiting> batch, Runnable returned) {
    ledger.settle(
        shard,
        new Settlements(
            batch.stream().map(Waiting::settlement).toList(),
            batch.stream().map(Waiting::grounds).filter(Objects::nonNull).toList(),
            returnsWith(batch)),
        recorded -> {
          returned.run();
          for (Waiting waiting : batch) {
            waiting.places().taken--;
            if (!recorded) {
              linger(shard, waiting.settlement(), waiting.grounds(), waiting.places());
            }
            waiting.done().accept(recorded);
          }
        });
  }
}
