package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;
import static org.tallyway.protocol.decision.PaymentOutcome.UNKNOWN;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.testkit.replication.MemoryGroup;

/** What watches and gateways are told of a payment whose return a rollback may have lost. */
class LostReturnsTest extends WitnessedShard {
  LostReturnsTest() {
    super(true);
    List.of(1, 2, 3).forEach(this::pay);
    pause();
  }

  @Test
  void noEarlierPaymentReadsPaidUntilAPersonHasRecordedTheLostReturnsAgain() {
    Runnable putBack = snapshotOfTheSite();
    assertThat(recordReturn(1, true)).isTrue();
    putBack.run();
    pause();
    resume();
    pay(LATER_SLOT);
    startColdOn(group.copy(outside));

    assertThat(told(1, 2, LATER_SLOT)).containsExactly(UNKNOWN, UNKNOWN, PAID);
    assertThat(leader().health().concerns()).anyMatch(each -> each.contains("--returns-recorded"));
    recordReturn(1, true);
    recordReturn(3, false);
    assertThat(told(1, 2, 3)).containsExactly(RETURNED, UNKNOWN, PAID);

    var done = new CompletableFuture<Boolean>();
    shardLoop.execute(() -> leader().admin().trustReturns("", done::complete));
    assertThat(clock.await(done)).isTrue();
    assertThat(told(1, 2)).containsExactly(RETURNED, PAID);
    assertThat(leader().health().concerns()).noneMatch(each -> each.contains("lost returns"));
  }

  @Test
  void aBanksListShowsNoEarlierPaymentAsExecutedButSaysThatTheBankHadIt() {
    loseTheReturnOf(1);
    pay(LATER_SLOT);

    var listed = new CompletableFuture<Optional<HandOvers>>();
    gateway.handOvers(0, new HandOvers.Query("bank-0", slot(1), LATER_SLOT + 1), listed::complete);
    JsonValue json = Json.parse(Json.object(clock.await(listed).orElseThrow()::writeFields));

    assertThat(json.list("payments", each -> each.text("status")))
        .containsExactly("in_doubt", "in_doubt", "in_doubt", "executed");
    // Or `reconcile` could not find the lost return on a statement, and record it again.
    assertThat(HandOvers.read(json).items())
        .allMatch(each -> each.fate().equals(Optional.of(Fate.EXECUTED)));
  }

  @Test
  void anEarlierReceiptThatAPersonHasFreedReadsPaidOnceItIs() {
    loseTheReturnOf(1);
    settle(Settlement.ofForgotten(slot(4), Ending.RELEASED));
    settle(Settlement.ofForgotten(slot(5), Ending.EXECUTED));
    pay(4);

    assertThat(told(4, 5)).containsExactly(PAID, UNKNOWN);
  }

  @Test
  void aForgottenRecordReadsRecordedOnceItIsRuledOnAndAPaymentNeverDoes() {
    loseTheReturnOf(1);
    settle(Settlement.ofForgottenRecord(slot(2)));
    settle(Settlement.ofForgottenRecord(slot(5)));

    assertThat(told(2, 5)).containsExactly(UNKNOWN, PaymentOutcome.RECORDED);
  }

  @Test
  void aRollbackThatLostNoReturnLeavesPaymentsPaid() {
    recordReturn(1, true);
    Runnable putBack = snapshotOfTheSite();
    pay(4);
    pause();
    putBack.run();
    pause();
    resume();

    assertThat(told(2, 3)).containsOnly(PAID);
  }

  @Test
  void aSecondResumptionDoesNotEndTheDoubt() {
    Runnable putBack = snapshotOfTheSite();
    recordReturn(1, true);
    putBack.run();
    pause();
    resume();
    resume();
    assertThat(told(1)).containsExactly(UNKNOWN);

    putBack.run();
    pause();
    resume();
    assertThat(told(1)).containsExactly(UNKNOWN);
  }

  @Test
  void aReturnIsNotConfirmedUntilTheBoardHasCountedIt() {
    down.addAll(MemoryBoard.NAMES);
    assertThat(recordReturn(1, true)).isFalse();
    down.clear();
    pause();
    assertThat(recordReturn(1, true)).isTrue();
  }

  @Test
  void whileTheBoardKeepsNoMarksAnyRollbackMayHaveLostAReturn() {
    board.keepsMarks = false;
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(recordReturn(1, true)).isTrue();
    startColdOn(old);
    resume();

    assertThat(told(1)).containsExactly(UNKNOWN);
  }

  private void loseTheReturnOf(long slot) {
    Runnable putBack = snapshotOfTheSite();
    assertThat(recordReturn(slot, true)).isTrue();
    putBack.run();
    pause();
    resume();
  }

  private void pay(long slot) {
    assertThat(claim(slot)).isEqualTo(GRANTED);
    settle(new Settlement(slot(slot), heldAttempt(slot), Ending.EXECUTED));
  }

  private boolean recordReturn(long slot, boolean cameBack) {
    var report = new CompletableFuture<Optional<PaymentReport>>();
    gateway.returned(new Return(slot(slot), cameBack), report::complete);
    return clock.await(report).isPresent();
  }

  private List<PaymentOutcome> told(long... slots) {
    var watch =
        new LedgerClient(Objects.requireNonNull(watchRpcs.get("west")), outside, List.of(REPLICAS));
    List<PaymentOutcome> signed = toldTo(watch, slots);
    assertThat(toldTo(gateway, slots)).as("what a gateway is told").isEqualTo(signed);
    return signed;
  }

  private List<PaymentOutcome> toldTo(LedgerClient caller, long... slots) {
    List<OutcomeQuery> queries =
        LongStream.of(slots)
            .mapToObj(slot -> new OutcomeQuery(slot(slot), Optional.empty()))
            .toList();
    var reports = new CompletableFuture<Optional<List<PaymentReport>>>();
    caller.outcomes(0, queries, reports::complete);
    return clock.await(reports).orElseThrow().stream().map(PaymentReport::outcome).toList();
  }
}
