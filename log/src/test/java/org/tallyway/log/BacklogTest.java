package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

class BacklogTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void aBacklogCostsLittleWhileItsBankIsDownAndANewLeaderDrainsIt() {
    rig.gateway.bankDown = true;
    List<Decision> decisions =
        IntStream.range(0, 3000).mapToObj(i -> Rig.decision("d" + i, i, 5)).toList();
    assertThat(payOut(decisions)).allMatch(PayoutResult.Logged::isPending);
    rig.gateway.presented = 0;
    rig.run(10);
    assertThat(rig.gateway.presented).isBetween(1, 2000);

    rig.node(0).crash();
    rig.node(1).lead();
    rig.gateway.bankDown = false;
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSize(3000);
  }

  @Test
  void aPayoutThatHasWaitedTooLongIsLeftToAPersonEvenIfItIsSentAgain() {
    rig.gateway.bankDown = true;
    List<Decision> one = List.of(Rig.decision("old"));
    payOut(one);
    rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 1);
    rig.gateway.bankDown = false;

    assertThat(payOut(one)).singleElement().matches(PayoutResult.Logged::isPending);
    // It is listed once every earlier try has died down.
    rig.run(80);
    assertThat(payOut(one)).singleElement().matches(PayoutResult.Logged::needsPerson);
    rig.run(5);
    assertThat(rig.gateway.paidSlots).isEmpty();
  }

  @Test
  void aLostNodesPayoutIsTakenUpBeforeEvenAShortAgeLimit() {
    for (RigNode node : rig.nodes) {
      node.maxPayoutAge = Duration.ofSeconds(15);
      node.crash();
      node.restart();
    }
    rig.node(0).lead();
    rig.run(5);
    RigNode taker = rig.node(0);
    rig.gateway.bankDown = true;
    rig.gateway.script =
        _ -> {
          if (rig.gateway.bankDown) {
            taker.crash();
          }
          return Optional.empty();
        };
    List<Decision> one = List.of(Rig.decision("orphan"));
    taker
        .core
        .payouts()
        .pay(taker.loop, one, Priority.INSTANT.urgency(), Duration.ZERO, (_, _) -> {});
    rig.run(1);
    assertThat(rig.gateway.presented).isOne();

    rig.gateway.bankDown = false;
    rig.node(1).lead();
    rig.run(13);
    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aDecisionIsPaidOnlyWhenAskedAndItsAgeCountsFromThen() {
    Decision decision = Rig.decision("kept");
    rig.decide(decision);
    rig.node(1).lead();
    rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 1);
    assertThat(rig.gateway.presented).isZero();

    rig.gateway.bankDown = true;
    assertThat(payOut(List.of(decision))).singleElement().matches(logged -> !logged.needsPerson());
    rig.gateway.bankDown = false;
    rig.run(2);
    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aRepeatThatWaitsForNothingOrReachesNoBankStillSaysThatItWasPaid() {
    List<Decision> one = List.of(Rig.decision("paid"));
    payOut(one);
    assertThat(payOut(one, Duration.ZERO)).singleElement().matches(PayoutResult.Logged::isExecuted);
    rig.gateway.bankDown = true;
    assertThat(payOut(one)).singleElement().matches(PayoutResult.Logged::isExecuted);
  }

  @Test
  void aDecisionThatWasJustPaidByItsHolderIsNotCalledUnsent() {
    Decision decision = Rig.decision("own");
    rig.gateway.paidSlots.add(((DecisionResult.Issued) rig.decide(decision)).slot());
    rig.gateway.bankDown = true;
    assertThat(payOut(List.of(decision))).singleElement().matches(PayoutResult.Logged::isExecuted);
  }

  @Test
  void aTryThatDidNothingDoesNotUndoTheDoubtOfAnEarlierOne() {
    rig.gateway.firstAnswers.add(new PaymentResult.InDoubt("r"));
    rig.gateway.firstAnswers.addAll(
        Collections.nCopies(
            50, new PaymentResult.Retry(PaymentResult.Delay.LEDGER_UNREACHABLE, "", 100)));
    assertThat(payOut(List.of(Rig.decision("doubted"))))
        .extracting(PayoutResult.Logged::outcome)
        .containsExactly(PaymentOutcome.IN_DOUBT);
  }

  private List<PayoutResult.Logged> payOut(List<Decision> decisions) {
    return payOut(decisions, Duration.ofSeconds(1));
  }

  private List<PayoutResult.Logged> payOut(List<Decision> decisions, Duration wait) {
    RigNode node = rig.node(2);
    List<PayoutResult.Logged> results = new ArrayList<>();
    node.core
        .payouts()
        .pay(
            node.loop,
            decisions,
            Priority.INSTANT.urgency(),
            wait,
            (_, result) -> results.add((PayoutResult.Logged) result));
    rig.run(1.5);
    assertThat(results).hasSameSizeAs(decisions);
    return results;
  }
}
