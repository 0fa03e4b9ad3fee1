package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/** A reissue and a claw-back wait over a limit, and their engine wants their receipts. */
class FirstReceiptsTest {
  private static final Decision WAGE = RefRig.decision("wage", Kind.PAY, 100, null);
  private static final List<Decision> FOLLOWERS =
      List.of(
          RefRig.successor("again", WAGE), RefRig.decision("back", Kind.CLAWBACK, 100, "bonus"));

  private final RefRig log = new RefRig(1, 1);

  @BeforeEach
  void logThemOverTheLimit() {
    log.pay(WAGE);
    log.pay("bonus", Kind.PAY, 100, null);
    log.engine().setLimits(LimitsTest.limits("EUR", 50, -1));
    log.giveBack("wage");
    assertThat(decide()).allMatch(RigEngine::isWithheld);
    assertThat(decide()).allMatch(RigEngine::isWithheld);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseWhoseRefsChangeBeforeTheyHaveTheirReceiptsAreCancelled(boolean resumedFirst) {
    if (resumedFirst) {
      resume();
    }
    overturn();
    resume();

    var unsent = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    assertThat(log.engine().list(unsent)).hasSize(2).noneMatch(Payout::hasWholeReceipt);
    assertThat(log.engine().lookUp("again").hasWholeReceipt()).isFalse();
    assertThat(decide()).hasOnlyElementsOfType(DecisionResult.Retry.class);
    assertThat(List.of("again", "back")).map(log::outcome).containsOnly("cancelled");
  }

  @Test
  void aReceiptThatWasGivenIsGivenAgain() {
    resume();
    List<DecisionResult> given = decide();
    assertThat(given).hasOnlyElementsOfType(DecisionResult.Issued.class);

    log.rig.replaceLeader(0);
    overturn();

    assertThat(decide()).isEqualTo(given);
    assertThat(log.engine().lookUp("again").hasWholeReceipt()).isTrue();
  }

  @Test
  void oneThatHasNoReceiptYetDoesNotCrowdOutAnEarlierClawBack() {
    log.engine().setLimits(LimitsTest.limits("EUR", 100, -1));
    log.pay("tip", Kind.PAY, 100, null);
    log.engine().setLimits(LimitsTest.limits("EUR", 50, -1));
    log.turnedAway.add("early");
    log.pay("early", Kind.CLAWBACK, 40, "tip");
    new Caller(log.rig).decide(log.rig.node(2), RefRig.decision("late", Kind.CLAWBACK, 60, "tip"));
    resume();

    log.giveBack("tip", 50);
    log.rig.run(5);
    log.turnedAway.clear();
    log.rig.run(8);

    assertThat(log.outcome("early")).isEqualTo("paid");
  }

  private void overturn() {
    log.undo("wage");
    log.giveBack("bonus");
    log.rig.run(5);
  }

  private void resume() {
    log.rig.clock.await(log.engine().lookUps().resumeOverLimit("approver", Rig.BANK));
  }

  private List<DecisionResult> decide() {
    return new Caller(log.rig).decide(log.rig.node(2), FOLLOWERS);
  }
}
