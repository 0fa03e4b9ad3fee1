package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** A machine that must read its disk before it can apply a command. */
class PreparingTest {
  private final Rig rig = Rig.running(3, 1);
  private final Life slow = rig.life(rig.followers().getFirst());
  private final Map<Long, CompletableFuture<Void>> reads = new TreeMap<>();

  PreparingTest() {
    slow.tape().reads = number -> reads.computeIfAbsent(number, _ -> new CompletableFuture<>());
  }

  @Test
  void commandsWaitInOrderForTheirReadsWhichOverlap() {
    rig.commit(20);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(slow.tape().numbers()).isEmpty();

    List.copyOf(reads.values()).getFirst().complete(null);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(reads).hasSize(20);
    List.copyOf(reads.values()).getLast().complete(null);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(slow.tape().numbers()).hasSize(1);

    slow.tape().reads = _ -> CompletableFuture.completedFuture(null);
    reads.values().forEach(read -> read.complete(null));
    rig.assertAllHoldEverything();
  }

  @Test
  void aReadThatNeverEndsDoesNotHoldUpTheMachineThatReplacesIt() {
    rig.commit(5);

    slow.replica.reportDamage("a test says so");

    rig.assertAllHoldEverything();
  }
}
