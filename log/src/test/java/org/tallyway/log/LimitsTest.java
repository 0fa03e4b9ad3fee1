package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.LimitSettings;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Problem;

class LimitsTest {
  private static final Remarks OVER = Remarks.waiting(WaitReason.OVER_LIMIT);

  private final List<Decision> hundreds = RigEngine.decisions(Rig.BANK, 200);

  @Test
  void aPayoutOverItsLimitWaitsForAPersonAndItsNeighboursStayInTheirFrame() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", 500, -1));
    Decision large = Rig.decision("large", 2, 501);

    List<PayoutResult> results =
        engine.send(List.of(Rig.decision("a", 1, 500), large, Rig.decision("b", 3, 1)));
    rig.run(200);

    assertThat(results).filteredOn(RigEngine::isWithheld).hasSize(1);
    assertThat(rig.gateway.frames).containsExactly(2);
    assertThat(engine.pay(large))
        .matches(RigEngine::isWithheld)
        .matches(again -> again.remarks().equals(OVER));
    assertThat(rig.decide(large)).matches(RigEngine::isWithheld);
    assertThat(engine.needingPerson())
        .singleElement()
        .matches(
            listed -> !listed.hasWholeReceipt() && listed.decision().equals(Optional.of(large)));
    assertThat(engine.events()).filteredOn(event -> event.remarks().equals(OVER)).hasSize(1);
    assertThat(rig.node(0).core.concerns()).singleElement().asString().contains("over_limit");
    assertThat(rig.clock.await(engine.lookUps().resumeBank(Rig.BANK)).count()).isZero();
    assertThat(rig.gateway.presented).isEqualTo(2);

