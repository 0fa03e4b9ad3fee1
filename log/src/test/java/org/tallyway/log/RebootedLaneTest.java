package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.ClonedLaneTest.assertOnlyOneIssues;
import static org.tallyway.log.ClonedLaneTest.restart;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.windows.RebootProof.Held;
import org.tallyway.log.windows.RebootProof.Start;
import org.tallyway.protocol.crypto.Hash;

/** Lanes whose machines have identities. The rig fails a test if a receipt is voided. */
class RebootedLaneTest {
  private static final long SEED = Long.getLong("seed", 1);

  private final Rig rig = new Rig(SEED, 1, 2 + SEED % 8 / 7.0);

  /** Where a copy of a running lane starts. */
  enum Copy {
    ON_OTHER_MACHINES,
    ON_MACHINES_WITH_NO_IDENTITY,
    ON_CLONES_THAT_ALL_HAVE_ONE_IDENTITY,
    ON_ONE_TRUE_CLONE_AND_OTHER_MACHINES,
    FROM_SNAPSHOTS_OF_MEMORY,
    BESIDE_THE_LANE_WITH_RECORDS_OF_AN_EARLIER_BOOT,
    ON_CLONES_WITH_RECORDS_OF_AN_EARLIER_TENURE
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void afterAPowerCutALaneWaitsOnlyIfMostOfItsMachinesHaveNoIdentity(int declared) {
    declare(IntStream.range(0, declared).toArray());

    assertThat(issuesSoonAfterRebooting(rig.nodes)).isEqualTo(declared >= 2);
  }

  @Test
  void aRebootedReplicaMakesAMajorityWithOneThatOnlyCrashed() {
    declare(0);

    assertThat(issuesSoonAfterRebooting(rig.nodes.subList(0, 2))).isTrue();
  }

  @Test
  void anIdentityCountsOnceThoughOneOfItsReplicasDidNotReboot() {
    declare(7, 7, 7);

    assertThat(issuesSoonAfterRebooting(rig.nodes.subList(0, 2))).isFalse();
  }

