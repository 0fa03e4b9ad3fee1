package org.tallyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.memory.MemoryGroup;
import org.tallyway.replication.rig.Tape;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.runtime.Loop;
import org.tallyway.testkit.SimulatedClock;

class BatcherTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final MemoryGroup group = new MemoryGroup(loop);
  private final List<List<Integer>> batches = new ArrayList<>();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();

  @Test
  void itemsOfOneTurnShareCommandsUpToTheSizeLimit() {
    Batcher<Integer, Long> batcher = batcher(new Batcher.Limits(30, 1, 1000));
    IntStream.range(0, 5).forEach(batcher::offer);
    clock.settle();
    assertThat(batches).containsExactly(List.of(0, 1, 2), List.of(3, 4));
    assertThat(outcomes).containsExactly(new Outcome.Applied<>(1L), new Outcome.Applied<>(2L));
  }

  @Test
  void aFullQueueRefusesUntilItDrains() {
    Batcher<Integer, Long> batcher = batcher(new Batcher.Limits(30, 1, 20));
    assertThat(Stream.of(0, 1, 2).map(batcher::offer)).containsExactly(true, true, false);
    clock.settle();
    assertThat(batcher.offer(3)).isTrue();
  }

  @Test
  void itemsLearnThatThereIsNoLeader() {
    Batcher<Integer, Long> batcher = batcher(Batcher.Limits.DEFAULT);
    group.depose();
    batcher.offer(0);
    clock.settle();
    assertThat(outcomes).containsExactly(new Outcome.NotLeader<>(Optional.empty()));
  }

  private Batcher<Integer, Long> batcher(Batcher.Limits limits) {
    Replica<Long> replica =
        group
            .seat("a", Worlds.memoryDirectory())
            .open(directory -> new Tape(directory, loop, (_, _) -> {}), Replica.Listener.NONE);
    clock.settle();
    return new Batcher<>(
        loop,
        replica,
        limits,
        new Batcher.Codec<>() {
          @Override
          public int size(Integer item) {
            return 10;
          }

          @Override
          public byte[] encode(List<Integer> items) {
            return Tape.command(items.size(), Long.BYTES);
          }

          @Override
          public void complete(List<Integer> items, Outcome<Long> outcome) {
            batches.add(items);
            outcomes.add(outcome);
          }
        });
  }
}
