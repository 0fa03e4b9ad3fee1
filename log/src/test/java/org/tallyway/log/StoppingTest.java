package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.log.Control.Order;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.windows.Obstacle;

/** The stand-in board fails any of these as soon as a window passes its deadline unsealed. */
class StoppingTest {
  private final Rig rig = new Rig(1, 1);
  private final StandInBoard.LaneBook windows = rig.board.lanes.getFirst();

  @Test
  void oneReplicaOfAHealthyLaneMayGoAtOnceAndTheLaneGoesOnIssuing() {
    CompletableFuture<Boolean> leave = rig.node(1).core.awaitLeave();
    rig.run(0.1);
    assertThat(leave).isCompletedWithValue(true);

    rig.run(5);
    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
  }

  @Test
  void onlyTheLastReplicasToStopAreNeededForDemandsAndOnlyWhileTheBoardRuns() {
    rig.decide(decision("a"));
    rig.pause();
    for (RigNode node : rig.nodes) {
      rig.clock.await(node.core.awaitLeave());
      rig.run(1);
      assertThat(isNeeded(node)).isEqualTo(node.equals(rig.nodes.getLast()));
    }
    rig.node(0).crash();
    rig.node(0).restart();
    rig.node(0).lead();
    rig.run(1);
    assertThat(isNeeded(rig.node(2))).as("once a replica is back").isFalse();

    rig.clock.await(rig.node(0).core.awaitLeave());
    rig.run(1);
    assertThat(isNeeded(rig.node(2))).isTrue();
    rig.nodes.forEach(node -> node.reachesBoard = false);
    rig.run(2);
    assertThat(isNeeded(rig.node(2))).as("without a board").isFalse();
  }

  private static boolean isNeeded(RigNode node) {
    return node.core.safeStop().statusIfLastToAnswer(Duration.ofSeconds(1)).isPresent();
  }

