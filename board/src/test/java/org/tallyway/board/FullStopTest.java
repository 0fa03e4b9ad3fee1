package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.marks.RosterMarks;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Role;

class FullStopTest {
  private static final Timing TIMING = Timing.scaled(30_000, 60_000);

  private BoardRig rig = new BoardRig(5, TIMING);

  @Test
  void boardTimeStandsUntilTheLaneWithAnOpenWindowIsBack() {
    pledge();
    long deadlineMs = rig.reserve(0).deadlineMs();

    stopAndStartAll();
    rig.clock.runFor(Duration.ofSeconds(40));
    assertThat(rig.nodes.getFirst().core().health().detail()).contains("are back: [0]");
    rig.client.ready(1);
    rig.clock.runFor(Duration.ofSeconds(10));
    long heldMs = timeMs();
    assertThat(heldMs).isLessThan(deadlineMs - TIMING.sealMs() + 2_000);

    rig.client.ready(0);
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(timeMs()).isGreaterThan(heldMs + 2_000);
    rig.seal(rig.cast.emptySeal(0, 0));
    assertThat(timeMs()).isLessThan(deadlineMs);
  }

  @Test
  void aLaneThatStoppedBeforeTheBoardWasWholeIsNotBack() {
    pledge();
    rig.reserve(0);
    rig.nodes.forEach(RigNode::kill);
    rig.network.setReachable(
        (from, to) -> !BoardRig.NAMES.contains(from) || !BoardRig.NAMES.contains(to));
    rig.nodes.forEach(RigNode::start);
    rig.clock.runFor(Duration.ofSeconds(2));
    rig.client.ready(0);
    rig.clock.runFor(Duration.ofMillis(100));

    rig.silence();

    assertWaitsForLaneZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-300, 300})
  void wrongClocksDoNotEndTheWait(int seconds) {
    pledge();
    rig.reserve(0);
    rig.nodes.forEach(RigNode::kill);
    for (RigNode node : rig.nodes) {
      node.start();
      node.loop().skewUtc(Duration.ofSeconds(seconds));
    }

    assertWaitsForLaneZero();
  }

  /** A lane may need that record before it can elect a leader, and so say that it is back. */
  @Test
  void aBoardThatWaitsTellsALaneOfItsLastChangeOfMembers() {
    pledge();
    rig.reserve(0);
    var roster =
        new RosterMarks(
            rig.loop, rig.network.attach("log-0-a", Role.LOG), () -> BoardRig.NAMES, Role.LOG, 0);
    var change = new RosterRegister.Position(3, 40);
    roster.record(change);
    rig.clock.runFor(Duration.ofSeconds(2));
    stopAndStartAll();
    assertWaitsForLaneZero();

    assertThat(rig.clock.await(roster.read())).contains(change);
  }

  @Test
  void aLaneThatStaysAwayHoldsTheBoardUpForOneDemandDeadline() {
    pledge();
    long deadlineMs = rig.reserve(0).deadlineMs();

    stopAndStartAll();
    rig.clock.runFor(Duration.ofMillis(TIMING.demandMs() + TIMING.sealMs() + 10_000));

    assertThat(timeMs()).isGreaterThan(deadlineMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBoardWaitsNeitherForALaneAtRestNorForAnOlderLog(boolean atRest) {
    if (atRest) {
      pledge();
    } else {
      giveAnOlderLogAWindow();
    }
    long beforeMs = timeMs();

    stopAndStartAll();
    rig.clock.runFor(Duration.ofSeconds(10));

    assertThat(timeMs()).isGreaterThan(beforeMs + 5_000);
  }

  @Test
  void nodesThatRestartOneAtATimeHoldNothingUp() {
    pledge();
    rig.reserve(0);
    for (int node = 0; node < rig.nodes.size(); node++) {
      rig.crash(node);
      rig.clock.runFor(Duration.ofSeconds(2));
    }
    long beforeMs = timeMs();

    rig.clock.runFor(Duration.ofSeconds(3));

    assertThat(timeMs()).isGreaterThan(beforeMs + 2_000);
  }

  private void assertWaitsForLaneZero() {
    rig.clock.runFor(Duration.ofSeconds(10));
    long heldMs = timeMs();
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(timeMs()).isEqualTo(heldMs);
    assertThat(rig.nodes)
        .allSatisfy(node -> assertThat(node.core().health().detail()).contains("are back: [0]"));
  }

  /** From the sixth level it gets no first window, so one party holds the level back till then. */
  private void giveAnOlderLogAWindow() {
    rig =
        new BoardRig(
            5,
            TIMING,
            fresh -> {
              fresh.continueAnOlderBoard();
              fresh.nodes.get(6).transport = rpc -> RigNode.without(rpc, "board.levels");
            });
    rig.reserve(0);
    rig.nodes.get(6).transport = UnaryOperator.identity();
    rig.crash(6);
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.committed(0).level()).isEqualTo(Level.NEWEST_OF_BOARD);
  }

  private void pledge() {
    var pledge = Signed.sign(new CountsPledge(0), rig.cast.genesis, rig.cast.signing);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(rig.clock.await(rig.client.pledge(pledge))).isEqualTo(new Progress.Confirmed());
  }

  private void stopAndStartAll() {
    rig.nodes.forEach(RigNode::kill);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.nodes.forEach(RigNode::start);
  }

  private long timeMs() {
    return rig.committed(0).status().timeMs();
  }
}
