package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;

/** Real gateways and two real shards under a freeze. */
class FreezesTest {
  private static final Freeze FREEZE = new Freeze("f", "bank-0", "why", "ann", 1, 0);

  private PaymentSide side = new PaymentSide(1);

  @Test
  void receiptsThatAreOutWaitAndCanBeCancelledWhileOtherBanksPay() {
    List<Receipt> receipts = side.issue(3, "bank-0");
    assertThat(side.pay(0, receipts.get(0))).isEqualTo("executed");
    assertThat(relay(FREEZE).everywhere()).isTrue();

    assertThat(side.pay(1, receipts.get(0))).isEqualTo("already_spent");
    assertThat(side.pay(1, receipts.get(1))).isEqualTo("retry bank_down");
    assertThat(side.cancel(1, receipts.get(2))).isEqualTo("cancelled");
    assertThat(side.pay(1, side.issue(Kind.PAY, "bank-1"))).isEqualTo("executed");

    assertThat(relay(FREEZE.liftedAt(2)).everywhere()).isTrue();
    assertThat(side.pay(2, receipts.get(1))).isEqualTo("executed");
    assertThat(side.executed()).hasSize(3);
  }

  @Test
  void aFreezeThatMissedAShardIsNotInForceAndReachesItFromTheOtherShard() {
    IntStream.range(0, PaymentSide.REPLICAS)
        .forEach(i -> side.cutOff.add(PaymentSide.replica(1, i)));
    assertThat(relay(FREEZE).everywhere()).isFalse();
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.cutOff.clear();
    side.runFor(Duration.ofSeconds(3));

    var asking = new ShardFreezes.Offer(Freezes.NONE, ShardFreezes.Lack.NONE, "");
    CompletableFuture<Optional<ShardFreezes>> second =
        side.on(1, (core, done) -> core.world().ledger().freezes(1, asking, done));
    assertThat(side.clock.await(second).orElseThrow().freezes().standing()).containsExactly(FREEZE);
  }

  @Test
  void aTransferThatWasLostOnTheWayIsCountedAndIsNotSentAgainUntilTheFreezeEnds() {
    var keyed = new KeyedSide(Duration.ofDays(1), Double.POSITIVE_INFINITY);
    side = keyed.side;
    var all = new Freeze("f", "", "why", "ann", 1, 0);
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    keyed.losesTransfers = true;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    keyed.losesTransfers = false;

    assertThat(relay(all).granted().first()).containsExactly(SlotId.of(receipt.publicPart()));
    side.runFor(Duration.ofSeconds(4));
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(keyed.executions()).isZero();

    relay(all.liftedAt(2));
    assertThat(side.pay(2, receipt)).isIn("executed", "already_spent");
    assertThat(keyed.executions()).isOne();
  }

  @Test
  void aPayoutThatWaitsForABusyKeyIsNotSentAgainUnderAFreezeNorCancelled() {
    var keyed = new KeyedSide(Duration.ofDays(1), Double.POSITIVE_INFINITY);
    side = keyed.side;
    List<Receipt> batch = keyed.issue(10, "A1");
    keyed.setTerms(", 'look_up_lag_ms': 9000");
    keyed.order("/v1/faults", ", 'mode': 'up', 'median_ms': 6000, 'p98_ms': 6000");
    var _ = new SentBatch(side, 2, batch);
    side.runFor(Duration.ofMillis(100));
    side.loopOf(2).pause();
    var again = new SentBatch(side, 1, batch);
    assertThat(side.clock.runUntil(() -> keyed.transfersSent == 20, Duration.ofSeconds(3)))
        .isTrue();
    side.runFor(Duration.ofMillis(50));
    assertThat(again.results).isEmpty();

    assertThat(relay(FREEZE).everywhere()).isTrue();

    assertThat(side.cancel(0, batch.getFirst())).isIn("in_doubt", "already_spent");
    assertThat(again.await()).isSubsetOf("in_doubt", "already_spent");
    side.runFor(Duration.ofSeconds(20));
    assertThat(keyed.transfersSent).isEqualTo(20);
    assertThat(keyed.executions()).isEqualTo(10);
    assertThat(side.cancel(0, batch.getFirst())).isEqualTo("already_spent");
  }

  @Test
  void aFreezeTakesEffectHoweverManyWereLiftedBeforeIt() {
    // Each stands for 2,000 lifted ones.
    Freezes lifted =
        IntStream.range(0, 45)
            .mapToObj(i -> Freezes.of(new Freeze("old-" + i, "", "x".repeat(100_000), "", 1, 2)))
            .reduce(Freezes.NONE, Freezes::with);
    CompletableFuture<FreezeOrder.Answer> inherited =
        side.on(0, (core, done) -> core.freezes().relay(lifted, "", done));

    assertThat(side.clock.await(inherited).everywhere()).isTrue();
    assertThat(relay(FREEZE).everywhere()).isTrue();
    assertThat(side.pay(1, side.issue(Kind.PAY, "bank-0"))).isEqualTo("retry bank_down");
  }

  private FreezeOrder.Answer relay(Freeze freeze) {
    CompletableFuture<FreezeOrder.Answer> answer =
        side.on(0, (core, done) -> core.freezes().relay(Freezes.of(freeze), freeze.id(), done));
    return side.clock.await(answer);
  }
}
