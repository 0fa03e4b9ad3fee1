package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.flow.Urgency;

/** A repeat of a payout that its leader still has in memory is told nothing that is out of date. */
class YoungRepeatsTest {
  private static final Decision WAGE = RefRig.decision("wage", Kind.PAY, 100, null);
  private static final Duration LONG = Duration.ofSeconds(30);

  private final Rig rig = new RefRig(1, 1).withUsualAgeLimit().rig;
  private final List<PayoutResult> results = new ArrayList<>();

  /** The engine has taken the receipt to a gateway itself, or has cancelled it there. */
  @ParameterizedTest
  @EnumSource(names = {"PAID", "CANCELLED"})
  void oneThatJoinsATryThatComesToNothingIsToldWhatTheLedgerKnows(PaymentOutcome outcome) {
    putOff(PaymentResult.Delay.STALE_STATUS);
    rig.gateway.reports.put(acknowledge(), PaymentReport.of(outcome));
    assertThat(new RigEngine(rig, rig.node(0)).lookUp(WAGE.id()).outcome()).isEqualTo(outcome);

    send(0, WAGE, LONG);
    rig.run(31);

    assertThat(answer().outcome()).isEqualTo(outcome);
  }

  @Test
  void oneThatJoinsATryWhoseBankGoesDownIsPendingAtOnce() {
    putOff(PaymentResult.Delay.STALE_STATUS);
    acknowledge();
    send(0, WAGE, LONG);
    rig.run(0.1);

    putOff(PaymentResult.Delay.BANK_DOWN);
    rig.run(0.4);

    assertThat(answer().outcome()).isEqualTo(PaymentOutcome.NOT_SENT);
  }

  @Test
  void oneThatJoinsADoubtIsNeverToldThatNothingWasSent() {
    rig.gateway.script = _ -> Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));
    rig.gateway.reports.put(acknowledge(), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    send(1, WAGE, LONG);
    rig.run(0.1);

    putOff(PaymentResult.Delay.BANK_DOWN);
    rig.run(1);

    assertThat(answer().outcome()).isEqualTo(PaymentOutcome.IN_DOUBT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void moneyThatHasJustComeBackIsNotCalledPaid(boolean atNewLeader) {
    rig.gateway.recordReturn(acknowledge(), PaymentReport.of(PaymentOutcome.RETURNED));
    if (atNewLeader) {
      rig.replaceLeader(0);
    }

    send(2, WAGE, LONG);
    rig.run(1);

    assertThat(answer().outcome()).isEqualTo(PaymentOutcome.RETURNED);
    assertThat(rig.gateway.presented).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherAmountUnderTheSameIdIsAConflict(boolean stillOpen) {
    if (stillOpen) {
      putOff(PaymentResult.Delay.STALE_STATUS);
    }
    acknowledge();

    send(1, RefRig.decision(WAGE.id(), Kind.PAY, 101, null), LONG);
    rig.run(0.2);

    assertThat(results)
        .singleElement()
        .matches(
            result ->
                result instanceof PayoutResult.NotLogged(DecisionResult.Refused refused)
                    && refused.reason() == DecisionResult.Refusal.ID_CONFLICT);
  }

  private void putOff(PaymentResult.Delay why) {
    rig.gateway.script = _ -> Optional.of(new PaymentReply(new PaymentResult.Retry(why, "", 100)));
  }

  /** Gives the wage's slot, once it has had its first try. */
  private long acknowledge() {
    send(0, WAGE, Duration.ZERO);
    rig.run(0.1);
    return answer().issued().slot();
  }

  private PayoutResult.Logged answer() {
    assertThat(results).hasSize(1);
    return (PayoutResult.Logged) results.removeFirst();
  }

  private void send(int node, Decision decision, Duration wait) {
    RigNode at = rig.node(node);
    at.core
        .payouts()
        .pay(at.loop, List.of(decision), Urgency.INSTANT, wait, (_, result) -> results.add(result));
  }
}
