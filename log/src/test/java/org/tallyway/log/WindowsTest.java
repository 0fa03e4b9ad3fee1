package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.log.Rig.decision;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Delay;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.log.Control.Order;
import org.tallyway.log.intake.LookUps;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;

/** The stand-in board fails any of these as soon as a window passes its deadline unsealed. */
class WindowsTest {
  private final Rig rig = new Rig(1, 1);
  private final StandInBoard.LaneBook windows = rig.board.lanes.getFirst();

  @Test
  void aWindowClosesEachSecondAndOneWriteSealsItAndReservesTheNext() {
    rig.board.confirmedWrites.clear();
    rig.run(20);

    assertThat(rig.board.confirmedWrites)
        .hasSizeBetween(19, 20)
        .allMatch(write -> write.seals().size() == 1 && write.reservations().size() == 1);
    assertThat(windows.open()).hasSize(3);
  }

  @Test
  void aStalledBoardRefusesNobodyUntilTheMarginAndThenEverybodyUntilItIsBack() {
    rig.board.running = false;
    rig.run(12);
    DecisionResult inTime = rig.decide(decision("in time"));
    rig.run(3.5);

    assertThat(delayOf("late")).contains(Delay.NO_WINDOW);
    assertThat(rig.decide(decision("in time"))).isInstanceOf(Issued.class).isEqualTo(inTime);
    rig.run(60);
    rig.board.running = true;
    rig.run(2);
    assertThat(delayOf("late")).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  /**
   * A limit, in docs/limits.md: only a replica can seal, and a busy machine can take this long to
   * start one.
   */
  @Test
  void aLaneWithNoRunningReplicaForTheWholeDeadlineMissesItsSeal() {
    rig.nodes.forEach(RigNode::crash);
    rig.run(20);
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.loop.pause());

    assertThatThrownBy(() -> rig.run(15))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("board time");
  }

  @Test
  void aReservationThatOnlyADeadLeaderKnewOfIsSealed() {
    int reserved = windows.reserved.size();
    rig.clock.runUntil(() -> windows.reserved.size() > reserved, Duration.ofSeconds(2));
    rig.node(0).crash();
    rig.run(10);
    rig.node(1).lead();
    rig.run(40);

    assertThat(windows.sealed.size()).isGreaterThan(reserved + 30);
  }

  /** Before the first seal, the windows that the board shows look like a new lane's own. */
  @ParameterizedTest
  @ValueSource(doubles = {0.8, 5})
  void aLaneThatIsFoundedAgainSignsNothing(double afterSeconds) {
    var young = new Rig(1, 1, afterSeconds);
    assertThat(young.decide(decision("before"))).isInstanceOf(Issued.class);
    young.reinstall();
    young.run(0.5);
    young.board.confirmedWrites.clear();
    young.run(0.5);

    assertThat(young.decide(decision("after")))
        .isInstanceOfSatisfying(
            DecisionResult.Retry.class,
            retry -> assertThat(retry.detail()).contains("founded a second time"));
    young.run(10);
    assertThat(young.board.confirmedWrites).isEmpty();
  }

