package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.world.Tuning;

/** A follower returns after 10 s, in which the others have committed 200 commands a second. */
class CatchUpPaceTest {
  private final Rig rig = new Rig(3, 1);
  private final Life leader;
  private final Life returning;

  CatchUpPaceTest() {
    rig.tunings =
        () ->
            new Tuning(
                Duration.ofMillis(300),
                1 << 20,
                2,
                64 << 10,
                64 << 20,
                1 << 20,
                Duration.ofSeconds(10),
                1 << 20);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    leader = rig.awaitLeader();
    returning = rig.life(rig.followers().getFirst());
    rig.isolate(returning.name);
    submitFor(10_000, 5);
    rig.heal();
  }

  @Test
  void besideALoadItIsSentThreeEntriesForEachNewOne() {
    submitFor(1000, 5);
    assertThat(lag()).isBetween(1400L, 1800L);

    submitFor(4500, 5);
    assertThat(lag()).isLessThan(10);
  }

  @Test
  void aLighterLoadDoesNotHoldItBackForLonger() {
    submitFor(5500, 50);

    assertThat(lag()).isLessThan(10);
  }

  @Test
  void itIsSentAllAtOnceWhenTheGroupNeedsIt() {
    submitFor(500, 5);
    rig.followers().stream().filter(name -> !name.equals(returning.name)).forEach(rig::kill);
    long before = rig.confirmed.lastKey();

    submitFor(250, 5);

    assertThat(rig.confirmed.lastKey()).isGreaterThan(before + 40);
    assertThat(rig.leaders()).containsExactly(leader);
  }

  private void submitFor(int millis, int gapMillis) {
    for (int i = 0; i < millis / gapMillis; i++) {
      var _ = rig.submit(leader);
      rig.clock.runFor(Duration.ofMillis(gapMillis));
    }
  }

  private long lag() {
    return leader.tape().appliedIndex() - returning.tape().appliedIndex();
  }
}
