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
    Map<String, Path> tuesday = loseTuesday(20);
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

  /** Expected to fail: its log ends like the others', and states are never compared. */
  @Test
  void aReplicaThatTheLastReleaseLetJoinWithTheLostHistoryIsFoundOut() {
    startWithoutNames();
    Map<String, Path> tuesday = loseTuesday(5);
    rig.commit(10);
    String odd = rig.followers().getFirst();
    rig.kill(odd);
    // As 0.2.0 left it: the lost history's state, and a log that goes on with the group's.
    Path log = rig.backUp(odd).resolve("raft");
    putBack(odd, tuesday);
    Worlds.copyTree(log, rig.dataDir(odd).resolve("raft"));
    rig.start(odd);
    rig.commit(300);
    upgrade();

    rig.listed.forEach(rig::start);

    assertThatThrownBy(rig::assertAllHoldEverything)
        .as("a known issue; once it is fixed, assert that it halts or is replaced")
        .hasMessageContaining(odd + " holds everything");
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
    rig.commit(5);
    Map<String, Path> monday = stopAndCopy();
    mondaysEnd = rig.confirmed.lastKey();
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.commit(commands);
    Map<String, Path> tuesday = stopAndCopy();
    rig.listed.forEach(rig::start);
    rig.forgetAfter(mondaysEnd);
    goBackTo(monday);
    return tuesday;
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
