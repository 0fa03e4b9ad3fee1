package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.LanePage;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.wire.Decoder;

/** A wrong wall clock neither stops a payout that is young nor pays one that is too old. */
class WrongClockTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(1));

  @ParameterizedTest
  @ValueSource(ints = {-24, 24})
  void aStepOfEveryClockChangesNoAge(int hours) {
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("before"));
    rig.nodes.forEach(node -> node.wallClockError = Duration.ofHours(hours));
    engine.pay(Rig.decision("during"));
    rig.run(10);
    rig.nodes.forEach(node -> node.wallClockError = Duration.ZERO);
    rig.run(10);
    rig.gateway.bankDown = false;
    rig.run(3);

    assertThat(rig.gateway.paidSlots).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-24, 24})
  void aLeaderThatStartedWithAWrongClockIsOutvoted(int hours) {
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("old"));
    rig.run(40);
    long young = engine.pay(Rig.decision("young")).issued().slot();
    rig.nodes.forEach(RigNode::crash);
    rig.run(20);
    rig.node(0).wallClockError = Duration.ofHours(hours);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.gateway.bankDown = false;
    rig.run(90);

    assertThat(rig.gateway.paidSlots).containsExactly(young);
    assertThat(engine.needingPerson()).singleElement().matches(payout -> payout.id().equals("old"));
  }

  /** The book's time never goes back, so its rows would stay out of totals for those hours. */
  @Test
  void aLaneWhoseClocksAreAllFastDatesItsRowsByTheBoard() {
    for (int hours : new int[] {2, 0}) {
      rig.nodes.forEach(RigNode::crash);
      rig.nodes.forEach(node -> node.wallClockError = Duration.ofHours(hours));
      rig.nodes.forEach(RigNode::restart);
      rig.node(0).lead();
      rig.run(2);
      long nowMs = RigNode.FOUNDED.plusNanos(rig.clock.nanoTime()).toEpochMilli();
      new RigEngine(rig, rig.node(1)).pay(Rig.decision("at " + hours));
      rig.run(2);
      LanePage page =
          rig.clock.await(rig.node(0).core.payouts().pages().page(0, 0, true)).orElseThrow();
      assertThat(page.decisions().getLast().loggedAtMs()).isBetween(nowMs - 1000, nowMs + 1000);
      assertThat(page.closedBeforeMs().orElseThrow()).isBetween(nowMs, nowMs + 5000);
    }
  }

  @Test
  void aPayoutThatIsDatedAheadIsPaidAfterItsFirstNodeDies() {
    var cutOff = new PaymentResult.Retry(PaymentResult.Delay.LEDGER_UNREACHABLE, "", 100);
    rig.gateway.firstAnswers.addAll(Collections.nCopies(1000, cutOff));
    datedAhead(() -> new RigEngine(rig, rig.node(2)).pay(Rig.decision("x")));
    rig.node(2).crash();
    rig.gateway.firstAnswers.clear();
    rig.run(35);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aPayoutThatIsDatedAheadStillReachesItsAgeLimit() {
    rig.gateway.bankDown = true;
    datedAhead(() -> engine.pay(Rig.decision("x")));
    rig.run(145);

    assertThat(engine.needingPerson()).hasSize(1);
  }

  @Test
  void aDecisionThatIsDatedAheadHoldsUpNoLaterOnesEvent() {
    datedAhead(() -> rig.decide(Rig.decision("during the step")));
    rig.run(10);
    rig.gateway.paidSlots.add(((DecisionResult.Issued) rig.decide(Rig.decision("later"))).slot());
    rig.run(6);

    assertThat(engine.events()).extracting(PayoutEvent::id).containsExactly("later");
  }

  /** As a log of format version 2 may have it, whose leader went by its own wall clock. */
  private void datedAhead(Runnable work) {
    rig.commands =
        bytes ->
            Decoder.parse(bytes, Command::decode)
                    instanceof
                    Command.IssueTracked(var issue, var stamp, var handlings, var amounts)
                ? new Command.IssueTracked(
                        issue,
                        Stamp.at(stamp.utcMs() + Duration.ofDays(1).toMillis()),
                        handlings,
                        amounts)
                    .toBytes()
                : bytes;
    work.run();
    rig.commands = UnaryOperator.identity();
  }
}
