package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** A payout that is cancelled while in doubt, with its batch or by its id, is never sent again. */
class CancelledDoubtsTest {
  private static final String BATCH = "week-1";

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final Decision wage = Rig.decision("wage");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatProvesUnsentIsCancelledByAnyLeader(boolean byId) {
    long slot = fallIntoDoubt();
    cancel(byId);
    int presented = rig.gateway.presented;
    rig.gateway.bankDown = false;
    rig.nodes.forEach(RigNode::persist);
    rig.replaceLeader(0);
    engine.send(List.of(wage));
    rig.run(5);
    rig.gateway.takesNoCancellations = false;
    rig.gateway.reports.remove(slot);
    rig.run(5);

    assertThat(rig.gateway.presented).isEqualTo(presented);
    assertThat(engine.lookUp(wage.id()).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatLastsIsListedAndIsPaidIfItsTransferHadArrived(boolean byId) {
    long slot = fallIntoDoubt();
    cancel(byId);
    int presented = rig.gateway.presented;
    rig.run(50);
    assertThat(engine.lookUp(wage.id()).remarks().reason()).contains(WaitReason.IN_DOUBT);

    rig.gateway.recordExecution(slot);
    rig.run(3);
    assertThat(engine.show(BATCH).count(PaymentOutcome.PAID)).isOne();
    assertThat(rig.gateway.presented).isEqualTo(presented);
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_DOUBT", "AT_BANK"})
  void aBatchsAnswerComesOnceWhatHasGoneOutIsParked(PaymentOutcome outcome) {
    long slot = goOut(outcome);
    BatchReport report = rig.clock.await(cancelBatch(BATCH));

    assertThat(rig.gateway.parked).contains(slot);
    assertThat(report.unconfirmed()).isEqualTo(outcome == PaymentOutcome.IN_DOUBT ? 1 : 0);
    assertThat(report.alreadyLeft()).isEqualTo(1 - report.unconfirmed());
  }

  @Test
  void aRepeatThatRacesItsBatchsCancellationStaysPending() {
    rig.gateway.bankDown = true;
    rig.gateway.takesNoCancellations = true;
    for (int lead = 0; lead < 60; lead++) {
      Decision row = Rig.decision("row-" + lead);
      engine.send(new Origin("engine", row.id()), List.of(row));
      engine.approve(row.id(), 1);
      engine.node().loop.schedule(Duration.ofNanos(lead * 100_000L), () -> cancelBatch(row.id()));

      assertThat(engine.pay(row).isPending()).isTrue();
    }
  }

  @Test
  void aFirstTryThatIsUnderWayPaysNothingOnceItsCancellationIsAnswered() {
    rig.gateway.takesNoCancellations = true;
    rig.gateway.script =
        _ ->
            Optional.of(
                new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 500)));
    engine.pay(wage);
    cancel(true);

    rig.gateway.script = _ -> Optional.empty();
    rig.run(10);
    assertThat(rig.gateway.paidSlots).isEmpty();

    rig.gateway.takesNoCancellations = false;
    rig.run(10);
    assertThat(engine.lookUp(wage.id()).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancellationThatCanStopNoTryIsNotConfirmed(boolean byId) {
    fallIntoDoubt();
    rig.gateway.takesNoParking = true;

    CompletableFuture<?> answer =
        byId ? engine.lookUps().cancel(engine.node().loop, List.of(wage.id())) : cancelBatch(BATCH);
    rig.run(30);

    assertThat(answer).isCompletedExceptionally();
    assertThat(answer.exceptionNow()).hasMessageContaining("may be cancelled");
  }

  /** At a bank with keys only a resend ends a doubt, so waiting for its end is in vain. */
  @Test
  void aLastingDoubtIsAnsweredAndParkedLongBeforeACallerGivesUp() {
    long slot = fallIntoDoubtAtABankWithKeys();

    for (int repeats = 0; repeats < 3; repeats++) {
      var answer = engine.lookUps().cancel(engine.node().loop, List.of(wage.id()));
      rig.run(3);

      assertThat(answer).isCompleted();
      assertThat(answer.join()).singleElement().isInstanceOf(PaymentResult.InDoubt.class);
      assertThat(rig.gateway.parked).contains(slot);
    }
  }

  @Test
  void aDoubtThatEndsInAMomentIsAnsweredAsCancelled() {
    long slot = fallIntoDoubtAtABankWithKeys();
    var answer = engine.lookUps().cancel(engine.node().loop, List.of(wage.id()));
    rig.clock.runFor(Duration.ofMillis(500));
    rig.gateway.cancellationsEndNoDoubt = false;
    rig.gateway.reports.remove(slot);

    assertThat(rig.clock.await(answer)).singleElement().isInstanceOf(PaymentResult.Cancelled.class);
  }

  @Test
  void aDecisionThatIsBeingCancelledGetsNoFirstTryAsAPayout() {
    rig.gateway.takesNoCancellations = true;
    new Caller(rig).decide(engine.node(), wage);
    cancel(true);

    assertThat(engine.pay(wage).isPending()).isTrue();
    rig.run(40);

    assertThat(rig.gateway.presented).isZero();
  }

  /** A rollback of the ledger casts a doubt on every unspent slot. Search goes by the feed. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPayoutThatWasNeverClearedIsInNoDoubtInALookUpAsInTheFeed(boolean cancelled) {
    rig.gateway.takesNoCancellations = true;
    engine.send(new Origin("engine", BATCH), List.of(wage));
    rig.gateway.reports.put(
        engine.lookUp(wage.id()).slot(), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    if (cancelled) {
      cancel(false);
    }
    rig.run(5);

    assertThat(engine.events()).isEmpty();
    assertThat(engine.lookUp(wage.id()).outcome()).isEqualTo(PaymentOutcome.NOT_SENT);
  }

  @Test
  void twoCancellationsOfABatchAtOnceAreBothConfirmed() {
    goOut(PaymentOutcome.AT_BANK);

    var both = List.of(cancelBatch(BATCH), cancelBatch(BATCH));
    rig.run(5);

    assertThat(both).allSatisfy(answer -> assertThat(answer).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancellationIsFinishedInAFreezeAndInAnOpenBatch(boolean frozen) {
    rig.gateway.takesNoCancellations = true;
    if (frozen) {
      rig.gateway.freezes =
          Freezes.of(new Freeze("f", Rig.BANK, "why", "ann", RigNode.FOUNDED.toEpochMilli(), 0));
      rig.run(5);
    }
    engine.send(new Origin("engine", frozen ? "" : BATCH), List.of(wage));
    cancel(true);

    rig.gateway.takesNoCancellations = false;
    rig.run(25);

    assertThat(engine.lookUp(wage.id()).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPayoutInAFileThatIsNotFetchedIsCancelled(boolean byId) {
    rig.gateway.inUnfetchedFile.add(goOut(PaymentOutcome.AT_BANK));

    if (byId) {
      assertThat(rig.clock.await(engine.lookUps().cancel(engine.node().loop, List.of(wage.id()))))
          .singleElement()
          .isInstanceOf(PaymentResult.Cancelled.class);
    } else {
      assertThat(rig.clock.await(cancelBatch(BATCH)).alreadyLeft()).isZero();
    }

    assertThat(engine.lookUp(wage.id()).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @Test
  void aCancelledPayoutThatIsRuledRejectedAfterARollbackReadsAsBefore() {
    rig.gateway.bankDown = true;
    engine.pay(wage);
    new Caller(rig).cancel(engine.node(), wage.id());
    rig.run(5);
    Payout before = engine.lookUp(wage.id());

    rig.gateway.reports.put(before.slot(), PaymentReport.of(PaymentOutcome.REJECTED));
    rig.run(5);

    assertThat(before.outcome()).isEqualTo(PaymentOutcome.CANCELLED);
    assertThat(engine.lookUp(wage.id())).isEqualTo(before);
  }

  private long fallIntoDoubt() {
    return goOut(PaymentOutcome.IN_DOUBT);
  }

  private long fallIntoDoubtAtABankWithKeys() {
    long slot = fallIntoDoubt();
    rig.gateway.takesNoCancellations = false;
    rig.gateway.cancellationsEndNoDoubt = true;
    return slot;
  }

  private long goOut(PaymentOutcome outcome) {
    rig.gateway.takesNoCancellations = true;
    rig.gateway.bankDown = true;
    engine.send(new Origin("engine", BATCH), List.of(wage));
    engine.approve(BATCH, 1);
    long slot = engine.lookUp(wage.id()).slot();
    rig.gateway.reports.put(slot, PaymentReport.of(outcome));
    rig.run(3);
    assertThat(engine.show(BATCH).count(outcome)).isOne();
    return slot;
  }

  private void cancel(boolean byId) {
    if (byId) {
      assertThat(rig.clock.await(engine.lookUps().cancel(engine.node().loop, List.of(wage.id()))))
          .singleElement()
          .isInstanceOf(PaymentResult.InDoubt.class);
    } else {
      rig.clock.await(cancelBatch(BATCH));
    }
  }

  private CompletableFuture<BatchReport> cancelBatch(String name) {
    return engine.node().core.batches().cancel(name, () -> completedFuture(true));
  }
}
