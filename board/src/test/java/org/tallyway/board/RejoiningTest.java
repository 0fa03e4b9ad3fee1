package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.assembly.chain.Snapshot;
import org.tallyway.protocol.genesis.Timing;

/** Honest nodes that crash, freeze or lose their disks. */
class RejoiningTest {
  private final BoardRig rig = new BoardRig(10, Timing.DEFAULT);

  @Test
  void aLeaderThatDiesIsReplacedAtOnceAndOneThatFreezesWithinASecond() {
    rig.nodes.getFirst().kill();
    assertThat(rig.clock.runUntil(rig.nodes.get(1)::leads, Duration.ofMillis(100))).isTrue();

    rig.nodes.get(1).loop().pause();
    rig.nodes.get(2).loop().pause();
    assertThat(rig.clock.runUntil(rig.nodes.get(3)::leads, Duration.ofSeconds(2))).isTrue();
    rig.seal(rig.cast.fill(rig.reserve(0), 1).seal());
  }

  @Test
  void aPauseOfTheWholeMachineCausesNoElection() {
    rig.nodes.forEach(node -> node.loop().pause());
    rig.clock.runFor(Duration.ofSeconds(10));
    rig.nodes.forEach(node -> node.loop().resume());
    rig.clock.runFor(Duration.ofSeconds(2));

    assertThat(rig.leader()).isZero();
  }

  @Test
  void aNodeWithAnEmptyDiskReplaysTheBlocksAndEndsWithTheSameStore() {
    rig.seal(rig.cast.fill(rig.reserve(0), 1).seal());
    rig.clock.runFor(Duration.ofMinutes(5));
    RigNode emptied = rig.nodes.get(5);
    emptied.kill();
    emptied.emptyDisk();
    emptied.start();

    assertThat(rig.clock.runUntil(() -> emptied.core().health().ready(), Duration.ofSeconds(2)))
        .isTrue();
    assertThat(emptied.store().head().height()).as("more than one batch").isGreaterThan(1100);
    assertSameStore(emptied);
  }

  @Test
  void aNodeThatIsBehindAllKeptBlocksTakesACopy() {
    var pruning = new BoardRig(11, new Timing(3000, 1500, 4000, 1, 4000));
    RigNode emptied = pruning.nodes.get(5);
    emptied.kill();
    pruning.clock.runFor(Duration.ofSeconds(140));
    emptied.start();

    assertThat(pruning.clock.runUntil(() -> emptied.core().health().ready(), Duration.ofSeconds(5)))
        .isTrue();
    assertThat(emptied.metrics().scrape()).contains("tallyway_raft_copies_total 1\n");
  }

  @Test
  void aDamagedNodeIsRepairedEvenThoughTheBoardCannotMoveWithoutIt() {
    rig.seal(rig.cast.fill(rig.reserve(0), 1).seal());
    IntStream.range(4, 7).forEach(node -> rig.nodes.get(node).kill());
    RigNode damaged = rig.nodes.get(2);
    damaged.core().replica().reportDamage("a test");
    rig.clock.runFor(Duration.ofSeconds(10));

    assertThat(damaged.metrics().scrape()).contains("tallyway_raft_copies_total 1\n");
    rig.reserve(1);
    assertSameStore(damaged);
  }

  @Test
  void nodesThatForgotCannotOutvoteTheOnlyOneThatRemembers() {
    rig.silence(1, 2, 3);
    rig.reserve(0);
    rig.silence(0);
    for (RigNode witness : rig.nodes.subList(4, 7)) {
      witness.kill();
      witness.emptyDisk();
      witness.start();
    }
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.nodes).noneMatch(RigNode::leads);

    rig.silence();
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(rig.nodes).allMatch(node -> node.core().health().ready());
    assertThat(rig.status().lane(0).reservedWindows()).isOne();
  }

  @Test
  void aSecondForceKeepsTheFirstAndNamesNoNodeThatAnswers() {
    rig.keepLaneReady();
    rig.reserve(0);
    rig.nodes.forEach(RigNode::kill);
    rig.nodes.subList(0, 4).forEach(RigNode::start);
    rig.clock.runFor(Duration.ofSeconds(4));
    var first = rig.nodes.getFirst().core().replica().administration().orElseThrow();
    String firstAnswer = first.recover(true).detail();
    rig.clock.runFor(Duration.ofSeconds(4));

    assertThat(first.recover(true).detail()).startsWith("Forced").isEqualTo(firstAnswer);
    rig.nodes.subList(1, 4).forEach(RigNode::recoverByForce);
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.nodes.subList(0, 4)).allMatch(node -> node.core().health().ready());
  }

  @Test
  void aNodeWhoseBlocksWereLostByForceHaltsAndSignsNoOtherHistory() {
    rig.silence(0, 1, 2);
    rig.reserve(0);
    rig.nodes.forEach(RigNode::kill);
    rig.silence();
    rig.nodes.get(3).emptyDisk();
    rig.nodes.subList(0, 4).forEach(RigNode::start);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.nodes.subList(0, 4).forEach(RigNode::recoverByForce);
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.nodes.getFirst().core().health().ready()).isTrue();

    rig.nodes.getLast().start();
    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(5)))
        .hasMessageContaining("that the board has left");
  }

  @Test
  void afterAPowerCutTheBoardWaitsForEveryNodeAndHasLostNothing() {
    rig.reserve(0);
    rig.nodes.forEach(RigNode::kill);
    rig.nodes.subList(0, 6).forEach(RigNode::start);
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(rig.nodes).noneMatch(RigNode::leads);

    rig.nodes.getLast().start();
    rig.leader();
    assertThat(rig.status().lane(0).reservedWindows()).isOne();
  }

  @Test
  void aNodeThatTheLeaderCannotHearIsNotReady() {
    rig.network.setReachable((from, to) -> !(from.equals("board-6") && to.equals("board-0")));
    rig.clock.runFor(Duration.ofSeconds(3));

    assertThat(rig.nodes)
        .filteredOn(node -> !node.core().health().ready())
        .containsExactly(rig.nodes.get(6));
  }

  private void assertSameStore(RigNode node) {
    rig.clock.runUntil(
        () -> node.store().head().height() == rig.committed(0).height(), Duration.ofSeconds(1));
    assertThat(Snapshot.of(node.state(), rig.cast.genesis))
        .isEqualTo(Snapshot.of(rig.nodes.getFirst().state(), rig.cast.genesis));
  }
}
