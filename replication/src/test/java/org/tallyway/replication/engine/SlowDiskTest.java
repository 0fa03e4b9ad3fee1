package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** Each sync takes from half of the given time to all of it. */
class SlowDiskTest {
  private static final Duration SLOWEST = Duration.ofSeconds(2);

  /** The size of the group, how many of its disks are slow, how slow, and whether it is busy. */
  static Stream<Arguments> groups() {
    List<Arguments> groups = new ArrayList<>();
    for (int size : List.of(3, 5, 7)) {
      for (int slow : List.of(1, size / 2 + 1, size)) {
        for (int millis : List.of(400, 2000)) {
          groups.add(Arguments.of(size, slow, Duration.ofMillis(millis), false));
          groups.add(Arguments.of(size, slow, Duration.ofMillis(millis), true));
        }
      }
    }
    return groups.stream();
  }

  @ParameterizedTest
  @MethodSource("groups")
  void aLostLeaderIsReplacedWithinAFewSyncs(int size, int slow, Duration sync, boolean busy) {
    for (int seed = 0; seed < Integer.getInteger("tallyway.chaos.runs", 4); seed++) {
      Rig rig = slowed(size, slow, sync, busy, seed);
      Life lost = rig.awaitLeader();
      if (seed % 2 == 0) {
        rig.kill(lost.name);
      } else {
        rig.isolate(lost.name);
      }

      assertThat(rig.clock.runUntil(() -> isLedByAnother(rig, lost), fewSyncs(sync)))
          .as("seed %d: %s", seed, rig.lives.values())
          .isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("groups")
  void aHandOverEndsWithAnotherLeaderAndLeavesNoCommandUnknown(
      int size, int slow, Duration sync, boolean busy) {
    for (int seed = 0; seed < Integer.getInteger("tallyway.chaos.runs", 4); seed++) {
      Rig rig = slowed(size, slow, sync, busy, seed);
      Life leader = rig.awaitLeader();
      var inFlight = rig.submit(leader);
      rig.clock.settle();

      assertThat(rig.clock.runUntil(leader.replica.handOver()::isDone, fewSyncs(sync))).isTrue();

      assertThat(inFlight.getNow(new Outcome.Unknown<>())).isInstanceOf(Outcome.Applied.class);
      assertThat(rig.clock.runUntil(() -> isLedByAnother(rig, leader), Duration.ofMillis(50)))
          .as("seed %d: %s", seed, rig.lives.values())
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1200, 2000})
  void aGroupWhoseDisksAreAllSlowKeepsItsLeader(int millis) {
    Rig rig = slowed(3, 3, Duration.ofMillis(millis), true, 1);
    long term = rig.awaitLeader().metric("term");

    rig.clock.runFor(Duration.ofMinutes(2));

    assertThat(rig.awaitLeader().metric("term")).isEqualTo(term);
  }

  @Test
  void aGroupWhoseDisksAreAllSlowStartsAgainAfterAPowerCut() {
    Rig rig = Rig.running(5, 1);
    rig.commit(5);
    rig.listed.forEach(rig::kill);

    rig.listed.forEach(name -> rig.start(name).syncTime = SLOWEST);

    rig.assertAllHoldEverything();
  }

  @Test
  void aVoterThatIsSlowerStillIsWaitedForInTheEnd() {
    Rig rig = slowed(3, 1, Duration.ofSeconds(12), false, 1);
    Life lost = rig.awaitLeader();

    rig.kill(lost.name);

    assertThat(rig.clock.runUntil(() -> isLedByAnother(rig, lost), Duration.ofMinutes(2))).isTrue();
  }

  @Test
  void aDiskThatNeverAnswersHoldsUpNoElectionThatCanDoWithoutIt() {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = slowed(5, 1, Duration.ofHours(1), seed % 2 == 0, seed);
      Life lost = rig.awaitLeader();

      rig.kill(lost.name);

      assertThat(rig.clock.runUntil(() -> isLedByAnother(rig, lost), Duration.ofMillis(500)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  /** An owed sync and a ballot on each of two nodes, and then the first entry. */
  private static Duration fewSyncs(Duration sync) {
    return sync.multipliedBy(6).plusSeconds(1);
  }

  private static boolean isLedByAnother(Rig rig, Life former) {
    return rig.leaders().stream().anyMatch(life -> !life.equals(former));
  }

  /** The leader's disk is the last to be slow. */
  private static Rig slowed(int size, int slow, Duration sync, boolean busy, int seed) {
    Rig rig = Rig.running(size, seed);
    if (busy) {
      rig.clock.newLoop().every(Duration.ofMillis(20), () -> rig.leaders().forEach(rig::submit));
    }
    rig.clock.runFor(Duration.ofSeconds(2));
    Stream.concat(rig.followers().stream(), Stream.of(rig.awaitLeader().name))
        .limit(slow)
        .forEach(name -> rig.life(name).syncTime = sync);
    rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(3000)));
    return rig;
  }
}
