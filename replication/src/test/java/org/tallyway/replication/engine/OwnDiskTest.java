package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.rig.Rig;

/** A process restarts, and its machine does not. */
class OwnDiskTest {
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "4, false", "5, true", "5, false", "7, true"})
  void aBareMajorityGoesOnWithinASecondOfEachRestart(int size, boolean leader) {
    Rig rig = running(size);
    rig.followers().stream().limit((size - 1) / 2).toList().forEach(rig::kill);
    for (int restart = 0; restart < 4; restart++) {
      rig.commit(20);
      rig.clock.runFor(Duration.ofMillis(100));
      String name = leader ? rig.awaitLeader().name : rig.followers().getLast();
      rig.killProcess(name);
      rig.clock.runFor(Duration.ofSeconds(restart));
      long restartedAt = rig.clock.nanoTime();
      rig.start(name);

      rig.assertAllHoldEverything();
      assertThat(Duration.ofNanos(rig.clock.nanoTime() - restartedAt))
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatLacksOneAcknowledgedCommandWaitsForTheLeaderThatHasIt(boolean emptied) {
    Rig rig = running(3);
    String leader = rig.awaitLeader().name;
    String restored = rig.followers().getLast();
    rig.isolate(rig.followers().getFirst());
    Path backup = rig.backUp(restored);
    rig.commit(1);
    rig.kill(leader);
    rig.killProcess(restored);
    if (emptied) {
      rig.wipe(restored);
    } else {
      rig.restore(restored, backup);
    }
    rig.start(restored);
    rig.heal();

    assertWaitsFor(rig, leader, restored);
  }

  /** With many commands, no log holds the entry that admitted the replacement any more. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "600, false", "600, true"})
  void aMachineWhoseReplacementHasRunWaitsThoughItsMarkFits(int commands, boolean witnessRestarts) {
    Rig rig = running(3);
    String leader = rig.awaitLeader().name;
    String behind = rig.followers().getFirst();
    String replaced = rig.followers().getLast();
    Path first = rig.dataDir(replaced);
    rig.killProcess(replaced);
    rig.move(replaced, rig.backUp(replaced));
    rig.start(replaced);
    rig.awaitAllServing();
    rig.commit(commands);
    rig.clock.runFor(Duration.ofSeconds(2));
    if (witnessRestarts) {
      rig.killProcess(behind);
      rig.start(behind);
      rig.awaitAllServing();
    }
    rig.isolate(behind);
    rig.commit(5);
    rig.kill(leader);
    rig.kill(replaced);
    rig.move(replaced, first);
    rig.start(replaced);
    rig.heal();

    assertWaitsFor(rig, leader, replaced);
  }

  /** The replacement reaches the leader alone, and one witness of the two hears of nothing. */
  @Test
  void aWitnessThatKnowsOfTheReplacementOnlyFromTheLogDoesNotVouch() {
    Rig rig = running(5);
    String leader = rig.awaitLeader().name;
    List<String> followers = rig.followers();
    String replaced = followers.get(0);
    String informed = followers.get(1);
    String ignorant = followers.get(2);
    Path first = rig.dataDir(replaced);
    rig.killProcess(replaced);
    rig.network.setReachable(
        (from, to) -> !to.equals(ignorant) && (!from.equals(replaced) || to.equals(leader)));
    rig.move(replaced, rig.backUp(replaced));
    rig.await("the replacement serves", rig.start(replaced).replica::serving);
    rig.kill(replaced);
    rig.move(replaced, first);
    rig.isolate(replaced, informed, ignorant);
    rig.start(replaced);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(rig.life(replaced).metric("admitted")).isZero();
  }

  @Test
  void aFormerMemberThatMissedItsRemovalIsNoWitness() {
    Rig rig = running(4);
    String leader = rig.awaitLeader().name;
    String former = rig.followers().getFirst();
    String restarted = rig.followers().getLast();
    rig.isolate(former);
    var _ = rig.repeat(leader, (admin, done) -> admin.remove(former, done));
    assertThat(rig.life(restarted).metric("voters")).isEqualTo(3);
    rig.killProcess(restarted);
    rig.isolate(former, restarted);
    rig.start(restarted);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(rig.life(restarted).metric("admitted")).isZero();
  }

  @Test
  void norAreFormerMembersThatMakeAMajorityOfTheOldGroupWithIt() {
    Rig rig = running(5);
    String leader = rig.awaitLeader().name;
    List<String> former = rig.followers().subList(0, 2);
    String restarted = rig.followers().getLast();
    rig.isolate(former.getFirst(), former.getLast());
    for (String node : former) {
      var _ = rig.repeat(leader, (admin, done) -> admin.remove(node, done));
    }
    assertThat(rig.life(restarted).metric("voters")).isEqualTo(3);
    rig.killProcess(restarted);
    rig.isolate(former.getFirst(), former.getLast(), restarted);
    rig.start(restarted);
    rig.clock.runFor(Duration.ofSeconds(5));

    assertThat(rig.life(restarted).metric("admitted")).isZero();
  }

  private static Rig running(int size) {
    Rig rig = Rig.running(size, size);
    rig.commit(5);
    rig.clock.runFor(Duration.ofSeconds(1));
    return rig;
  }

  private static void assertWaitsFor(Rig rig, String leader, String restarted) {
    assertThat(
            rig.clock.runUntil(
                () -> !rig.leaders().isEmpty() || rig.life(restarted).metric("admitted") > 0,
                Duration.ofSeconds(5)))
        .isFalse();
    rig.start(leader);
    rig.assertAllHoldEverything();
  }
}
