package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.Replica;
import org.tallyway.replication.RestoreMarker;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** A group of five after a power cut, with replicas that are slow or stay away. */
class ColdStartTest {
  private static final List<String> FOUR = List.of("n0", "n1", "n2", "n3");
  private static final Duration LONG = Duration.ofSeconds(10);

  private final Rig rig = Rig.running(5, 1);

  /** Why four replicas that are pressed must wait all the same. */
  enum Doubt {
    A_SECOND_IS_ABSENT,
    ONE_HAS_AN_EMPTY_DISK,
    ONE_HAS_RUN_ON,
    ONE_WAS_RESTORED,
    THE_ROLE_DOES_NOT_ALLOW_IT
  }

  @Test
  void fourWaitForTheFifthUntilTheyArePressed() {
    cutPower();
    FOUR.forEach(name -> allow(rig.start(name), !name.equals("n0"), false));
    assertThat(electsWithin(LONG)).isFalse();

    FOUR.forEach(name -> allow(rig.life(name), false, true));
    assertThat(electsWithin(Duration.ofSeconds(1))).isTrue();
    rig.assertAllHoldEverything();
    rig.start("n4");
    rig.assertAllHoldEverything();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fourThatAreWhereTheyWereGiveTheFifthOnlyASecond(boolean rebooted) {
    rig.commit(5);
    rig.listed.forEach(rebooted ? rig::kill : rig::killProcess);
    FOUR.forEach(name -> allow(rig.start(name), rebooted, false));

    assertThat(electsWithin(Duration.ofMillis(900))).isFalse();
    assertThat(electsWithin(Duration.ofSeconds(1))).isTrue();
    rig.assertAllHoldEverything();
  }

  @Test
  void aCommandSurvivesThoughOneOfItsThreeHoldersIsAbsentAndAnotherIsRestored() {
    String absent = rig.awaitLeader().name;
    List<String> rest = rig.followers();
    Path backup = rig.backUp(rest.get(0));
    rig.isolate(rest.get(2), rest.get(3));
    cutPower();
    rig.heal();
    rig.restore(rest.get(0), backup);
    rest.forEach(name -> allow(rig.start(name), false, true));

    rig.assertAllHoldEverything();
    rig.start(absent);
    rig.assertAllHoldEverything();
  }

  @ParameterizedTest
  @EnumSource
  void fourThatArePressedStillWait(Doubt doubt) throws IOException {
    rig.commit(5);
    rig.listed.stream()
        .filter(name -> doubt != Doubt.ONE_HAS_RUN_ON || !name.equals("n3"))
        .forEach(rig::kill);
    List.of("n0", "n1", "n2").forEach(rig::start);
    if (doubt == Doubt.ONE_HAS_AN_EMPTY_DISK) {
      rig.wipe("n3");
    } else if (doubt == Doubt.ONE_WAS_RESTORED) {
      Files.createFile(rig.dataDir("n3").resolve(RestoreMarker.FILE));
    }
    if (doubt != Doubt.A_SECOND_IS_ABSENT && doubt != Doubt.ONE_HAS_RUN_ON) {
      rig.start("n3");
    }
    if (doubt != Doubt.THE_ROLE_DOES_NOT_ALLOW_IT) {
      rig.lives.values().forEach(life -> allow(life, true, true));
    }
    rig.clock.runFor(Duration.ofSeconds(1));

    assertThat(electsWithin(LONG)).isFalse();
  }

  @Test
  void aRestoredDiskCountsOnceItHasCaughtUp() throws IOException {
    rig.kill("n3");
    Path marker = Files.createFile(rig.dataDir("n3").resolve(RestoreMarker.FILE));
    rig.start("n3");
    rig.await("the marker goes", () -> !Files.exists(marker));
    cutPower();
    FOUR.forEach(name -> allow(rig.start(name), false, true));
    assertThat(electsWithin(LONG)).isTrue();
  }

  /** The role holds each replica whose log, applied or not, lacks the last confirmed command. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theNewestLogOfFourIsHeldUntilTheFifthBringsWhatTwoOldDisksLack(int oldDisks) {
    rig.commit(3);
    String absent = rig.awaitLeader().name;
    List<String> rest = rig.followers();
    List<Path> backups = rest.stream().limit(oldDisks).map(rig::backUp).toList();
    rig.isolate(rest.get(2), rest.get(3));
    cutPower();
    rig.heal();
    IntStream.range(0, oldDisks).forEach(i -> rig.restore(rest.get(i), backups.get(i)));
    for (String name : rest) {
      Life life = rig.start(name);
      life.loop.execute(() -> life.replica.holdForAbsent(Optional.of("It asks.")));
      allow(life, false, true);
    }
    assertThat(electsWithin(LONG)).isFalse();
    for (String name : rest) {
      Life life = rig.life(name);
      int applied = life.tape().numbers().size();
      int held = applied + rig.clock.await(life.replica.unapplied()).orElseThrow().size();
      if (held == rig.confirmed.size()) {
        assertThat(life.replica.absence()).isEqualTo(Replica.Absence.AWAITED);
        life.replica.holdForAbsent(Optional.empty());
      }
    }
    assertThat(electsWithin(LONG)).isEqualTo(oldDisks == 1);
    rig.leaders()
        .forEach(its -> assertThat(its.replica.absence()).isEqualTo(Replica.Absence.PASSED_OVER));
    rig.start(absent);
    rig.assertAllHoldEverything();
  }

  /** The fifth's log is overwritten from then on, though the next roll call is a whole one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortRoundIsRememberedUntilACommandFollowsIt(boolean commandFollows) {
    rig.commit(3);
    cutPower();
    FOUR.forEach(name -> allow(rig.start(name), false, true));
    assertThat(electsWithin(LONG)).isTrue();
    rig.commit(commandFollows ? 1 : 0);
    FOUR.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    assertThat(rig.awaitLeader().replica.absence())
        .isEqualTo(commandFollows ? Replica.Absence.NONE : Replica.Absence.PASSED_OVER);
  }

  @Test
  void aReplicaAnswersTheRollCallWhileItsMachineOpens() {
    rig.commit(5);
    String slow = rig.followers().getFirst();
    rig.listed.forEach(rig::kill);
    rig.listed.stream().filter(name -> !name.equals(slow)).forEach(rig::start);
    rig.openTimes = () -> LONG;
    rig.start(slow);

    assertThat(electsWithin(Duration.ofSeconds(1))).isTrue();
    rig.assertAllHoldEverything();
  }

  @Test
  void aReplicaThatIsStoppedWhileItsMachineOpensLetsGoOfIt() {
    rig.kill("n0");
    rig.openTimes = () -> LONG;
    Life opening = rig.start("n0");

    CompletableFuture<Void> stopped = opening.replica.stop();
    assertThat(rig.clock.runUntil(stopped::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(opening.tape()).isNotNull();
  }

  @Test
  void replicasWhoseMachinesAreOpeningNeitherVoteNorAcknowledge() {
    rig.commit(5);
    List<String> slow = rig.followers().subList(0, 3);
    Life leader = rig.awaitLeader();
    rig.openTimes = () -> LONG.multipliedBy(2);
    slow.forEach(rig::killProcess);
    slow.forEach(name -> allow(rig.start(name), true, true));
    var _ = rig.submit(leader);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(rig.confirmed).hasSize(5);
    assertThat(electsWithin(LONG)).isFalse();
    assertThat(slow).noneMatch(name -> rig.life(name).replica.serving());
    rig.assertAllHoldEverything();
  }

  private void cutPower() {
    rig.commit(5);
    rig.listed.forEach(rig::kill);
  }

  private boolean electsWithin(Duration time) {
    return rig.clock.runUntil(() -> !rig.leaders().isEmpty(), time);
  }

  private static void allow(Life life, boolean sameMachine, boolean pressed) {
    life.loop.execute(() -> life.replica.allowOneAbsent(sameMachine, pressed));
  }
}
