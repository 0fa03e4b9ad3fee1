package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Tape;
import org.tallyway.replication.rig.Worlds;

class FailoverTest {
  @Test
  void aCommandThatIsTooLargeIsRefusedAndItsLeaderGoesOn() {
    Rig group = Rig.running(3, 1);
    var first = group.awaitLeader();

    assertThat(
            group.clock.await(first.replica.submit(Tape.command(1, Replica.MAX_COMMAND_BYTES + 1))))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(group.clock.await(first.replica.submit(Tape.command(2, Replica.MAX_COMMAND_BYTES))))
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aFollowerThatHearsItsLeaderButCannotReachItIsOutOfTouchAndNoOtherNodeIs() {
    Rig rig = Rig.running(5, 1);
    String leader = rig.awaitLeader().name;
    Life mute = rig.life(rig.followers().getFirst());
    rig.network.setReachable((from, to) -> !(from.equals(mute.name) && to.equals(leader)));
    rig.clock.runFor(Duration.ofSeconds(3));

    assertThat(mute.replica.leader()).contains(leader);
    assertThat(rig.lives.values()).filteredOn(life -> !life.replica.inTouch()).containsOnly(mute);

    rig.heal();
    assertThat(rig.clock.runUntil(mute.replica::inTouch, Duration.ofMillis(100))).isTrue();
    rig.kill(leader);
    assertThat(
            rig.clock.runUntil(
                () -> rig.lives.values().stream().anyMatch(life -> !life.replica.inTouch()),
                Duration.ofSeconds(5)))
        .as("an election puts a node out of touch")
        .isFalse();
  }

  @Test
  void aVoterThatIsNoLongerListedStillAnswersTheRollCallAndMakesAQuorum() {
    Rig rig = Rig.running(3, 1);
    rig.commit(5);
    List<String> voters = List.copyOf(rig.listed);
    rig.listed.remove("n2");

    voters.forEach(rig::kill);
    voters.forEach(rig::start);
    rig.awaitAllServing();
    rig.kill("n0");

    rig.assertAllHoldEverything();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7})
  void aGroupAppliesTheSameCommandsEverywhereAndSurvivesAPowerCut(int size) {
    Rig rig = Rig.running(size, size);
    rig.commit(150);
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void aLoneNodeConfirmsNothingUntilItsOwnDiskHasIt() {
    Rig rig = Rig.running(1, 1);
    Life alone = rig.awaitLeader();
    alone.syncTime = Duration.ofSeconds(2);
    var outcome = rig.submit(alone);

    rig.clock.runFor(Duration.ofMillis(900));
    assertThat(outcome).isNotDone();
    rig.await("an outcome", outcome::isDone);
    rig.kill(alone.name);
    rig.start(alone.name);
    rig.assertAllHoldEverything();
    assertThat(rig.confirmed).hasSize(2);
  }

  @Test
  void aFollowerRefusesCommandsAndNamesTheLeader() {
    Rig rig = Rig.running(3, 1);
    Life follower = rig.life(rig.followers().getFirst());
    assertThat(rig.clock.await(rig.submit(follower)))
        .isEqualTo(new Outcome.NotLeader<>(Optional.of(rig.awaitLeader().name)));
  }

  @Test
  void aCommandIsNotConfirmedBeforeAQuorumHasSyncedIt() {
    Rig rig = Rig.running(3, 2);
    Life leader = rig.awaitLeader();
    rig.followers().forEach(name -> rig.life(name).syncTime = Duration.ofSeconds(4));
    var outcome = rig.submit(leader);
    rig.clock.runFor(Duration.ofMillis(1900));
    assertThat(outcome).isNotDone();
    assertThat(rig.clock.await(outcome))
        .as("stalled disks cause no election")
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aLeaderDoesNotCountItsOwnUnsyncedEntry() {
    Rig rig = Rig.running(3, 3);
    Life leader = rig.awaitLeader();
    leader.syncTime = Duration.ofSeconds(4);
    assertThat(rig.clock.runUntil(rig.submit(leader)::isDone, Duration.ofMillis(10)))
        .as("two followers suffice")
        .isTrue();
    rig.kill(rig.followers().getFirst());
    assertThat(rig.clock.runUntil(rig.submit(leader)::isDone, Duration.ofMillis(1900))).isFalse();
  }

  @Test
  void aKilledLeaderIsReplacedBeforeTheTimeout() {
    Rig rig = Rig.running(3, 4);
    rig.kill(rig.awaitLeader().name);
    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofMillis(100))).isTrue();
  }

  @Test
  void leadersThatKeepStallingAreSoonLeftAloneAndTheTimeoutShortensOnceTheyStop() {
    Rig rig = Rig.running(3, 5);
    int unseated = 0;
    for (int stall = 0; stall < 6; stall++) {
      unseated += unseatedByStall(rig, Duration.ofMillis(500)) ? 1 : 0;
    }
    assertThat(unseated).isEqualTo(1);

    // The unseated leader's own timeout ran out when it woke, about 3.5 s ago.
    rig.clock.runFor(Duration.ofSeconds(2));
    assertThat(unseatedByStall(rig, Duration.ofMillis(400))).isTrue();
    rig.assertAllHoldEverything();
  }

