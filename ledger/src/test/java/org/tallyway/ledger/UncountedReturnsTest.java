package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnList;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.Fact;
import org.tallyway.spend.Settlement;

/** Only a block's count shows a lost return, so nobody is told of one before that. */
class UncountedReturnsTest extends WitnessedShard {
  UncountedReturnsTest() {
    super(true);
    for (long slot : List.of(1, 2)) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
      settle(new Settlement(slot(slot), heldAttempt(slot), Settlement.Ending.EXECUTED));
    }
    assertThat(record(1)).isPresent();
    pause();
  }

  @Test
  void whileNoBlockComesItIsInNoOutcomeListOrFact() {
    board.behindUntil = Long.MAX_VALUE;
    assertThat(record(2)).isEmpty();

    assertThat(outcomes()).containsExactly(PaymentOutcome.RETURNED, PaymentOutcome.UNKNOWN);
    assertThat(listed()).isEmpty();
    assertThat(factsOfReturns()).isEqualTo(1);

    board.behindUntil = Long.MIN_VALUE;
    pause();
    assertThat(outcomes()).containsOnly(PaymentOutcome.RETURNED);
    assertThat(listed()).contains(List.of(slot(1), slot(2)));
    assertThat(factsOfReturns()).isEqualTo(2);
  }

  @Test
  void aReadJustAfterItWaitsForTheBlock() {
    gateway.returned(new Return(slot(2), true), _ -> {});
    clock.runFor(Duration.ofMillis(30));

    assertThat(outcomes()).containsOnly(PaymentOutcome.RETURNED);
  }

  private Optional<PaymentReport> record(long slot) {
    var report = new CompletableFuture<Optional<PaymentReport>>();
    gateway.returned(new Return(slot(slot), true), report::complete);
    return clock.await(report);
  }

  private List<PaymentOutcome> outcomes() {
    var reports = new CompletableFuture<List<PaymentReport>>();
    LedgerOutcomes.read(gateway, List.of(slot(1), slot(2)), reports::complete);
    return clock.await(reports).stream().map(PaymentReport::outcome).toList();
  }

  private Optional<List<SlotId>> listed() {
    var list = new CompletableFuture<Optional<ReturnList<SlotId>>>();
    gateway.returns(0, SlotId.FIRST, list::complete);
    return clock.await(list).map(ReturnList::items);
  }

  private long factsOfReturns() {
    var page = new CompletableFuture<Optional<ShardFacts>>();
    gateway.facts(0, new ShardFacts.Query(0, FactPosition.START), page::complete);
    return clock.await(page).orElseThrow().facts().stream().filter(Fact::tellsOfMoneyBack).count();
  }
}
