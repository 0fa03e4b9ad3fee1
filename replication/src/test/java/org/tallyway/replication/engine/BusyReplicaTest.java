package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** A replica whose loop stands still while its process runs is busy, and not lost. */
class BusyReplicaTest {
  private static final Duration BUSY = Duration.ofMillis(1500);
  private static final Duration ELECTION = Duration.ofMillis(450);

  private final Rig rig = new Rig(3, 21);
  private final Life leader;
  private final List<Life> followers;
  private final long term;

  BusyReplicaTest() {
    rig.twoThreads = true;
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.commit(3);
    rig.clock.runFor(Duration.ofSeconds(1));
    leader = rig.awaitLeader();
    followers = rig.followers().stream().map(rig::life).toList();
    term = leader.metric("term");
  }

  @Test
  void aLoopThatHearsLateOfAFinishedWriteDoesNotBlameItsDisk() {
    Rig group = Rig.running(3, 1);
    Life late = group.awaitLeader();
    late.syncTime = Duration.ofMillis(400);
    var _ = group.submit(late);
    group.clock.runFor(Duration.ofMillis(120));
    late.loop.pause();
    group.clock.runFor(Duration.ofSeconds(3));
    var said = new CompletableFuture<Optional<String>>();
    late.loop.execute(() -> said.complete(late.replica.hindrance()));
    late.loop.resume();
    group.clock.runFor(Duration.ofMillis(1));

    assertThat(said).isCompletedWithValue(Optional.empty());
  }

  @Test
  void aBusyLeaderIsNotVotedOut() {
    keepBusy(List.of(leader));

    assertThat(rig.awaitLeader().metric("term")).isEqualTo(term);
    rig.assertAllHoldEverything();
  }

  @Test
  void aLeaderDoesNotStepDownForBusyFollowersNorCommitOnTheirNotices() {
    followers.forEach(life -> life.loop.pause());
    var waiting = rig.submit(leader);
    var current = leader.replica.awaitCurrent();
    rig.clock.runFor(BUSY);
    assertThat(leader.toldLeading).isTrue();
    assertThat(waiting).isNotDone();
    assertThat(current.getNow(false)).isFalse();

    followers.forEach(life -> life.loop.resume());
    rig.assertAllHoldEverything();
    assertThat(rig.awaitLeader().metric("term")).isEqualTo(term);
  }

  @Test
  void aLoopThatIsStuckIsReplacedAfterTwoSeconds() {
    leader.loop.pause();

    assertThat(isReplacedWithin(Duration.ofSeconds(2).plus(ELECTION))).isTrue();
  }

  @Test
  void aBusyLeaderThatIsThenCutOffIsReplacedAsSoonAsAnyOther() {
    leader.loop.pause();
    rig.clock.runFor(Duration.ofMillis(500));
    rig.isolate(leader.name);

    assertThat(isReplacedWithin(ELECTION)).isTrue();
  }

  @Test
  void followersThatHaveOnlyBeenBusyMissAFrozenLeaderAsSoonAsEver() {
    for (int spell = 0; spell < 4; spell++) {
      followers.forEach(life -> life.loop.pause());
      rig.clock.runFor(Duration.ofMillis(100));
      followers.forEach(life -> life.loop.resume());
      rig.clock.runFor(Duration.ofMillis(300));
    }
    leader.loop.pause();
    leader.bulkLoop.pause();

    assertThat(isReplacedWithin(ELECTION)).isTrue();
  }

  private void keepBusy(List<Life> lives) {
    lives.forEach(life -> life.loop.pause());
    rig.clock.runFor(BUSY);
    lives.forEach(life -> life.loop.resume());
    rig.clock.runFor(ELECTION);
  }

  private boolean isReplacedWithin(Duration limit) {
    return rig.clock.runUntil(() -> followers.stream().anyMatch(life -> life.toldLeading), limit);
  }
}
