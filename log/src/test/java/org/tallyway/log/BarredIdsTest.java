package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.store.Batch;

class BarredIdsTest {
  private static final PaymentResult BARRED = new PaymentResult.Barred();

  private Rig rig = new Rig(1, 1);
  private Caller caller = new Caller(rig);

  @Test
  void aLaneRestoredFromEarlierInItsPauseGivesNoSlotToAnIdThatWasBarredSince() {
    rig.assertSealsMatchReceipts();
    RigNode restored = rig.node(0).startCopyOfLane().getFirst();
    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);
    rig.nodes.forEach(RigNode::crash);

    rig.run(1);
    rig.order(restored, Control.Order.RESUME);
    rig.run(8);

    assertThat(rig.decide(restored, Rig.decision("x")).toString()).contains("Another copy");
  }

  @Test
  void aPausedLaneReportsNoBarUntilTheBoardCanTellItFromItsBackups() {
    rig.assertSealsMatchReceipts();
    rig.board.running = false;
    for (int attempt = 0; attempt < 2; attempt++) {
      var cancelled = caller.startCancel(rig.node(1), List.of("x"));
      rig.run(15);
      assertThat(cancelled).isCompletedExceptionally();
      rig.nodes.forEach(RigNode::persist);
      rig.nodes.forEach(RigNode::crash);
      rig.nodes.forEach(RigNode::restart);
      rig.node(2).lead();
    }

    rig.board.running = true;
    rig.run(2);
    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(3);
    assertThat(rig.decide(Rig.decision("y"))).isInstanceOf(Issued.class);
  }

  @Test
  void aGatewayThatRefusesTheLogLeavesEachIdItsOwnResult() {
    rig.decide(Rig.decision("logged"));
    rig.gateway.refusesTheToken = true;

    assertThat(rig.clock.await(caller.startCancel(rig.node(1), List.of("logged", "free"))))
        .satisfiesExactly(
            logged -> assertThat(logged).isInstanceOf(PaymentResult.Retry.class),
            free -> assertThat(free).isEqualTo(BARRED));
  }

  @Test
  void aDecisionOfTheFirstReleaseIsCancelledByItsId() {
    caller.issueUnchecked(Rig.decision("old"));

    assertThat(caller.cancel(rig.node(1), "old")).isInstanceOf(PaymentResult.Cancelled.class);
    assertThat(caller.find(rig.node(0), "old").values())
        .extracting(Payout::outcome)
        .containsExactly(PaymentOutcome.CANCELLED);
  }

  @Test
  void aPayoutThatArrivesAfterItsCancellationIsNotPaid() {
    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);

    var late = (PayoutResult.NotLogged) caller.payOut(rig.node(2), Rig.decision("x"));
    assertThat(((Refused) late.why()).detail()).contains("barred");
    assertThat(caller.cancel(rig.node(0), "x")).isEqualTo(BARRED);
    assertThat(caller.find(rig.node(0), "x")).isEmpty();
    rig.run(60);
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(rig.decide(Rig.decision("y"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofABarAndASlotThatAreBothOnTheirWayTheFirstWins(boolean barFirst) {
    rig.node(0).group.stall();
    var early = caller.startCancel(rig.node(1), barFirst ? List.of("x") : List.of());
    rig.run(0.05);
    var decided = rig.send(rig.node(2), List.of(Rig.decision("x")));
    rig.run(0.05);
    var cancelled = barFirst ? early : caller.startCancel(rig.node(1), List.of("x"));
    rig.run(0.05);
    assertThat(cancelled).as("an answer before the quorum has the bar").isNotDone();
    rig.node(0).group.flow();

    assertThat(rig.clock.await(decided).getFirst())
        .isInstanceOf(barFirst ? Refused.class : Issued.class);
    assertThat(rig.clock.await(cancelled).getFirst())
        .isInstanceOf(barFirst ? PaymentResult.Barred.class : PaymentResult.Cancelled.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aBarThatIsLostWithItsLeaderIsNotReported() {
    rig.node(0).group.stall();
    var cancelled = caller.startCancel(rig.node(1), List.of("x"));
    rig.run(0.05);
    rig.node(0).leaveLaneWithoutLeader();
    rig.run(15);
    assertThat(cancelled).isCompletedExceptionally();
  }

  @Test
  void barsOutlastAPauseAndTheCrashOfEveryReplica() {
    rig.order(rig.node(0), Control.Order.PAUSE);
    rig.run(3);
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      ids.addAll(bar(ids("round" + round, 9)));
      rig.node(round % Rig.REPLICAS).persist();
    }
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(1).lead();
    rig.run(2);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(8);

    assertRefused(ids);
    assertThat(rig.decide(Rig.decision("y"))).isInstanceOf(Issued.class);
  }

  @Test
  void barsOutlastGrowthBeforeAndAfterTheIdsAreCopied() {
    List<String> ids = new ArrayList<>(bar(ids("before", 40)));
    rig.startLanes(3);
    rig.board.addLanes(3);
    for (int round = 0; round < 60; round++) {
      ids.addAll(bar(ids("during" + round, 2)));
      assertRefused(ids);
      rig.run(0.1);
    }
    rig.run(20);
    ids.addAll(bar(ids("after", 40)));
    assertRefused(ids);
    assertThat(bar(ids)).isEqualTo(ids);
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noIdIsBothBarredAndIssuedWhileNodesCrashAndLanesAreAdded(int seed) {
    rig = new Rig(seed, 1);
    caller = new Caller(rig);
    List<String> ids = ids("id", 300);
    List<CompletableFuture<List<PaymentResult>>> cancels = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      if (i == 60) {
        rig.startLanes(3);
        rig.board.addLanes(3);
      }
      var _ = rig.send(anyNode(), List.of(Rig.decision(ids.get(i))));
      cancels.add(caller.startCancel(anyNode(), List.of(ids.get(i))));
      int near = Math.clamp(i + rig.random.nextInt(-2, 3), 0, ids.size() - 1);
      var _ = caller.startCancel(anyNode(), List.of(ids.get(near)));
      rig.run(rig.random.nextDouble(0.06));
      switch (rig.random.nextInt(30)) {
        case 0 -> anyNode().lead();
        case 1 -> anyNode().persist();
        case 2 -> {
          RigNode node = anyNode();
          node.crash();
          node.restart();
          node.lead();
        }
        default -> {}
      }
    }
    rig.run(20);

    List<DecisionResult> results =
        rig.clock.await(rig.send(rig.node(0), ids.stream().map(Rig::decision).toList()));
    int barred = 0;
    for (int i = 0; i < ids.size(); i++) {
      if (cancels.get(i).exceptionally(_ -> List.of()).getNow(List.of()).contains(BARRED)) {
        barred++;
        assertThat(results.get(i)).isInstanceOf(Refused.class);
      }
    }
    assertThat(barred).isPositive();
    assertThat(results).allMatch(DecisionResult::isFinal).anyMatch(Issued.class::isInstance);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aLaneThatHasLostItsHistoryBarsNothing() {
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Issued.class);
    rig.run(3);
    rig.reinstall();
    rig.run(3);
    var cancelled = caller.startCancel(rig.node(1), List.of("x"));
    rig.run(15);
    assertThat(cancelled).isCompletedExceptionally();
  }

  @Test
  void anIndexThatHasFallenBackToBeforeABarIsNotUsed() {
    rig.indexWrites = _ -> new Batch();
    var _ = caller.startCancel(rig.node(1), List.of("x"));
    rig.run(0.05);
    rig.indexWrites = UnaryOperator.identity();
    rig.node(2).persist();
    rig.node(2).crash();

    rig.node(2).group.allowFlaws();
    rig.node(2).restart();

    rig.run(2);
    LaneMachine machine = rig.node(2).core.lane().machine().orElseThrow();
    assertThat(machine.store().ids().statesOf(List.of(new IdKey(1, 2)), Long.MAX_VALUE).join())
        .isEmpty();
    assertThatThrownBy(machine.store().ids()::lastBarring)
        .hasMessageContaining("lacks ids that were barred");
    assertThatThrownBy(rig.node(2)::persist).hasMessageContaining("files are damaged");
  }

  private RigNode anyNode() {
    return rig.node(rig.random.nextInt(rig.nodes.size()));
  }

  private List<String> bar(List<String> ids) {
    assertThat(rig.clock.await(caller.startCancel(anyNode(), ids))).containsOnly(BARRED);
    return ids;
  }

  private void assertRefused(List<String> ids) {
    assertThat(caller.decide(anyNode(), ids.stream().map(Rig::decision).toList()))
        .allMatch(result -> result instanceof Refused no && no.detail().contains("barred"));
  }

  private static List<String> ids(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
  }
}
