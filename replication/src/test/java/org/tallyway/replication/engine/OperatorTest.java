package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;

class OperatorTest {
  private static final List<String> OLD = List.of("n0", "n1", "n2");

  @Test
  void everyFounderCanBeReplacedWhileCommandsFlow() {
    Rig rig = Rig.running(3, 1);
    Loop client = rig.clock.newLoop();
    Loop.Timer load = client.every(Duration.ofMillis(5), () -> rig.leaders().forEach(rig::submit));
    for (int i = 0; i < 3; i++) {
      add(rig, "m" + i);
      remove(rig, "n" + i);
    }
    load.cancel();
    rig.assertAllHoldEverything();
    assertThat(rig.awaitLeader().replica.admin().members().all()).containsExactly("m0", "m1", "m2");
    List.of("m0", "m1", "m2").forEach(rig::kill);
    rig.wipe("m1");
    List.of("m0", "m1", "m2").forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void noPartyCanChangeTheBoardsVoters() {
    var rig = new Rig(Role.BOARD, 7, 1);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.listed.add("m0");
    for (String via : List.of(rig.awaitLeader().name, rig.followers().getFirst())) {
      assertThat(rig.repeat(via, (admin, done) -> admin.remove("n6", done)).stage())
          .isEqualTo(Progress.Stage.REFUSED);
      assertThat(rig.repeat(via, (admin, done) -> admin.add("m0", done)).stage())
          .isEqualTo(Progress.Stage.REFUSED);
    }
    assertThat(rig.awaitLeader().replica.admin().members().all()).hasSize(7);
  }

  @Test
  void aLoneNodeGrowsIntoAGroupThatNeverShrinksBelowThree() {
    Rig rig = Rig.running(1, 2);
    rig.commit(100);
    add(rig, "m0");
    add(rig, "m1");
    add(rig, "m2");
    remove(rig, "n0");

    Progress refusal = rig.repeat("m1", (admin, done) -> admin.remove("m0", done));
    assertThat(refusal.stage()).isEqualTo(Progress.Stage.REFUSED);
    assertThat(rig.awaitLeader().replica.voters()).containsExactly("m0", "m1", "m2");
    rig.assertAllHoldEverything();
  }

  @Test
  void aDiskFromWhenTheGroupHadOneVoterDoesNotLeadAlone() {
    Rig rig = Rig.running(1, 9);
    rig.commit(5);
    Path backup = rig.backUp("n0");
    add(rig, "m0");
    add(rig, "m1");
    rig.kill("n0");
    rig.restore("n0", backup);
    rig.isolate("n0");
    Life old = rig.start("n0");
    assertThat(rig.clock.runUntil(old.replica::serving, Duration.ofSeconds(5))).isFalse();
  }

  @Test
  void aRemovalThatNeverCommitsDoesNotStrandTheNewestLogOnTheLeavingNode() {
    Rig rig = Rig.running(4, 10);
    Life leader = rig.awaitLeader();
    String leaving = rig.followers().getFirst();
    rig.clock.runFor(Duration.ofMillis(100));
    long before = leader.metric("last_index");
    rig.isolate(leader.name, leaving);
    leader.loop.execute(() -> leader.replica.admin().remove(leaving, _ -> {}));
    rig.clock.runFor(Duration.ofMillis(20));
    assertThat(leader.metric("commit_index")).isEqualTo(before);
    assertThat(leader.metric("last_index")).isEqualTo(before + 1);
    rig.kill(leader.name);
    rig.heal();
    rig.assertAllHoldEverything();
  }

  @Test
  void aRemovedNodeStopsServingAndCanBeAddedAgain() {
    Rig rig = Rig.running(4, 3);
    Progress removal = rig.repeat("n0", (admin, done) -> admin.remove("n2", done));
    assertThat(removal.stage()).isEqualTo(Progress.Stage.DONE);
    assertThat(removal.detail()).contains("needs 5 to survive a failure during a repair");
    assertThat(rig.life("n2").replica.serving()).isFalse();
    rig.commit(10);
    assertThat(rig.repeat("n0", (admin, done) -> admin.add("n2", done)).stage())
        .isEqualTo(Progress.Stage.DONE);
    rig.assertAllHoldEverything();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void halfOfAnEvenGroupCommitsNothing(int size) {
    Rig rig = Rig.running(size, size);
    Life leader = rig.awaitLeader();
    rig.isolate(rig.followers().subList(0, size / 2).toArray(String[]::new));
    assertThat(rig.clock.runUntil(rig.submit(leader)::isDone, Duration.ofMillis(250))).isFalse();
  }

  @Test
  void aNodeThatIsNotRunningGetsNoVote() {
    Rig rig = Rig.running(3, 4);
    rig.listed.add("m0");
    assertThat(rig.repeat("n0", (admin, done) -> admin.add("m0", done)).detail())
        .contains("m0 has no vote");
    rig.kill(rig.followers().getFirst());
    rig.commit(3);
  }

  @Test
  void aNodeGetsNoVoteWhileARunningVoterDoesNotListIt() {
    Rig rig = Rig.running(3, 14);
    String uninformed = rig.followers().getFirst();
    rig.listedAt.put(uninformed, List.copyOf(rig.listed));
    rig.listed.add("m0");
    rig.start("m0");
    String via = rig.awaitLeader().name;

    assertThat(rig.repeat(via, (admin, done) -> admin.add("m0", done)).detail())
        .contains("no vote until the trust file of " + uninformed);
    rig.listedAt.clear();
    assertThat(rig.repeat(via, (admin, done) -> admin.add("m0", done)).detail())
        .contains("m0 is a voter");
  }

  @Test
  void changesThatWouldCostTheQuorumOrNameAStrangerAreNotMade() {
    Rig rig = Rig.running(4, 5);
    String leader = rig.awaitLeader().name;
    List<String> followers = rig.followers();
    rig.kill(followers.getFirst());
    rig.life(followers.get(1)).loop.pause();
    rig.clock.runFor(Duration.ofMillis(200));
    var answer = new CompletableFuture<Progress>();
    Life life = rig.life(leader);
    life.loop.execute(() -> life.replica.admin().remove(followers.getLast(), answer::complete));
    assertThat(rig.clock.await(answer).detail()).contains("no quorum");
    rig.life(followers.get(1)).loop.resume();
    assertThat(rig.repeat(leader, (admin, done) -> admin.add("stranger", done)).stage())
        .isEqualTo(Progress.Stage.REFUSED);
    assertThat(rig.life(leader).replica.admin().members().all()).hasSize(4);
  }

  @Test
  void aGroupThatHasItsQuorumMakesNoRemovalThatWouldCostIt() {
    Rig rig = Rig.running(5, 5);
    String leader = rig.awaitLeader().name;
    List<String> followers = rig.followers();
    followers.subList(0, 2).forEach(rig::kill);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(
            rig.repeat(leader, (admin, done) -> admin.remove(followers.getLast(), done)).detail())
        .contains("no quorum");
    assertThat(rig.life(leader).replica.admin().members().all()).hasSize(5);
    rig.commit(3);
  }

  @Test
  void withThreeOfSevenDeadARestartWaitsForTheOverrideAndLosesNothing() {
    Rig rig = Rig.running(7, 6);
    rig.commit(20);
    List.of("n0", "n1", "n2", "n3").forEach(rig::kill);
    rig.start("n3");
    rig.clock.runFor(Duration.ofSeconds(3));
    Progress warning = recover(rig, "n3", false);
    assertThat(warning.stage()).isEqualTo(Progress.Stage.REFUSED);
    assertThat(warning.detail()).contains("no answer from n0, n1, n2", "none if 4 of them");
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.leaders()).isEmpty();
    recover(rig, "n3", true);
    rig.assertAllHoldEverything();
    rig.start("n0");
    rig.assertAllHoldEverything();
    assertThat(recover(rig, "n3", true).detail()).contains("nothing to force");
  }

  @Test
  void oneSurvivorRebuildsItsGroupOnlyByForce() {
    Rig rig = Rig.running(3, 7);
    rig.commit(400);
    rig.assertAllHoldEverything();
    List<String> lost = List.of("n1", "n2");
    lost.forEach(rig::kill);
    lost.forEach(rig::wipe);
    rig.clock.runFor(Duration.ofSeconds(1));
    lost.forEach(rig::start);
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.leaders()).isEmpty();
    lost.forEach(name -> recover(rig, name, true));
    rig.assertAllHoldEverything();
  }