  @Test
  void aNodeThatIsNotYetAMemberStopsWithoutHoldingTheLaneUp() {
    CompletableFuture<Boolean> leave = rig.node(0).startOutsider().core.awaitLeave();
    rig.run(1.5);

    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
    assertThat(leave).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "2, 0.01", "1, 0.03", "2, 5"})
  void replicasStoppedTogetherOrInTurnLeaveNoWindowOpen(int first, double secondsApart) {
    rig.decide(decision("before"));
    for (int i = 0; i < Rig.REPLICAS; i++) {
      stop(rig.node((first + i) % Rig.REPLICAS));
      rig.run(secondsApart);
    }
    rig.run(3);
    assertThat(rig.nodes).noneMatch(node -> node.core.lane().replica().serving());
    rig.run(60);
    assertThat(windows.open()).isEmpty();

    restartAll();
    assertThat(rig.decide(decision("after"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aReplicaThatIsNeededSinceAnotherCrashedWaitsForTheSeals() {
    rig.node(2).crash();
    CompletableFuture<Boolean> leave = rig.node(1).core.awaitLeave();

    assertThat(rig.clock.await(leave)).isTrue();
    assertThat(windows.open()).isEmpty();
    rig.run(10);
    assertThat(windows.open()).isEmpty();
    assertThat(((DecisionResult.Retry) rig.decide(decision("a"))).detail())
        .isEqualTo(Obstacle.STOPPING.detail());
  }

  @Test
  void aStoppingReplicaThatFreezesDoesNotLetWindowsOpenAgain() {
    rig.node(2).crash();
    assertThat(rig.clock.await(rig.node(1).core.awaitLeave())).isTrue();
    int reserved = windows.reserved.size();

    rig.node(1).loop.pause();
    rig.run(5);

    assertThat(windows.reserved).hasSize(reserved);
  }

  @Test
  void aLeaderThatIsElectedMeanwhileReservesNothing() {
    rig.node(2).crash();
    assertThat(rig.clock.await(rig.node(0).core.awaitLeave())).isTrue();
    int reserved = windows.reserved.size();

    rig.node(1).lead();
    rig.run(5);
    assertThat(windows.reserved).hasSize(reserved);
  }

  @Test
  void theLaneIssuesAgainIfAnotherReplicaComesBackMeanwhile() {
    rig.node(2).crash();
    assertThat(rig.clock.await(rig.node(1).core.awaitLeave())).isTrue();

    rig.node(2).restart();
    rig.run(3);
    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
  }

  @Test
  void aReplicaWaitsWhileAReservationMayStillLand() {
    rig.assertSealsMatchReceipts();
    rig.board.takesWrites = false;
    rig.order(rig.node(0), Order.RESUME);
    rig.run(1);
    rig.node(2).crash();

    assertThat(rig.clock.await(rig.node(1).core.awaitLeave())).isTrue();
    List.of(rig.node(0), rig.node(1)).forEach(RigNode::crash);
    rig.board.takesWrites = true;
    rig.run(1);
    assertThat(windows.open()).isEmpty();
  }

  @Test
  void aStalledBoardHoldsAStopUpForTwentySecondsInAll() {
    rig.board.running = false;
    rig.node(2).crash();
    CompletableFuture<Boolean> leave = rig.node(1).core.awaitLeave();
    rig.run(19.9);
    assertThat(leave).isNotDone();

    rig.run(0.2);
    CompletableFuture<Boolean> again = rig.node(1).core.awaitLeave();
    rig.run(0.01);
    assertThat(List.of(leave, again)).allMatch(each -> each.isDone() && !each.join());
  }

  @Test
  void aStopDoesNotEndTheOperatorsPause() {
    rig.assertSealsMatchReceipts();
    rig.nodes.forEach(this::stop);
    rig.run(0.2);
    assertThat(rig.nodes).noneMatch(node -> node.core.lane().replica().serving());

    restartAll();
    assertThat(((DecisionResult.Retry) rig.decide(decision("a"))).detail())
        .isEqualTo(Obstacle.PAUSED.detail());
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN_SHUTDOWN, false",
    "BEGIN_SHUTDOWN END_SHUTDOWN, true",
    "BEGIN_SHUTDOWN RESUME, true",
    "PAUSE BEGIN_SHUTDOWN END_SHUTDOWN, false",
    "BEGIN_SHUTDOWN PAUSE END_SHUTDOWN, false"
  })
  void theEndOfAShutdownEndsItsOwnPauseAndNoOther(String orders, boolean issuing) {
    for (String order : orders.split(" ", -1)) {
      rig.order(rig.node(1), Order.valueOf(order));
      rig.run(1);
      rig.node(0).persist();
      rig.node(0).crash();
      rig.node(0).restart();
      rig.run(1);
    }

    assertThat(rig.order(rig.node(1), Order.LOOK).issuing()).isEqualTo(issuing);
  }

  @Test
  void endingAShutdownThatNeverBeganWritesNothing() {
    rig.assertSealsMatchReceipts();
    LaneMachine machine = rig.node(0).core.lane().machine().orElseThrow();
    long before = machine.appliedIndex();

    rig.order(rig.node(1), Order.END_SHUTDOWN);
    assertThat(machine.appliedIndex()).isEqualTo(before);
  }

  /**
   * Does what SIGTERM does, and exits without delay. The group in memory commits with any number of
   * replicas, so it is left without a leader once a real one would have none.
   */
  private void stop(RigNode node) {
    node.core
        .awaitLeave()
        .thenAccept(
            safe ->
                rig.clock
                    .newLoop()
                    .schedule(
                        Duration.ZERO,
                        () -> {
                          assertThat(safe).isTrue();
                          node.core.lane().replica().handOver();
                          node.crash();
                          if (running() <= Rig.REPLICAS / 2) {
                            node.leaveLaneWithoutLeader();
                          }
                        }));
  }

  private long running() {
    return rig.nodes.stream().filter(node -> node.core.lane().replica().serving()).count();
  }

  private void restartAll() {
    rig.nodes.forEach(RigNode::restart);
    rig.run(2);
  }
}
