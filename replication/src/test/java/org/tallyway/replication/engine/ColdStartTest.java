package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** A group of five after a power cut, with replicas that are slow or stay away. */
class ColdStartTest {
  private static final Duration LONG = Duration.ofSeconds(10);

  private final Rig rig = Rig.running(5, 1);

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

  private boolean electsWithin(Duration time) {
    return rig.clock.runUntil(() -> !rig.leaders().isEmpty(), time);
  }
}