  @Test
  void aNodeHoldingCommandsThatAForcedRecoveryLostHaltsRatherThanServeThem() {
    Rig rig = Rig.running(3, 8);
    String leader = rig.awaitLeader().name;
    String behind = rig.followers().getFirst();
    String wiped = rig.followers().getLast();
    rig.isolate(behind);
    rig.commit(10);
    rig.kill(leader);
    rig.kill(wiped);
    rig.wipe(wiped);
    rig.forgetAfter(0);
    rig.heal();
    rig.start(wiped);
    rig.clock.runFor(Duration.ofSeconds(1));
    recover(rig, wiped, true);
    rig.awaitAllServing();
    rig.commit(30);
    rig.forgetAfter(0);
    rig.start(leader);
    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(3)))
        .hasMessageContaining("commands that its group has lost");
  }

  @Test
  void aSecondForceNamesAndExcusesNoNodeThatAnswers() {
    Rig rig = Rig.running(3, 11);
    String newest = rig.awaitLeader().name;
    String lagging = rig.followers().getFirst();
    String lost = rig.followers().getLast();
    rig.kill(lagging);
    rig.commit(20);
    List.of(newest, lost).forEach(rig::kill);
    List.of(newest, lagging).forEach(rig::start);

    for (int time = 0; time < 20; time++) {
      assertThat(recover(rig, lagging, true).detail())
          .contains("no answer from " + lost + ".")
          .doesNotContain("start empty nodes");
      rig.clock.runFor(Duration.ofMillis(103));
    }
    rig.life(newest).loop.pause();
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.life(newest).loop.resume();
    recover(rig, newest, true);
    rig.assertAllHoldEverything();
  }

  @Test
  void forcingTheLaggingNodesTwiceLosesNothingThatARunningNodeHolds() {
    Rig rig = Rig.running(5, 12);
    String newest = rig.awaitLeader().name;
    List<String> followers = rig.followers();
    List<String> lagging = followers.subList(0, 3);
    Path snapshot = rig.backUp(followers.get(2));
    followers.subList(0, 2).forEach(rig::kill);
    rig.commit(20);
    List.of(newest, followers.get(2), followers.get(3)).forEach(rig::kill);
    rig.restore(followers.get(2), snapshot);
    lagging.forEach(rig::start);
    rig.start(newest);

    for (String name : lagging) {
      for (int time = 0; time < 5; time++) {
        recover(rig, name, true);
        rig.clock.runFor(Duration.ofMillis(203));
      }
      rig.isolate(name);
      rig.clock.runFor(Duration.ofSeconds(1));
      rig.heal();
      rig.clock.runFor(Duration.ofSeconds(3));
    }
    assertThat(rig.leaders()).isEmpty();
    recover(rig, newest, true);
    rig.assertAllHoldEverything();
  }

  @Test
  void replicasThatMissedTheirRemovalFormNoGroupWithAnOldDisk() {
    Rig rig = startOldDisksApartFromTheNewVoters();
    rig.clock.runFor(Duration.ofMillis(800));
    assertThat(List.of("n0", "n1", "n2")).allMatch(name -> rig.life(name).metric("admitted") == 0);

    rig.heal();
    rig.clock.runFor(Duration.ofSeconds(3));
    List.of("n1", "n2").forEach(rig::kill);
    rig.assertAllHoldEverything();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void replacedReplicasFormNoGroupWhileTheNewVotersStaySilent(boolean board, boolean listed) {
    Rig rig = startOldDisksApartFromTheNewVoters();
    rig.boardRuns = board;
    if (!listed) {
      OLD.forEach(name -> rig.listedAt.put(name, OLD));
    }

    rig.clock.runFor(Duration.ofSeconds(30));

    assertThat(OLD).allMatch(name -> rig.life(name).metric("admitted") == 0);
    assertThat(recover(rig, "n0", false).stage()).isEqualTo(Progress.Stage.REFUSED);
    rig.listedAt.clear();
    rig.heal();
    rig.clock.runFor(Duration.ofSeconds(3));
    List.of("n1", "n2").forEach(rig::kill);
    rig.assertAllHoldEverything();
  }

  @Test
  void replacedReplicasThatCouldAskNobodyHaltOnceTheBoardAnswers() {
    Rig rig = startOldDisksApartFromTheNewVoters();
    rig.boardRuns = false;
    OLD.forEach(name -> rig.listedAt.put(name, OLD));
    rig.await("they form a group", rig.life("n0").replica::serving);

    rig.boardRuns = true;

    assertThatThrownBy(() -> rig.clock.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("Its replicas have been replaced");
  }

  @Test
  void replacedReplicasThatCouldAskNobodyConfirmNoRead() {
    Rig rig = startOldDisksApartFromTheNewVoters();
    rig.boardRuns = false;
    OLD.forEach(name -> rig.listedAt.put(name, OLD));

    rig.await("they form a group", rig.life("n0").replica::serving);

    assertThat(OLD).noneMatch(name -> isCurrent(rig, name));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "3, false"})
  void readsWaitForTheBoardOnceMostVotersHaveRestarted(int restarted, boolean answers) {
    Rig rig = Rig.running(3, 13);
    rig.commit(5);
    rig.clock.runFor(Duration.ofSeconds(5));
    rig.boardRuns = false;
    String leader = rig.awaitLeader().name;
    List<String> stopped =
        OLD.stream().sorted(Comparator.comparing(leader::equals)).limit(restarted).toList();

    stopped.forEach(rig::kill);
    stopped.forEach(rig::start);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(OLD).allMatch(name -> isCurrent(rig, name) == answers);
    assertThat(OLD).allMatch(name -> rig.life(name).replica.inTouch());
    rig.boardRuns = true;
    assertThat(OLD).allMatch(name -> isCurrent(rig, name));
  }

  @Test
  void replacedReplicasThatAreForcedNeedNoForceAtTheirNextStart() {
    Rig rig = startOldDisksApartFromTheNewVoters();
    List.of("m1", "m2").forEach(rig::kill);
    rig.forgetAfter(rig.confirmed.keySet().stream().skip(4).findFirst().orElseThrow());
    OLD.forEach(name -> rig.listedAt.put(name, OLD));

    for (String name : OLD) {
      assertThat(recover(rig, name, true).detail()).contains("Forced.", "change of members");
    }
    rig.awaitAllServing();
    rig.clock.runFor(Duration.ofSeconds(1));
    OLD.forEach(rig::kill);
    OLD.forEach(rig::start);

    rig.awaitAllServing();
    rig.commit(3);
  }

  @Test
  void aChangeOfMembersFinishesOnlyOnceTheBoardHasIt() {
    Rig rig = Rig.running(4, 3);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.boardRuns = false;
    String leaving = rig.followers().getFirst();
    String via = rig.awaitLeader().name;

    assertThat(rig.repeat(via, (admin, done) -> admin.remove(leaving, done)).detail())
        .contains("recorded on the board");
    rig.boardRuns = true;
    assertThat(rig.repeat(via, (admin, done) -> admin.remove(leaving, done)).stage())
        .isEqualTo(Progress.Stage.DONE);
  }

  @Test
  void aGroupWhoseMembersHaveChangedStartsBeforeItsBoard() {
    Rig rig = Rig.running(3, 3);
    add(rig, "m0");
    rig.listed.forEach(rig::kill);
    rig.boardRuns = false;

    rig.listed.forEach(rig::start);

    rig.assertAllHoldEverything();
  }

  private static Rig startOldDisksApartFromTheNewVoters() {
    Rig rig = Rig.running(3, 13);
    rig.commit(5);
    Path backup = rig.backUp("n0");
    for (String name : List.of("1", "2")) {
      add(rig, "m" + name);
      rig.kill("n" + name);
      assertThat(rig.repeat("n0", (admin, done) -> admin.remove("n" + name, done)).stage())
          .isEqualTo(Progress.Stage.DONE);
      rig.restore("n" + name, backup);
    }
    rig.commit(5);
    rig.kill("n0");
    rig.restore("n0", backup);
    rig.isolate("m1", "m2");
    List.of("n0", "n1", "n2").forEach(rig::start);
    return rig;
  }

  private static boolean isCurrent(Rig rig, String name) {
    return rig.clock.await(rig.life(name).replica.awaitCurrent());
  }

  private static Progress recover(Rig rig, String name, boolean force) {
    return rig.repeat(name, (admin, done) -> done.accept(admin.recover(force)));
  }

  private static void add(Rig rig, String name) {
    String via = rig.awaitLeader().name;
    rig.listed.add(name);
    rig.start(name);
    assertThat(rig.repeat(via, (admin, done) -> admin.add(name, done)).detail())
        .contains(name + " is a voter");
  }

  private static void remove(Rig rig, String name) {
    String via =
        rig.lives.keySet().stream().filter(each -> !each.equals(name)).findFirst().orElseThrow();
    assertThat(rig.repeat(via, (admin, done) -> admin.remove(name, done)).detail())
        .contains(name + " is not a member");
    rig.kill(name);
  }
}
