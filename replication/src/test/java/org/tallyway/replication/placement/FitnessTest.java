package org.tallyway.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

class FitnessTest {
  private static final Optional<String> WHY = Optional.of("It lacks a key.");

  private final Rig rig = Rig.running(3, 1);
  private final Life first = rig.awaitLeader();

  @Test
  void aQuietLeaderWhoseDiskStallsHandsOver() {
    first.syncTime = Duration.ofHours(1);
    rig.commit(1);
    rig.clock.runFor(Duration.ofSeconds(3));

    assertThat(rig.awaitLeader()).isNotEqualTo(first);
    rig.commit(5);
  }

  @Test
  void anUnfitLeaderHandsOverToTheOneVoterThatIsFit() {
    List<String> followers = rig.followers();
    rig.life(followers.getFirst()).replica.setUnfit(WHY);
    rig.clock.runFor(Duration.ofMillis(300));
    first.replica.setUnfit(WHY);
    rig.clock.runFor(Duration.ofSeconds(1));

    assertThat(rig.awaitLeader().name).isEqualTo(followers.getLast());
    assertThat(rig.life(followers.getFirst()).metric("elections_won_total")).isZero();
  }

  @Test
  void withNoFitVoterTheLeadStaysUntilThereIsOne() {
    List<String> followers = rig.followers();
    followers.forEach(name -> rig.life(name).replica.setUnfit(WHY));
    rig.clock.runFor(Duration.ofMillis(300));
    first.replica.setUnfit(WHY);
    long term = first.metric("term");
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(first.metric("term")).isEqualTo(term);
    rig.commit(1);

    rig.life(followers.getFirst()).replica.setUnfit(Optional.empty());
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(rig.awaitLeader().name).isEqualTo(followers.getFirst());
  }
}
