package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledger.MemoryShard;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.OpenClaim;
import org.tallyway.testkit.replication.MemoryGroup;

/**
 * Nothing is granted ahead of its quorum, and what an older release may have granted so is held.
 */
class EarlyGrantsTest {
  private static final Duration MOMENT = Duration.ofMillis(20);

  private final PaymentSide side = new PaymentSide(1);
  private final Receipt receipt;
  private final Receipt rival;
  private final int shard;
  private final MemoryGroup group;

  EarlyGrantsTest() {
    // Each gateway finds the shard's leader first.
    Receipt first = side.issue(Kind.PAY, "bank-1");
    for (int gateway = 0; gateway < PaymentSide.GATEWAYS; gateway++) {
      side.pay(gateway, first);
    }
    side.runFor(Duration.ofMillis(100));
    receipt = side.issue(Kind.PAY, "bank-1");
    rival = side.stage.rivalOf(receipt);
    shard = SlotId.of(receipt.publicPart()).run().shard(ShardMap.of(PaymentSide.SHARDS));
    group = side.groups.get(shard);
  }

  @Test
  void aContradictedPaymentYieldsEvidenceThoughItsLeadersWholeSiteIsLost() {
    group.stall();
    side.cutOff.addAll(List.of(PaymentSide.replica(shard, 1), PaymentSide.replica(shard, 2)));
    var _ = side.send(1, List.of(rival));
    side.runFor(MOMENT);
    assertThat(side.executed()).as("before a quorum has it").doesNotContain(rival.open().id());

    group.flow();
    side.runFor(MOMENT);
    assertThat(side.executed()).contains(rival.open().id());
    side.startGateway(1);
    side.cutOff.clear();
    loseLeader();
    side.cutOff.add(PaymentSide.replica(shard, 0));
    side.runFor(Duration.ofSeconds(5));

    assertThat(side.pay(2, receipt)).isEqualTo("refused slot_conflict, never spendable");
    side.sealAndAudit();
    assertThat(side.contradicted).containsExactly(rival.publicPart());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarmarkThatWasPaidBeforeTheUpgradeIsNotPaidAgain(boolean presentedAtOnce) {
    Attempt attempt = earmark(receipt);
    side.line("bank-1")
        .adapterOn(side.outside)
        .handOver(List.of(new Transfer(attempt, receipt.open(), Priority.INSTANT)), _ -> {});
    if (!presentedAtOnce) {
      side.runFor(Duration.ofSeconds(5));
      assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.PAID);
    }
    assertThat(side.pay(2, receipt)).isEqualTo("already_spent");
    assertThat(side.executed()).containsOnlyOnce(receipt.open().id());
  }

  @Test
  void aWrongGuessFromBeforeTheUpgradeCostsOnlyTime() {
    var _ = earmark(rival);
    assertThat(side.doubts()).isEmpty();
    assertThat(outcome(Optional.of(receipt))).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(outcome(Optional.empty())).isIn(PaymentOutcome.UNKNOWN, PaymentOutcome.NOT_SENT);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
    side.sealAndAudit();
    assertThat(side.contradicted).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrphanWhoseBankIsDownIsListedAsInDoubt(boolean rightGuess) {
    var _ = earmark(rightGuess ? receipt : rival);
    side.lines.values().forEach(line -> line.down = true);
    side.runFor(Duration.ofSeconds(5));
    assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.IN_DOUBT);
    assertThat(side.doubts()).map(OpenClaim::slot).containsExactly(SlotId.of(receipt.publicPart()));

    side.lines.values().forEach(line -> line.down = false);
    side.runFor(Duration.ofSeconds(10));
    assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  private Attempt earmark(Receipt guessed) {
    SlotId slot = SlotId.of(guessed.publicPart());
    Attempt attempt =
        Objects.requireNonNull(side.gateway(0).world().banks().get("bank-1"))
            .desk()
            .newAttempt(slot.reference(side.stage.genesis), side.random);
    MemoryShard.earmark(
        Objects.requireNonNull(side.ledgers.get(PaymentSide.replica(shard, 0))),
        new Earmark(slot, guessed.publicPart().leaf().hash(), "bank-1", attempt.number()));
    return attempt;
  }

  private void loseLeader() {
    group.elect(PaymentSide.replica(shard, 1));
    side.runFor(Duration.ofMillis(1));
  }

  private PaymentOutcome outcome(Optional<Receipt> sealed) {
    return side.clock.await(readOutcome(sealed)).orElseThrow().getFirst().outcome();
  }

  private CompletableFuture<Optional<List<PaymentReport>>> readOutcome(Optional<Receipt> sealed) {
    var query =
        new OutcomeQuery(
            SlotId.of(receipt.publicPart()), sealed.map(its -> its.publicPart().leaf().hash()));
    return side.on(2, (core, done) -> core.world().ledger().outcomes(shard, List.of(query), done));
  }
}