  @Test
  void aLaneThatIsFoundedAgainCallsNoIdAbsentAndNoListWhole() {
    rig.decide(decision("before"));
    rig.reinstall();
    rig.run(1);
    var lookUps = new LookUps(rig.node(1).core.payouts());
    var all =
        List.of(
            lookUps.find(List.of("before")),
            lookUps.list(
                new PayoutFilter(Optional.empty(), true, Duration.ZERO), Optional.empty()));
    rig.run(3);

    assertThat(all).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aLeaderThatIsCutOffFromTheBoardWorksThroughItsFollowers() {
    rig.node(0).reachesBoard = false;
    rig.run(45);

    assertThat(delayOf("a")).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  @Test
  void followersRelayAtOnceTheSealsOfWindowsThatArePastTheirMargin() {
    rig.decide(decision("a"));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::reboot);
    rig.run(20);
    int reserved = windows.reserved.size();
    RigNode leader = rig.node(0);
    leader.reachesBoard = false;
    rig.nodes.forEach(RigNode::restart);
    leader.lead();
    rig.clock.runUntil(
        () ->
            leader
                .core
                .lane()
                .machine()
                .filter(its -> its.schedule().closed() >= reserved)
                .isPresent(),
        Duration.ofSeconds(5));
    assertThat(windows.sealed).hasSizeLessThan(reserved);

    rig.run(1);
    rig.nodes.forEach(RigNode::crash);
    rig.run(1);

    assertThat(windows.sealed).hasSizeGreaterThanOrEqualTo(reserved);
  }

  @Test
  void noSealLeavesUntilASecondReplicaHasComputedIt() {
    rig.node(1).writers.pause();
    rig.node(2).writers.pause();
    rig.run(0.5);
    int sealed = windows.sealed.size();
    rig.run(8);
    assertThat(windows.sealed).hasSize(sealed);

    rig.node(2).writers.resume();
    rig.run(1);
    assertThat(windows.sealed.size()).isGreaterThan(sealed);
  }

  @Test
  void aLeaderThatComputesAnotherSealIsRepairedAndSendsNothing() {
    RigNode faulty = rig.node(0);
    faulty.crash();
    faulty.bookkeeper = _ -> new LosingBookkeeper();
    faulty.restart();
    rig.run(1);
    var issued = (Issued) rig.decide(decision("a"));

    assertThatThrownBy(() -> rig.run(3)).hasMessageContaining("log-0-0 reported damage");
    assertThat(windows.sealed).hasSize((int) issued.window());
  }

  @Test
  void aPauseSealsEverythingAndOutlastsARestart() {
    rig.decide(decision("a"));
    rig.assertSealsMatchReceipts();
    rig.nodes.forEach(RigNode::crash);
    rig.run(60);
    rig.nodes.forEach(RigNode::restart);
    rig.run(2);
    assertThat(windows.open()).isEmpty();
    assertThat(delayOf("b")).contains(Delay.NO_WINDOW);

    rig.order(rig.node(1), Order.RESUME);
    rig.run(1);
    assertThat(rig.order(rig.node(2), Order.LOOK).issuing()).isTrue();
    assertThat(delayOf("b")).isEmpty();
  }

  @Test
  void aPauseIsNotSealedWhileAReservationMayStillLand() {
    rig.assertSealsMatchReceipts();
    rig.board.takesWrites = false;
    rig.order(rig.node(0), Order.RESUME);
    rig.run(1);

    assertThat(rig.order(rig.node(0), Order.PAUSE).sealed()).isFalse();
    rig.run(5);
    assertThat(rig.order(rig.node(0), Order.LOOK).sealed()).isTrue();
    rig.nodes.forEach(RigNode::crash);
    rig.board.takesWrites = true;
    rig.run(1);
    assertThat(windows.open()).isEmpty();
  }

  @Test
  void aSuspendedLogSealsAllAndGoesOnUnderANewBond() {
    rig.decide(decision("a"));
    rig.board.suspend();
    rig.run(1);
    assertThat(delayOf("b")).contains(Delay.SUSPENDED);

    rig.board.postNewBond();
    rig.run(1);
    assertThat(delayOf("b")).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  @Test
  void theLogStopsReservingOnceAQuorumIsShortOfDisk() {
    rig.node(1).diskLow = true;
    rig.run(1);
    assertThat(delayOf("a")).isEmpty();

    rig.node(2).diskLow = true;
    rig.run(2);
    assertThat(delayOf("b")).contains(Delay.DISK_LOW);
    assertThat(windows.open()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneReplicaShortOfDiskStopsTheLogOnlyOnceAnotherIsLost(int shortOfDisk) {
    rig.node(shortOfDisk).diskLow = true;
    rig.run(1);
    assertThat(delayOf("a")).isEmpty();

    rig.node(2).crash();
    rig.run(2);
    assertThat(delayOf("b")).contains(Delay.DISK_LOW);
    assertThat(windows.open()).isEmpty();
  }

  @Test
  void theLogSealsAndStopsWhileAQuorumHasNoHeapForMoreAccounts() {
    restartWithAccountLimit(1, 2);
    restartWithAccountLimit(2, 3);
    for (int account = 1; account <= 3; account++) {
      assertThat(rig.decide(decision("a" + account, account, 1))).isInstanceOf(Issued.class);
      rig.run(3);
    }

    assertThat(((DecisionResult.Retry) rig.decide(decision("b"))).detail()).contains("-Xmx");
    assertThat(windows.open()).isEmpty();
    assertThat(rig.node(2).metrics.scrape())
        .contains("tallyway_log_accounts 3\n", "tallyway_log_accounts_limit 3\n");

    restartWithAccountLimit(2, 100);
    assertThat(delayOf("b")).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  @Test
  void theGaugesShowTheWindowsInHandAndTheTimeLeft() {
    rig.board.running = false;
    rig.run(5);

    assertThat(rig.node(1).metrics.scrape())
        .contains("tallyway_log_windows_in_hand 1\n")
        .containsPattern("tallyway_log_seal_deadline_seconds 2[2-4]");
  }

  private void restartWithAccountLimit(int index, long limit) {
    rig.node(index).crash();
    rig.node(index).accountLimit = limit;
    rig.node(index).restart();
    rig.run(2);
  }

  private Optional<Delay> delayOf(String id) {
    DecisionResult result = rig.decide(decision(id));
    return result instanceof Issued
        ? Optional.empty()
        : Optional.of(((DecisionResult.Retry) result).reason());
  }

  /** Stands for a fault in memory or on disk that loses entries without a word. */
  private static final class LosingBookkeeper implements Bookkeeper {
    @Override
    public long ordinal(long window, Hash tag, Hash commitment) {
      return 1;
    }

    @Override
    public void append(List<RawEntry> entries) {}
  }
}
