package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;

/**
 * The rig fails a test if two receipts share a slot, or a seal lacks a receipt, changes or is late.
 */
class ClonedLaneTest {
  static LongStream seeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofAPausedLaneAndItsCopyOnlyOneIssues(long seed) {
    var rig = new Rig(seed, 1);
    rig.decide(Rig.decision("before"));
    rig.assertSealsMatchReceipts();
    List<RigNode> copy = rig.node(0).startCopyOfLane();
    if (seed % 2 == 0) {
      restartAll(rig);
    }
    rig.run(1);

    var leaders = new ArrayList<>(List.of(rig.node(0), copy.getFirst()));
    List<RigNode> inTurn = seed < 4 ? leaders : leaders.reversed();
    rig.order(inTurn.getFirst(), Control.Order.RESUME);
    rig.run(seed % 4 < 2 ? 0 : rig.random.nextDouble(0.6));
    rig.order(inTurn.getLast(), Control.Order.RESUME);

    assertOnlyOneIssues(rig, copy);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void windowsThatWereOpenAtACrashGoToOnlyOneCopy(long seed) {
    var rig = new Rig(seed, 1, 2 + seed / 8.0);
    rig.decide(Rig.decision("before"));
    assertThat(rig.board.lanes.getFirst().open()).isNotEmpty();

    List<RigNode> copy;
    if (seed % 2 == 0) {
      copy = rig.node(0).startCopyOfLane();
      restartAll(rig);
    } else {
      restartAll(rig);
      copy = rig.node(0).startCopyOfLane();
    }

    assertOnlyOneIssues(rig, copy);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyOfARunningLaneNeverIssues(long seed) {
    var rig = new Rig(seed, 1, 2 + seed / 7.0);

    assertThat(assertOnlyOneIssues(rig, rig.node(0).startCopyOfLane())).isSameAs(rig.node(0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyThatWasStartedWhileTheBoardWasDownNeverIssues(long seed) {
    var rig = new Rig(seed, 1, 2 + seed / 7.0);
    RigNode running = rig.node(0);
    rig.board.running = false;
    List<RigNode> copy = running.startCopyOfLane();
    rig.decide(Rig.decision("after the copy"));
    rig.run(1 + 3.0 * seed);
    rig.board.running = true;

    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(running);
  }

  /** The lane has drawn its tenure, or won it, and has no window yet. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyThatWasMadeAsTheLaneResumedNeverIssues(long seed) {
    var rig = new Rig(seed, 1);
    RigNode running = rig.node(0);
    rig.decide(Rig.decision("before"));
    rig.assertSealsMatchReceipts();
    rig.order(running, Control.Order.RESUME);
    rig.run(0.05 + seed * 0.1);

    assertThat(assertOnlyOneIssues(rig, running.startCopyOfLane())).isSameAs(running);
  }

  @Test
  void aLaneThatRestartsJustBeforeItsDeadlineDoesNotWaitToSeal() {
    var rig = new Rig(1, 1);
    rig.decide(Rig.decision("before"));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::reboot);
    long deadlineMs = rig.board.lanes.getFirst().open().getFirst().deadlineMs();
    rig.run((deadlineMs - rig.board.timeMs()) / 1000.0 - 2.5);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();

    rig.run(5);
    rig.assertSealsMatchReceipts();
  }

  /** The copy must not take the tenure either, which the lane needs again after its pause. */
  @Test
  void aCopyThatTheLaneHasLeftBehindDoesNoHarm() {
    var rig = new Rig(1, 1);
    List<RigNode> copy = rig.node(0).startCopyOfLane();
    copy.forEach(node -> node.reachesBoard = false);
    rig.decide(Rig.decision("after the copy"));
    rig.assertSealsMatchReceipts();

    copy.forEach(node -> node.reachesBoard = true);
    rig.run(2);
    rig.order(rig.node(0), Control.Order.RESUME);

    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(rig.node(0));
  }

  /** In odd seeds the copy restarts as it waits, and so has restart marks of its own. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyOfALaneThatIsCutOffFromTheBoardNeverIssues(long seed) {
    var rig = new Rig(seed, 1, 2 + seed / 7.0);
    RigNode running = rig.node(0);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    List<RigNode> copy = running.startCopyOfLane();
    rig.run(2);
    if (seed % 2 == 1) {
      restart(copy);
    }

    for (int i = 0; i < 8; i++) {
      rig.run(1);
      assertThat(rig.decide(Rig.decision("lane " + i))).isInstanceOf(DecisionResult.Issued.class);
      assertThat(rig.decide(copy.getFirst(), Rig.decision("copy " + i)))
          .isNotInstanceOf(DecisionResult.Issued.class);
    }

    rig.nodes.forEach(node -> node.reachesBoard = true);
    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(running);
  }

  /** Until its margin the lane cannot know, so it is given nothing in that time. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aLaneThatIsCutOffBeyondItsMarginIssuesNoMoreOnceACopyHasTakenOver(long seed) {
    var rig = new Rig(seed, 1, 2 + seed / 7.0);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    List<RigNode> copy = rig.node(0).startCopyOfLane();
    rig.run(rig.board.genesis.timing().marginMs() / 1000.0 + 1);
    assertThat(rig.decide(Rig.decision("cut off"))).isNotInstanceOf(DecisionResult.Issued.class);

    rig.nodes.forEach(node -> node.reachesBoard = true);

    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(copy.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLaneWaitsForItsMarginOnlyIfAMajorityRebooted(int rebooted) {
    var rig = new Rig(1, 1);
    rig.decide(Rig.decision("before"));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.subList(0, rebooted).forEach(RigNode::reboot);
    long marginAtMs =
        rig.board.lanes.getFirst().open().getFirst().deadlineMs()
            - rig.board.genesis.timing().marginMs();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();

    rig.run((marginAtMs - rig.board.timeMs()) / 1000.0 - 3);
    assertThat(rig.decide(Rig.decision("early")) instanceof DecisionResult.Issued)
        .isEqualTo(rebooted == 1);

    rig.run(5);
    assertThat(rig.decide(Rig.decision("after"))).isInstanceOf(DecisionResult.Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aLaneThatCrashesAgainBeforeItHasItsNewTenureStillDoesNotWait() {
    var rig = new Rig(1, 1);
    rig.board.running = false;
    restartAll(rig);
    rig.run(0.5);
    rig.board.running = true;
    rig.run(0.3);
    restartAll(rig);

    rig.run(2);

    assertThat(rig.decide(Rig.decision("after"))).isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void aLaneTellsASilentBoardThatItIsBackOnlyOnceItHasALeader() {
    var rig = new Rig(1, 1);
    rig.board.running = false;
    rig.node(0).leaveLaneWithoutLeader();
    rig.board.saidReady.clear();
    rig.run(3);
    assertThat(rig.board.saidReady).isEmpty();

    rig.node(0).lead();
    rig.run(1);

    assertThat(rig.board.saidReady).isNotEmpty();
  }

  @Test
  void onlyTheGroupThatWorksTheLanePledgesToKeepItsCounts() {
    var rig = new Rig(1, 1);
    assertThat(rig.board.pledgedBy).isNotEmpty();
    rig.board.pledgedBy.clear();

    rig.node(0).startCopyOfLane();
    rig.run(10);

    assertThat(rig.board.pledgedBy).isEmpty();
  }

  @Test
  void aRestartedLaneWhoseLeaderCannotReachTheBoardStillSeals() {
    var rig = new Rig(2, 1);
    rig.decide(Rig.decision("before"));
    rig.node(0).reachesBoard = false;
    restartAll(rig);

    rig.run(3);

    assertThat(rig.decide(Rig.decision("after"))).isInstanceOf(DecisionResult.Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aNewLeaderThatSawTheLaneAtWorkNeedsNoTenureOfItsOwn() {
    var rig = new Rig(3, 1);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.run(2);

    rig.board.running = false;
    rig.node(1).lead();
    rig.run(0.1);

    assertThat(rig.decide(Rig.decision("a"))).isInstanceOf(DecisionResult.Issued.class);
  }

  private static void restartAll(Rig rig) {
    restart(rig.nodes);
  }

  static void restart(List<RigNode> lane) {
    lane.forEach(RigNode::crash);
    lane.forEach(RigNode::restart);
    lane.getFirst().lead();
  }

  /** Sends both copies decisions for longer than a seal deadline, and gives the one that issued. */
  static RigNode assertOnlyOneIssues(Rig rig, List<RigNode> copy) {
    List<RigNode> both = List.of(rig.node(0), copy.getFirst());
    List<RigNode> issuers = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      for (RigNode node : both) {
        var decision = Rig.decision(i + " to " + both.indexOf(node));
        if (rig.decide(node, decision) instanceof DecisionResult.Issued) {
          issuers.add(node);
        }
      }
      rig.run(i < 30 ? 0.05 : 1);
    }
    assertThat(issuers).hasSizeGreaterThan(30).containsOnly(issuers.getFirst());
    RigNode winner = issuers.getFirst();
    RigNode loser = both.get(1 - both.indexOf(winner));
    assertThat(rig.decide(loser, Rig.decision("last")).toString()).contains("Another copy");
    assertThat(loser.core.concerns()).hasSize(1);
    assertThat(winner.core.concerns()).isEmpty();
    rig.nodes.set(0, winner);
    rig.assertSealsMatchReceipts();
    return winner;
  }
}