  @Test
  void aSecondPowerCutNeedsNoWaitEither() {
    declare(0, 1, 2);

    assertThat(issuesSoonAfterRebooting(rig.nodes)).isTrue();
    assertThat(issuesSoonAfterRebooting(rig.nodes)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followersThatAreStillApplyingTheirLogsVouchForTheLaneIfTheyCould(int declared) {
    declare(IntStream.range(0, declared).toArray());
    holdFollowersReplays(rig.nodes);

    cutPower(rig.nodes, rig.nodes);
    rig.run(0.5);
    assertThat(issues()).isEqualTo(declared == 2);

    rig.node(0).group.releaseReplays();
    rig.run(13);
    assertThat(issues()).isTrue();
  }

  /** Its followers' records name an earlier tenure than the one that its leader asks about. */
  @Test
  void aCopyGainsNothingByFollowersThatAreStillApplyingTheirLogs() {
    declare(0, 1, 2);
    Copy kind = Copy.ON_CLONES_WITH_RECORDS_OF_AN_EARLIER_TENURE;
    List<Optional<Held>> records = recordsFor(kind);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    List<RigNode> copy = rig.node(0).startCopyOfLane();
    copy.forEach(RigNode::crash);
    for (int i = 0; i < Rig.REPLICAS; i++) {
      copy.get(i).tenureHeld = i == 0 ? rig.node(0).tenureHeld : records.get(i);
      copy.get(i).start = startOf(kind, i, rig.node(i).start.orElseThrow());
    }
    holdFollowersReplays(copy);

    assertCopyIssuesNothingForSeconds(copy);
  }

  private static void holdFollowersReplays(List<RigNode> lane) {
    lane.subList(1, lane.size()).forEach(node -> node.group.holdReplay(node.name));
  }

  /** It has missed the new tenure, so the lane needs another. The board is lost before that. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.25, 0.5, 0.75})
  void aReplicaThatCatchesUpLateAfterAPowerCutHoldsNoPayoutUp(double intoAWindow) {
    declare(0, 1, 2);
    rig.run(intoAWindow);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::reboot);
    rig.nodes.subList(0, 2).forEach(RigNode::restart);
    rig.node(0).lead();
    while (!issues()) {
      rig.run(0.02);
    }

    rig.nodes.forEach(node -> node.reachesBoard = false);
    rig.node(2).restart();

    for (int i = 0; i < 20; i++) {
      rig.run(0.1);
      assertThat(issues()).isTrue();
    }
  }

  /** As it waits the copy restarts and reboots, which must earn it nothing. */
  @ParameterizedTest
  @EnumSource
  void aCopyOfALaneThatIsCutOffFromTheBoardNeverIssues(Copy kind) {
    declare(
        kind == Copy.ON_CLONES_THAT_ALL_HAVE_ONE_IDENTITY
            ? new int[] {7, 7, 7}
            : new int[] {0, 1, 2});
    List<Optional<Held>> records = recordsFor(kind);
    RigNode running = rig.node(0);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    List<RigNode> copy = running.startCopyOfLane();
    for (int i = 0; i < Rig.REPLICAS; i++) {
      copy.get(i).tenureHeld = records.get(i);
      copy.get(i).start = startOf(kind, i, rig.node(i).start.orElseThrow());
    }
    restart(copy);

    for (int i = 0; i < 8; i++) {
      rig.run(1);
      assertThat(rig.decide(Rig.decision("lane " + i))).isInstanceOf(DecisionResult.Issued.class);
      assertThat(rig.decide(copy.getFirst(), Rig.decision("copy " + i)))
          .isNotInstanceOf(DecisionResult.Issued.class);
      if (i == 1) {
        restart(copy);
      } else if (i == 3 && kind != Copy.FROM_SNAPSHOTS_OF_MEMORY) {
        cutPower(copy, copy);
      }
    }

    rig.nodes.forEach(node -> node.reachesBoard = true);
    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(running);
  }

  /** The last disk that was moved is as new as the board, so only the wait holds the old ones. */
  @Test
  void theOldMachinesOfMovedReplicasNeverIssueBesideALaneThatIsCutOff() {
    declare(0, 1, 2);
    RigNode running = rig.node(0);
    OldMachine first = move(rig.node(1));
    rig.run(2);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    List<RigNode> copy = running.startCopyOfLane();
    copy.forEach(RigNode::crash);
    first.bootAs(copy.get(1));
    move(rig.node(2)).bootAs(copy.get(2));

    assertCopyIssuesNothingForSeconds(copy);

    rig.nodes.forEach(node -> node.reachesBoard = true);
    assertThat(assertOnlyOneIssues(rig, copy)).isSameAs(running);
  }

  /** The board cannot be told of these moves, so the lane must give no receipt to be voided. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneIssuesNothingOnNewMachinesUntilTheBoardHasLeftTheOldOnesBehind(boolean restartAgain) {
    declare(0, 1, 2);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    var _ = move(rig.node(1));
    rig.run(1);
    assertThat(issues()).as("while the old machines are a majority").isTrue();

    var _ = move(rig.node(2));
    rig.run(1);
    if (restartAgain) {
      for (RigNode node : rig.nodes.subList(1, Rig.REPLICAS)) {
        node.crash();
        node.restart();
        rig.run(1);
      }
    }
    assertThat(issues()).isFalse();

    rig.nodes.forEach(node -> node.reachesBoard = true);
    rig.run(1);
    assertThat(issues()).isTrue();
  }

  @Test
  void movingEveryFollowerCostsNoReceiptAndTheNewMachinesSkipTheWait() {
    declare(0, 1, 2);
    for (RigNode node : rig.nodes.subList(1, Rig.REPLICAS)) {
      var _ = move(node);
      for (int i = 0; i < 40; i++) {
        rig.run(0.05);
        assertThat(issues()).isTrue();
      }
    }

    assertThat(issuesSoonAfterRebooting(rig.nodes)).isTrue();
  }

  /** What a move leaves behind. */
  private record OldMachine(Optional<Start> start, Optional<Held> record) {
    void bootAs(RigNode node) {
      node.start = start;
      node.tenureHeld = record;
      node.reboot();
    }
  }

  private OldMachine move(RigNode node) {
    node.crash();
    var old = new OldMachine(node.start, node.tenureHeld);
    node.start = Optional.of(new Start(drawn(), Hash.ZERO, drawn()));
    node.reboot();
    node.restart();
    return old;
  }

  private void assertCopyIssuesNothingForSeconds(List<RigNode> copy) {
    copy.forEach(RigNode::restart);
    copy.getFirst().lead();
    for (int i = 0; i < 6; i++) {
      rig.run(1);
      var _ = issues();
      assertThat(rig.decide(copy.getFirst(), Rig.decision("copy " + i)))
          .isNotInstanceOf(DecisionResult.Issued.class);
    }
  }

  private List<Optional<Held>> recordsFor(Copy kind) {
    List<Optional<Held>> earlier = records();
    if (kind == Copy.ON_CLONES_WITH_RECORDS_OF_AN_EARLIER_TENURE) {
      restart(rig.nodes);
      rig.run(3);
    } else if (kind == Copy.BESIDE_THE_LANE_WITH_RECORDS_OF_AN_EARLIER_BOOT) {
      // One at a time, so that the lane keeps its tenure.
      for (RigNode node : rig.nodes.subList(1, Rig.REPLICAS)) {
        node.crash();
        node.reboot();
        node.restart();
        rig.run(2);
      }
    }
    return earlier;
  }

  private Optional<Start> startOf(Copy kind, int replica, Start original) {
    var onClone = new Start(original.machine(), original.place(), drawn());
    var elsewhere = new Start(drawn(), original.place(), drawn());
    return switch (kind) {
      case ON_OTHER_MACHINES -> Optional.of(elsewhere);
      case ON_MACHINES_WITH_NO_IDENTITY -> Optional.empty();
      case ON_CLONES_THAT_ALL_HAVE_ONE_IDENTITY, ON_CLONES_WITH_RECORDS_OF_AN_EARLIER_TENURE ->
          Optional.of(onClone);
      case ON_ONE_TRUE_CLONE_AND_OTHER_MACHINES -> Optional.of(replica == 0 ? onClone : elsewhere);
      case FROM_SNAPSHOTS_OF_MEMORY -> Optional.of(original);
      case BESIDE_THE_LANE_WITH_RECORDS_OF_AN_EARLIER_BOOT ->
          Optional.of(new Start(original.machine(), drawn(), original.boot()));
    };
  }

  /** Gives the first replicas these identities, and lets the lane work on them. */
  private void declare(int... identities) {
    for (int i = 0; i < identities.length; i++) {
      rig.node(i).start =
          Optional.of(new Start(new Hash(identities[i], 0, 0, 0), Hash.ZERO, drawn()));
    }
    restart(rig.nodes);
    rig.run(3);
  }

  /** Either way it must issue in the end, and seal every receipt. */
  private boolean issuesSoonAfterRebooting(List<RigNode> rebooted) {
    assertThat(issues()).isTrue();
    cutPower(rig.nodes, rebooted);
    rig.run(1.5);
    boolean soon = issues();
    rig.run(soon ? 1 : 13);
    assertThat(issues()).isTrue();
    return soon;
  }

  private boolean issues() {
    return rig.decide(Rig.decision("at " + rig.clock.nanoTime())) instanceof DecisionResult.Issued;
  }

  private static void cutPower(List<RigNode> lane, List<RigNode> rebooted) {
    lane.forEach(RigNode::crash);
    rebooted.forEach(RigNode::reboot);
    lane.forEach(RigNode::restart);
    lane.getFirst().lead();
  }

  private List<Optional<Held>> records() {
    List<Optional<Held>> records = rig.nodes.stream().map(node -> node.tenureHeld).toList();
    assertThat(records).allMatch(Optional::isPresent);
    return records;
  }

  private Hash drawn() {
    return Hash.random(rig.random);
  }
}