    assertThat(rig.clock.await(engine.lookUps().resumeOverLimit("ana", Rig.BANK)).count()).isOne();
    rig.run(3);
    assertThat(engine.pay(large).isExecuted()).isTrue();
  }

  @Test
  void onlyAnotherCallerResumesAPayoutThatIsOverALimit() {
    var rig = new Rig(1, 2);
    var engine = new RigEngine(rig, rig.node(1));
    engine.setLimits(limits("EUR", 99, -1));
    engine.send(new Origin("engine", ""), hundreds.subList(0, 6));
    engine.send(new Origin("engine", "week"), hundreds.subList(6, 8));
    engine.approve("week", 2);
    engine.send(new Origin("ana", ""), hundreds.subList(8, 9));
    List<String> own = hundreds.subList(0, 8).stream().map(Decision::id).toList();

    assertThat(rig.clock.await(engine.lookUps().resumeOverLimit("engine", Rig.BANK)).count())
        .isOne();
    var byId = engine.lookUps().resume("engine", own);
    var byBank = engine.lookUps().resumeOverLimit("engine", Rig.BANK);
    rig.run(3);

    assertThat(List.of(byId.exceptionNow(), byBank.exceptionNow()))
        .allMatch(failure -> failure instanceof Problem problem && problem.status() == 403);
    assertThat(rig.gateway.paidSlots).hasSize(1);
    assertThat(rig.clock.await(engine.lookUps().resume("ana", own)).count()).isEqualTo(8);
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSize(9);
  }

  @Test
  void aDecisionGetsItsWholeReceiptOnlyOnceResumedAndNeverOnceCancelled() {
    var rig = new Rig(1, 2);
    var engine = new RigEngine(rig, rig.node(1));
    engine.setLimits(limits("EUR", 99, -1));
    assertThat(rig.clock.await(rig.send(rig.node(1), hundreds.subList(0, 2))))
        .allMatch(RigEngine::isWithheld);

    rig.clock.await(engine.lookUps().resume("ana", List.of(hundreds.get(0).id())));
    rig.clock.await(engine.lookUps().cancel(rig.node(1).loop, List.of(hundreds.get(1).id())));
    rig.run(40);

    assertThat(rig.decide(hundreds.get(0))).isInstanceOf(DecisionResult.Issued.class);
    assertThat(rig.decide(hundreds.get(1)))
        .matches(RigEngine::isWithheld)
        .matches(repeat -> ((DecisionResult.Pending) repeat).cancelled());
    assertThat(engine.needingPerson()).isEmpty();
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void aPayoutOverItsLimitCanStillBeResumedOnceARollbackHasPutItInDoubt() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", 99, -1));
    DecisionResult.Issued held = engine.pay(hundreds.getFirst()).issued();
    rig.gateway.reports.put(held.slot(), PaymentReport.of(PaymentOutcome.IN_DOUBT));

    assertThat(engine.needingPerson()).hasSize(1);
    assertThat(rig.clock.await(engine.lookUps().resume("ana", List.of(held.id()))).count()).isOne();
  }

  @Test
  void aDecisionThatIsAskedForAsAPayoutWhileOverItsLimitIsPaidOnceResumed() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", 99, -1));
    rig.decide(hundreds.getFirst());
    assertThat(engine.pay(hundreds.getFirst())).matches(RigEngine::isWithheld);
    assertThat(rig.gateway.presented).isZero();

    rig.clock.await(engine.lookUps().resumeOverLimit("ana", Rig.BANK));
    rig.run(3);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aCurrencyThatIsNotListedHasOnlyTheLimitForAllOthers() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));

    engine.setLimits(limits("USD", 0, 0));
    assertThat(engine.pay(hundreds.get(0)).isExecuted()).isTrue();
    engine.setLimits(limits(Limits.OTHERS, 0, -1));
    assertThat(engine.pay(hundreds.get(1)).remarks()).isEqualTo(OVER);
  }

  @Test
  void repeatsRestartsAndAWrongClockSpendTheHourOnceAndTheNextHourHasItsOwn() {
    var rig = new Rig(1, 2);
    var engine = new RigEngine(rig, rig.node(2));
    engine.setLimits(limits("EUR", -1, 2000));
    for (int repeat = 0; repeat < 3; repeat++) {
      engine.send(hundreds.subList(0, 8));
    }
    rig.nodes.forEach(RigNode::persist);
    engine.send(hundreds.subList(8, 10));
    assertThat(rig.gateway.paidSlots).hasSize(10);

    for (RigNode node : rig.nodes) {
      node.crash();
      node.wallClockError = Duration.ofHours(3);
      node.restart();
    }
    rig.node(1).lead();
    rig.node(4).lead();
    rig.run(5);
    engine.send(hundreds.subList(0, 60));
    assertThat(rig.gateway.paidSlots).hasSize(20);

    rig.run(3570);
    engine.send(hundreds.subList(60, 120));
    assertThat(rig.gateway.paidSlots).hasSize(20);
    rig.run(150);
    engine.send(hundreds.subList(120, 200));
    assertThat(rig.gateway.paidSlots).hasSize(40);
  }

  @Test
  void lanesThatAreAddedShareWhatIsLeftOfTheHour() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", -1, 4000));
    engine.send(hundreds.subList(0, 20));

    rig.startLanes(4);
    rig.board.addLanes(4);
    rig.run(5);
    List<PayoutResult> results = engine.send(hundreds.subList(20, 200));

    assertThat(rig.gateway.paidSlots).hasSize(40);
    assertThat(results)
        .anyMatch(
            result ->
                result instanceof PayoutResult.Logged logged
                    && logged.isExecuted()
                    && logged.issued().lane() == 3);
  }

  @Test
  void aPayoutThatIsOvertakenByTheFirstLimitsIsJudgedByThem() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    var first = LimitSettings.first(limits("EUR", 99, -1));
    rig.commands =
        command -> {
          if (Decoder.parse(command, Command::decode) instanceof Command.IssueTracked) {
            rig.commands = UnaryOperator.identity();
            var _ =
                rig.node(0)
                    .core
                    .lane()
                    .replica()
                    .submit(new Command.Agree(Terms.NONE.with(first)).toBytes());
          }
          return command;
        };

    List<PayoutResult> results =
        engine.send(List.of(Rig.decision("large", 1, 100), Rig.decision("small", 2, 99)));

    assertThat(results).filteredOn(RigEngine::isWithheld).hasSize(1);
    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void theLargestAmountsDoNotOverflowTheHour() {
    var rig = new Rig(1, 2);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", -1, Decoder.MAX_NUMBER));

    engine.send(
        IntStream.range(0, 2100)
            .mapToObj(i -> Rig.decision("big-" + i, i, Decoder.MAX_NUMBER / 2))
            .toList());

    assertThat(rig.gateway.paidSlots).hasSize(2);
  }

  @Test
  void aBatchSpendsTheHourOnlyOnceApprovedAndOnceDespiteCommandsThatComeTwice() {
    var rig = new Rig(1, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(limits("EUR", -1, 3000));
    engine.send(new Origin("engine", "small"), hundreds.subList(0, 10));
    engine.send(new Origin("engine", "large"), hundreds.subList(10, 60));
    engine.send(hundreds.subList(60, 65));
    assertThat(rig.gateway.paidSlots).hasSize(5);
    List<byte[]> commands = new ArrayList<>();
    rig.commands =
        command -> {
          commands.add(command);
          return command;
        };

    engine.approve("small", 10);
    List.copyOf(commands).stream()
        .filter(command -> Decoder.parse(command, Command::decode) instanceof Command.Clear)
        .forEach(command -> rig.clock.await(rig.node(0).core.lane().replica().submit(command)));
    BatchReport large = engine.approve("large", 50);

    assertThat(rig.gateway.paidSlots).hasSize(30);
    assertThat(large.overLimit()).isEqualTo(35);
    assertThat(engine.needingPerson()).hasSize(35).noneMatch(Payout::hasWholeReceipt);
  }

  @Test
  void aDeploymentsFirstLimitsHoldFromItsFirstDecisionUntilOthersAreSet() {
    var rig = new Rig(1, 2, 0);
    rig.nodes.forEach(node -> node.operator.foundWith(LimitSettings.first(limits("EUR", 99, -1))));
    for (Decision decision : hundreds.subList(0, 30)) {
      assertThat(rig.decide(decision)).isNotInstanceOf(DecisionResult.Issued.class);
      rig.run(0.05);
    }
    assertThat(rig.decide(hundreds.get(30))).matches(RigEngine::isWithheld);

    new RigEngine(rig, rig.node(0)).setLimits(Limits.NONE);
    rig.run(2);
    assertThat(rig.decide(hundreds.get(31))).isInstanceOf(DecisionResult.Issued.class);
  }

  /** A negative amount is left out. */
  static Limits limits(String currency, long perPayout, long perBankHour) {
    LongFunction<OptionalLong> given =
        amount -> amount < 0 ? OptionalLong.empty() : OptionalLong.of(amount);
    return new Limits(
        List.of(new Limits.Limit(currency, given.apply(perPayout), given.apply(perBankHour))));
  }
}