  @Test
  void aKilledLeaderIsReplacedAtOnceHoweverLongTheTimeoutHasGrown() {
    Rig rig = Rig.running(3, 5);
    for (int stall = 0; stall < 3; stall++) {
      assertThat(unseatedByStall(rig, Duration.ofMillis(1500))).isTrue();
    }
    rig.kill(rig.awaitLeader().name);
    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofMillis(100))).isTrue();
  }

  @Test
  void handOversAndKillsDoNotLengthenTheTimeout() {
    Rig rig = Rig.running(3, 5);
    rig.clock.await(rig.awaitLeader().replica.handOver());
    String killed = rig.awaitLeader().name;
    rig.kill(killed);
    rig.start(killed);
    rig.awaitAllServing();
    assertThat(unseatedByStall(rig, Duration.ofMillis(400))).isTrue();
  }

  @Test
  void anIdleLeaderOutlastsAStallOfTwoThirdsOfTheTimeoutWheneverItFalls() {
    Rig rig = Rig.running(5, 5);
    long term = rig.awaitLeader().metric("term");
    for (int phase = 0; phase < 100; phase += 7) {
      rig.clock.runFor(Duration.ofMillis(1000 + phase));
      assertThat(unseatedByStall(rig, Duration.ofMillis(200))).isFalse();
    }
    assertThat(rig.awaitLeader().metric("term")).isEqualTo(term);
  }

  private static boolean unseatedByStall(Rig rig, Duration stall) {
    Life leader = rig.awaitLeader();
    leader.loop.pause();
    rig.clock.runFor(stall);
    boolean unseated = rig.leaders().size() == 2;
    leader.loop.resume();
    rig.clock.runFor(Duration.ofMillis(200));
    return unseated;
  }

  @Test
  void aFrozenLeaderIsReplacedAndConfirmsNothingWhenItWakes() {
    Rig rig = Rig.running(3, 5);
    Life frozen = rig.awaitLeader();
    frozen.loop.pause();
    var late = rig.submit(frozen);
    assertThat(rig.clock.runUntil(() -> rig.leaders().size() == 2, Duration.ofMillis(400)))
        .isTrue();
    frozen.loop.resume();
    assertThat(rig.clock.await(late)).isEqualTo(new Outcome.Unknown<>());
    rig.assertAllHoldEverything();
  }

  @Test
  void aCutOffLeaderStepsDownAndCannotClaimToBeCurrent() {
    Rig rig = Rig.running(5, 6);
    Life leader = rig.awaitLeader();
    rig.isolate(leader.name, rig.followers().getFirst());
    var stranded = rig.submit(leader);
    assertThat(rig.clock.await(leader.replica.awaitCurrent())).isFalse();
    assertThat(stranded).isCompletedWithValue(new Outcome.Unknown<>());
    assertThat(leader.toldLeading).isFalse();
    rig.commit(3);
    rig.heal();
    rig.assertAllHoldEverything();
  }

  @Test
  void aFollowerThatWasCutOffOrFrozenDoesNotUnseatTheLeader() {
    Rig rig = Rig.running(3, 7);
    long term = rig.awaitLeader().metric("term");
    Life follower = rig.life(rig.followers().getFirst());
    rig.isolate(follower.name);
    rig.clock.runFor(Duration.ofSeconds(3));
    rig.heal();
    follower.loop.pause();
    rig.clock.runFor(Duration.ofSeconds(3));
    follower.loop.resume();
    rig.assertAllHoldEverything();
    assertThat(follower.metric("term")).isEqualTo(term);
  }

  @Test
  void aFollowerIsCurrentOnlyOnceItHoldsWhatWasConfirmed() {
    Rig rig = Rig.running(3, 8);
    Life follower = rig.life(rig.followers().getFirst());
    rig.isolate(follower.name);
    rig.commit(20);
    rig.heal();
    assertThat(rig.clock.await(follower.replica.awaitCurrent())).isTrue();
    assertThat(follower.tape().numbers()).isEqualTo(rig.confirmed);
  }

  @Test
  void aStoppingLeaderFinishesItsCommandsAndHandsOverWithinATick() {
    Rig rig = Rig.running(3, 9);
    rig.commit(5);
    Life leader = rig.awaitLeader();
    var inFlight = rig.submit(leader);
    var stopped = leader.replica.stop();
    assertThat(
            rig.clock.runUntil(
                () -> rig.leaders().stream().anyMatch(life -> !life.equals(leader)),
                Worlds.SMALL.tick()))
        .isTrue();
    assertThat(inFlight.join()).isInstanceOf(Outcome.Applied.class);
    rig.clock.await(stopped);
    rig.kill(leader.name);
    rig.start(leader.name);
    rig.assertAllHoldEverything();
  }

  @Test
  void aHandOverTakesOneElectionWhereverItFallsBetweenTicks() {
    Rig rig = Rig.running(3, 11);
    rig.lives.values().forEach(life -> life.syncTime = Duration.ofMillis(15));
    for (int i = 0; i < 100; i++) {
      rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(300, 400)));
      Life leader = rig.awaitLeader();
      long term = leader.metric("term");
      rig.clock.await(leader.replica.handOver());
      rig.clock.runFor(Duration.ofMillis(100));
      assertThat(rig.awaitLeader().metric("term")).isEqualTo(term + 1);
    }
  }

  @Test
  void commandsAreSentAheadOfTheAnswers() {
    Rig rig = Rig.running(3, 10);
    rig.network.setConditions(Duration.ofMillis(15), Duration.ofMillis(15), 0);
    Life leader = rig.awaitLeader();
    rig.submit(leader);
    rig.clock.runFor(Duration.ofMillis(2));
    assertThat(rig.clock.runUntil(rig.submit(leader)::isDone, Duration.ofMillis(33)))
        .as("one round trip")
        .isTrue();
  }
}
