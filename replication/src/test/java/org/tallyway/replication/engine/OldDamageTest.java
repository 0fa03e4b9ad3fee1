package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Tape;

/** Damage to history, which applying commands does not meet. */
class OldDamageTest {
  private final Rig rig = Rig.running(3, 1);

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1", "n2"})
  void aDonorsUnnoticedDamageIsNotCopied(String rotten) {
    rig.commit(20);
    Tape.rot(state(rotten));
    for (int round = 0; round < 3; round++) {
      for (Life life : List.copyOf(rig.lives.values())) {
        if (!life.name.equals(rotten)) {
          long copies = life.metric("copies_total");
          if (round == 0) {
            life.replica.reportDamage("a page fails its checksum");
          } else {
            life.replica.reportFlaw("a page fails its checksum");
          }
          rig.await("a repair", () -> life.metric("copies_total") > copies);
          rig.assertAllHoldEverything();
        }
      }
    }
    assertThat(rig.listed).filteredOn(name -> Tape.isRotten(state(name))).containsOnly(rotten);
  }

  @Test
  void aNodeThatHasMendedItsOwnFilesLendsThemAgain() {
    rig.commit(20);
    rig.lives.values().forEach(life -> life.replica.reportFlaw("an old record fails its checksum"));
    rig.clock.runFor(Duration.ofSeconds(2));

    rig.life("n0").replica.reportMended();

    rig.await(
        "repairs",
        () -> rig.lives.values().stream().allMatch(life -> life.replica.flaw().isEmpty()));
    rig.assertAllHoldEverything();
  }

  @Test
  void aFlawedNodeKeepsItsVoteAndItsFilesWhileNoPeerHasSoundOnes() {
    Life flawed = rig.life(rig.followers().getFirst());
    rig.kill(rig.followers().getLast());
    Tape.rot(state(rig.awaitLeader().name));
    notice(flawed);
    rig.commit(600);
    assertThat(flawed.replica.flaw()).isPresent();
    assertThat(flawed.metric("copies_total")).isZero();
  }

  @Test
  void damageThatEveryNodeHasStopsNothingIsNotCopiedRoundAndIsReported() {
    rig.commit(20);
    rig.lives.values().forEach(this::notice);
    rig.clock.runFor(Duration.ofSeconds(2));
    for (int second = 0; second < 20; second++) {
      rig.lives.values().forEach(this::notice);
      rig.commit(5);
      rig.clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(rig.lives.values())
        .allMatch(life -> life.replica.serving() && life.replica.flaw().isPresent())
        .allMatch(life -> life.metric("copied_bytes_total") == 0);

    rig.kill("n0");
    rig.wipe("n0");
    Life emptied = rig.start("n0");
    rig.assertAllHoldEverything();
    assertThat(emptied.replica.flaw()).isPresent();
  }

  @Test
  void oneNodeRestoredFromASoundBackupMendsTheOthers() {
    rig.commit(20);
    rig.clock.runFor(Duration.ofSeconds(1));
    Path backup = rig.backUp("n0");
    rig.lives.values().forEach(this::notice);
    rig.clock.runFor(Duration.ofSeconds(2));
    rig.commit(5);
    rig.kill("n0");
    rig.restore("n0", backup);
    rig.start("n0");

    rig.await("repairs", () -> rig.listed.stream().noneMatch(name -> Tape.isRotten(state(name))));
    rig.assertAllHoldEverything();
    assertThat(rig.lives.values()).allMatch(life -> life.replica.flaw().isEmpty());
  }

  @Test
  void nodesThatAllReopenTheirFilesAmidCommandsLoseNothingAndCopyNothing() {
    rig.commit(20);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.commit(5);
    List<Tape> before = rig.lives.values().stream().map(Life::tape).toList();
    var _ = rig.submit(rig.awaitLeader());

    rig.lives.values().forEach(life -> life.loop.execute(life.replica::reopen));
    rig.clock.runFor(Duration.ofSeconds(1));

    rig.assertAllHoldEverything();
    assertThat(rig.lives.values())
        .noneMatch(life -> before.contains(life.tape()))
        .allMatch(life -> life.metric("copied_bytes_total") == 0);
  }

  private void notice(Life life) {
    Tape.rot(state(life.name));
    life.replica.reportFlaw("an old record fails its checksum");
  }

  private Path state(String name) {
    return new StateDirectories(rig.dataDir(name)).live();
  }
}
