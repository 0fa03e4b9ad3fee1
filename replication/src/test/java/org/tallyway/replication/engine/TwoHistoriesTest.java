package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.FileTrees;

/** A group goes back to Monday's disks and goes on. Then a disk of the lost Tuesday turns up. */
class TwoHistoriesTest {
  private static final String HALT = "commands that its group has lost";

  private Rig rig = Rig.running(3, 1);
  private long mondaysEnd;

  /** With many commands, the leader's log no longer reaches back to Tuesday's end. */
  @ParameterizedTest
  @ValueSource(ints = {30, 1000})
  void aDiskOfTheLostHistoryNeverJoinsTheGroup(int commands) {
    Map<String, Path> tuesday = loseTuesday(20);
    rig.commit(commands);
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    rig.commit(commands);
    putBack(odd, tuesday);

    Life back = rig.start(odd);

    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(3))).hasMessageContaining(HALT);
    assertThat(back.replica.serving()).isFalse();
  }

  /** A board's group names no eras, like any group of release 0.2.0. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneIfNeitherHistoryHasNames(boolean upgraded) {
    startWithoutNames();
    Map<String, Path> tuesday = loseTuesday(20, this::keepWholeLogs);
    rig.commit(30);
    if (upgraded) {
      upgrade();
      rig.listed.forEach(rig::start);
      rig.awaitAllServing();
    }
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    putBack(odd, tuesday);

    Life back = rig.start(odd);

    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(3))).hasMessageContaining(HALT);
    assertThat(back.replica.serving()).isFalse();
  }

  /** Whatever part of the lost history's end the leader's log still reaches. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20, 40, 60, 75, 100, 150, 400})
  void suchADiskHaltsOrIsReplacedHoweverMuchOfTheLogIsLeft(int commands) {
    startWithoutNames();
    Map<String, Path> tuesday = loseTuesday(commands);
    rig.commit(commands + 10);
    rig.clock.runFor(Duration.ofSeconds(2));
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    putBack(odd, tuesday);
    rig.start(odd);

    Throwable ended = catchThrowable(rig::assertAllHoldEverything);

    assertThat(ended == null ? HALT : ended.getMessage()).contains(HALT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 40, 60, 75, 100, 150, 400})
  void aReplicaThatLagsAtTheUpgradeNeedsNoCopy(int commands) {
    startWithoutNames();
    rig.commit(commands);
    rig.clock.runFor(Duration.ofSeconds(2));
    rig.kill(rig.followers().getFirst());
    rig.commit(3);
    upgrade();

    rig.listed.forEach(rig::start);

    rig.assertAllHoldEverything();
    assertThat(rig.lives.values()).allMatch(life -> life.metric("copies_total") == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStateOfTheLostHistoryUnderTheGroupsLogIsReplacedBeforeItServes(int first) {
    String odd = leaveAStateOfTheLostHistory();
    Map<Long, Long> confirmed = Map.copyOf(rig.confirmed);

    for (int i = 0; i < rig.listed.size(); i++) {
      rig.start(rig.listed.get((first + i) % rig.listed.size()));
      rig.clock.runFor(Duration.ofMillis(10));
    }
    rig.await("it serves", rig.life(odd).replica::serving);

    assertThat(rig.life(odd).tape().numbers()).containsAllEntriesOf(confirmed);
    rig.assertAllHoldEverything();
    assertThat(rig.lives.values())
        .filteredOn(life -> life.metric("copies_total") > 0)
        .containsOnly(rig.life(odd));
  }

  @Test
  void twoStatesThatDifferServeNothingUntilAThirdDecides() {
    String odd = leaveAStateOfTheLostHistory();
    rig.listed.forEach(rig::start);
    rig.await(
        "a roll call",
        () -> rig.lives.values().stream().allMatch(life -> life.metric("admitted") == 1));
    String away = rig.listed.stream().filter(name -> !name.equals(odd)).findFirst().orElseThrow();
    rig.kill(away);

    rig.clock.runFor(Duration.ofSeconds(20));

    assertThat(rig.lives.values()).noneMatch(life -> life.replica.serving());
    assertThat(rig.life(odd).replica.hindrance().orElseThrow())
        .contains("differ though their logs agree");
    rig.start(away);
    rig.assertAllHoldEverything();
  }

  @Test
  void aDiskFromBeforeTheUpgradeIsComparedWhenItComesBack() {
    String odd = leaveAStateOfTheLostHistory();
    Path backup = rig.backUp(odd);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
    rig.kill(odd);

    rig.restore(odd, backup);
    rig.start(odd);

    rig.assertAllHoldEverything();
  }

  /** Stops the group as 0.2.0 could leave it, and names the node with the lost history's state. */
  private String leaveAStateOfTheLostHistory() {
    startWithoutNames();
    Map<String, Path> tuesday = loseTuesday(5);
    rig.commit(10);
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    Path log = rig.backUp(odd).resolve("raft");
    putBack(odd, tuesday);
    Worlds.copyTree(log, rig.dataDir(odd).resolve("raft"));
    rig.start(odd);
    rig.commit(300);
    upgrade();
    rig.role = Role.LEDGER;
    return odd;
  }

  @Test
  void oneDiskThatIsTooManyElectionsAheadToCompareOverrulesNoMajority() {
    Map<String, Path> lost = loseManyElections();
    rig.commit(5);
    stopAndCopy();

    putBack("n0", lost);
    rig.listed.forEach(rig::start);

    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(rig.lives.values()).allMatch(life -> life.metric("admitted") == 0);
    assertThat(rig.life("n1").replica.hindrance().orElseThrow())
        .contains("too many elections apart");
    rig.kill("n0");
    rig.wipe("n0");
    rig.start("n0");
    rig.assertAllHoldEverything();
  }

  @Test
  void oneDiskThatIsTooManyElectionsBehindToCompareIsReplaced() {
    rig.commit(5);
    Map<String, Path> old = stopAndCopy();
    rig.listed.forEach(rig::start);
    holdManyElections();
    stopAndCopy();

    putBack("n0", old);
    rig.listed.forEach(rig::start);

    rig.assertAllHoldEverything();
    assertThat(rig.life("n0").metric("copies_total")).isOne();
  }

  private Map<String, Path> loseManyElections() {
    rig.commit(5);
    Map<String, Path> monday = stopAndCopy();
    long end = rig.confirmed.lastKey();
    rig.listed.forEach(rig::start);
    holdManyElections();
    Map<String, Path> lost = stopAndCopy();
    rig.listed.forEach(rig::start);
    rig.forgetAfter(end);
    goBackTo(monday);
    return lost;
  }

  /** More than a log remembers. */
  private void holdManyElections() {
    rig.awaitAllServing();
    for (int i = 0; i < 600; i++) {
      rig.commit(1);
      rig.clock.runFor(Duration.ofMillis(30));
      rig.clock.await(rig.awaitLeader().replica.handOver());
    }
  }

  private void startWithoutNames() {
    rig = new Rig(Role.BOARD, 3, 1);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
  }

  private void upgrade() {
    List.copyOf(rig.lives.keySet()).forEach(rig::kill);
    rig.role = Role.LOG;
  }

  @Test
  void aStateOfTheLostHistoryIsReplacedIfItsLogIsGone() throws IOException {
    Map<String, Path> tuesday = loseTuesday(40);
    rig.commit(5);
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    putBack(odd, tuesday);
    FileTrees.delete(rig.dataDir(odd).resolve("raft"));

    rig.start(odd);

    rig.assertAllHoldEverything();
  }

  @Test
  void suchAStateIsStillReplacedAfterACrashThatCameBeforeItsCopy() throws IOException {
    Map<String, Path> tuesday = loseTuesday(40);
    rig.commit(5);
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    putBack(odd, tuesday);
    FileTrees.delete(rig.dataDir(odd).resolve("raft"));
    Life first = rig.start(odd);
    rig.await("a new log", () -> !first.replica.voters().isEmpty());
    rig.isolate(odd);
    rig.clock.runFor(Duration.ofMillis(100));
    rig.kill(odd);
    rig.heal();

    rig.start(odd);

    rig.assertAllHoldEverything();
  }

  @Test
  void twoDisksOfOneHistoryOutvoteALaterTermOfAnother() {
    Map<String, Path> tuesday = loseTuesday(20);
    rig.commit(1);
    restartAll();
    rig.listed.forEach(rig::kill);
    List<String> found = List.of("n0", "n1");
    found.forEach(name -> putBack(name, tuesday));
    rig.forgetAfter(mondaysEnd);
    rig.listed.forEach(rig::start);

    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(3))).hasMessageContaining(HALT);
    assertThat(rig.life("n2").metric("admitted")).isZero();
    rig.kill("n2");
    rig.awaitAllServing();
    assertThat(rig.awaitLeader().tape().numbers()).hasSize(25);
  }

  @Test
  void aLaterTermThatConfirmedNothingGivesWayToTheCommittedHistory() {
    Map<String, Path> tuesday = loseTuesday(20);
    restartAll();
    rig.listed.forEach(rig::kill);
    List.of("n0", "n1").forEach(name -> putBack(name, tuesday));
    rig.listed.forEach(rig::start);

    rig.awaitAllServing();
    assertThat(rig.lives.values()).allMatch(life -> life.tape().numbers().size() == 25);
  }

  @Test
  void withNoMajorityForEitherHistoryTheGroupWaitsAndSaysWhy() {
    Map<String, Path> tuesday = loseTuesday(20);
    rig.commit(5);
    restartAll();
    rig.listed.forEach(rig::kill);
    putBack("n0", tuesday);
    rig.wipe("n1");
    rig.listed.forEach(rig::start);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(rig.lives.values()).allMatch(life -> life.metric("admitted") == 0);
    assertThat(rig.repeat("n0", (admin, done) -> done.accept(admin.recover(true))).detail())
        .contains("n0, n2 are not all of one history");
  }

  @Test
  void anUnconfirmedEndOfTheLostHistoryIsDroppedThoughItsTermIsTheLeaders() {
    Map<String, Path> monday = stopAndCopy();
    rig.listed.forEach(rig::start);
    rig.await("an election", () -> rig.lives.values().stream().anyMatch(TwoHistoriesTest::hasWon));
    Life leader =
        rig.lives.values().stream().filter(TwoHistoriesTest::hasWon).findAny().orElseThrow();
    rig.isolate(leader.name);
    rig.clock.runFor(Duration.ofMillis(20));
    Path unconfirmed = rig.backUp(leader.name);
    long term = leader.metric("term");
    rig.heal();
    goBackTo(monday);
    assertThat(rig.awaitLeader().metric("term")).isEqualTo(term);
    String odd = rig.followers().getFirst();
    rig.commit(5);
    rig.kill(odd);
    rig.restore(odd, unconfirmed);

    rig.start(odd);

    rig.assertAllHoldEverything();
  }

  private static boolean hasWon(Life life) {
    return life.metric("elections_won_total") > 0;
  }

  /** Returns Tuesday's disks, and leaves the group running on Monday's. */
  private Map<String, Path> loseTuesday(int commands) {
    return loseTuesday(commands, () -> {});
  }

  private Map<String, Path> loseTuesday(int commands, Runnable beforeGoingBack) {
    rig.commit(5);
    Map<String, Path> monday = stopAndCopy();
    mondaysEnd = rig.confirmed.lastKey();
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.commit(commands);
    Map<String, Path> tuesday = stopAndCopy();
    rig.listed.forEach(rig::start);
    rig.forgetAfter(mondaysEnd);
    beforeGoingBack.run();
    goBackTo(monday);
    return tuesday;
  }

  /** Otherwise the moment of a persist decides whether a disk is compared, or just replaced. */
  private void keepWholeLogs() {
    Tuning usual = rig.tunings.get();
    rig.tunings =
        () ->
            new Tuning(
                usual.electionTimeout(),
                usual.segmentBytes(),
                usual.spareSegments(),
                usual.cachedBytes(),
                usual.retainedBytes(),
                1 << 20,
                Duration.ofHours(1),
                usual.copyBytesPerSecond());
  }

  private void putBack(String name, Map<String, Path> disks) {
    rig.restore(name, Objects.requireNonNull(disks.get(name)));
  }

  private void goBackTo(Map<String, Path> disks) {
    rig.listed.forEach(rig::kill);
    disks.forEach(rig::restore);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
  }

  private Map<String, Path> stopAndCopy() {
    rig.clock.runFor(Duration.ofSeconds(2));
    rig.listed.forEach(rig::kill);
    return rig.listed.stream().collect(Collectors.toMap(name -> name, rig::backUp));
  }

  private void restartAll() {
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
  }
}
