package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** A leader dies with a cash-out at a gateway, and the engine repeats it at the next. */
class RepeatsInFlightTest {
  private final Rig rig = PlainPathTest.roomyRig(1);
  private final List<PayoutResult> results = new ArrayList<>();
  private final DecisionResult.Issued issued;

  RepeatsInFlightTest() {
    rig.gateway.takesNoPayments = true;
    send(0, Rig.decision("a"), 30);
    rig.run(0.1);
    issued = (DecisionResult.Issued) new Caller(rig).decide(rig.node(0), Rig.decision("a"));
    ledgerSays(PaymentOutcome.AT_BANK);
    rig.node(0).crash();
    rig.gateway.takesNoPayments = false;
    rig.node(1).lead();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itIsAnsweredWithItsReceiptOnceItsBankHasPaidAndIsNotPresented(int node) {
    send(node, Rig.decision("a"), 30);
    rig.run(3);
    assertThat(results).isEmpty();

    ledgerSays(PaymentOutcome.PAID);
    rig.run(0.35);
    assertThat(answer().isExecuted()).isTrue();
    assertThat(answer().issued()).isEqualTo(issued);
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void soItIsIfTheNewLeaderHasAlreadyAskedAboutIt() {
    rig.run(2);
    itIsAnsweredWithItsReceiptOnceItsBankHasPaidAndIsNotPresented(1);
  }

  @Test
  void itsRepeatHasItsBankAskedAtOnce() {
    rig.run(3);
    rig.gateway.banksWords.put(issued.slot(), PaymentReport.of(PaymentOutcome.PAID));
    send(1, Rig.decision("a"), 30);
    rig.run(0.1);

    assertThat(answer().isExecuted()).isTrue();
  }

  @Test
  void oneThatALostGatewayHadClaimedAndNotSentWaitsForNoRepeat() {
    rig.gateway.banksWords.put(issued.slot(), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    rig.run(0.3);

    assertThat(rig.gateway.paidSlots).containsExactly(issued.slot());
  }

  @Test
  void aNewLeaderLeavesAFilesRowsForAWhileBesideManyCashOuts() {
    rig.gateway.takesNoPayments = true;
    rig.run(1);
    pay(1, RigEngine.decisions(Rig.BANK, 200), Urgency.BULK, 30);
    rig.run(0.1);
    IntStream.range(0, 50).forEach(i -> send(1, Rig.decision("cash" + i), 30));
    rig.run(0.1);
    rig.node(1).crash();
    rig.gateway.takesNoPayments = false;
    rig.node(2).lead();

    rig.run(2);
    assertThat(rig.gateway.paidSlots).hasSize(50);

    rig.run(3.5);
    assertThat(rig.gateway.paidSlots).hasSize(250);
  }

  @Test
  void oneThatNeverLeftIsSentAtOnce() {
    rig.gateway.reports.clear();
    send(1, Rig.decision("a"), 30);
    rig.run(0.1);

    assertThat(answer().isExecuted()).isTrue();
    assertThat(rig.gateway.paidSlots).containsExactly(issued.slot());
  }

  @ParameterizedTest
  @ValueSource(strings = {"returned", "rejected", "cancelled"})
  void anyOtherEndIsToldAsItIs(String outcome) {
    send(1, Rig.decision("a"), 30);
    rig.run(1);
    ledgerSays(PaymentOutcome.of(outcome));
    rig.run(1);

    assertThat(answer().outcome().code()).isEqualTo(outcome);
  }

  @Test
  void otherContentUnderItsIdIsRefused() {
    send(1, Rig.decision("a", 1, 999), 30);
    rig.run(0.5);

    assertThat(results).singleElement().isInstanceOf(PayoutResult.NotLogged.class);
  }

  @Test
  void itsCallerHearsWithinItsWait() {
    rig.gateway.takesNoPayments = true;
    send(1, Rig.decision("a"), 8);
    rig.run(8.1);

    assertThat(answer().outcome()).isEqualTo(PaymentOutcome.AT_BANK);
  }

  @Test
  void theQuestionsAboutItWaitForNoneOfAFilesLookUps() {
    List<Decision> file = IntStream.range(0, 200).mapToObj(i -> Rig.decision("row" + i)).toList();
    rig.gateway.takesNoPayments = true;
    rig.run(1);
    pay(1, file, Urgency.BULK, 30);
    rig.run(1);
    LongStream.range(issued.slot(), issued.slot() + 1000)
        .forEach(slot -> rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.AT_BANK)));
    rig.node(1).crash();
    rig.node(2).lead();

    pay(2, file, Urgency.BULK, 30);
    send(2, Rig.decision("a"), 30);
    rig.run(5);

    assertThat(rig.gateway.followed).hasSize(201);
    assertThat(rig.gateway.followedTogether)
        .filteredOn(slots -> slots.contains(issued.slot()))
        .hasSizeGreaterThan(10)
        .allMatch(slots -> slots.size() == 1);
  }

  @Test
  void itWaitsForNoReadOfAFilesOrOfTheTakeovers() {
    ledgerSays(PaymentOutcome.PAID);
    rig.node(1).readersBusy = true;
    rig.node(1).queries.pause();
    send(1, Rig.decision("a"), 30);
    rig.run(0.2);

    assertThat(answer().isExecuted()).isTrue();
  }

  @Test
  void repeatsHoldTheDoorOnlyWhileVeryManyAwaitTheLedger() {
    ledgerSays(PaymentOutcome.PAID);
    rig.gateway.takesNoQuestions = true;
    assertThat(listsThatLeaveTheDoorAtOnce(80)).isEqualTo(64);
    assertThat(results).isEmpty();

    rig.gateway.takesNoQuestions = false;
    rig.run(10);
    assertThat(results).hasSize(80 * 256);
    rig.gateway.takesNoQuestions = true;
    assertThat(listsThatLeaveTheDoorAtOnce(80)).isEqualTo(64);
  }

  private int listsThatLeaveTheDoorAtOnce(int lists) {
    var left = new AtomicInteger();
    var sink =
        new ResultSink<PayoutResult>() {
          @Override
          public void put(int row, PayoutResult result) {
            results.add(result);
          }

          @Override
          public void taken() {
            left.incrementAndGet();
          }
        };
    RigNode at = rig.node(1);
    List<Decision> copies = Collections.nCopies(256, Rig.decision("a"));
    for (int list = 0; list < lists; list++) {
      at.core.payouts().pay(at.loop, copies, Urgency.INSTANT, Duration.ofSeconds(30), sink);
    }
    rig.run(0.2);
    return left.get();
  }

  private void ledgerSays(PaymentOutcome outcome) {
    rig.gateway.reports.put(issued.slot(), PaymentReport.of(outcome));
  }

  private PayoutResult.Logged answer() {
    assertThat(results).hasSize(1);
    return (PayoutResult.Logged) results.getFirst();
  }

  private void send(int node, Decision decision, int waitSeconds) {
    pay(node, List.of(decision), Urgency.INSTANT, waitSeconds);
  }

  private void pay(int node, List<Decision> decisions, Urgency urgency, int waitSeconds) {
    RigNode at = rig.node(node);
    at.core
        .payouts()
        .pay(
            at.loop,
            decisions,
            urgency,
            Duration.ofSeconds(waitSeconds),
            (_, result) -> results.add(result));
  }
}
