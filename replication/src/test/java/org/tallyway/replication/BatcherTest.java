package org.tallyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Tape;

class BatcherTest {
  private final Rig rig = Rig.running(3, 1);
  private final List<List<Integer>> batches = new ArrayList<>();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();

  @Test
  void itemsOfOneTurnShareCommandsUpToTheSizeLimit() {
    Batcher<Integer, Long> batcher = batcher(rig.awaitLeader(), new Batcher.Limits(30, 1, 1, 1000));
    long last = rig.awaitLeader().metric("last_index");
    IntStream.range(0, 5).forEach(batcher::offer);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(batches).containsExactly(List.of(0, 1, 2), List.of(3, 4));
    assertThat(outcomes)
        .containsExactly(new Outcome.Applied<>(last + 1), new Outcome.Applied<>(last + 2));
  }

  @Test
  void aFullQueueRefusesUntilItDrains() {
    Batcher<Integer, Long> batcher = batcher(rig.awaitLeader(), new Batcher.Limits(30, 1, 1, 20));
    assertThat(Stream.of(0, 1, 2).map(batcher::offer)).containsExactly(true, true, false);
    rig.clock.runFor(Duration.ofSeconds(1));
    assertThat(batcher.offer(3)).isTrue();
  }

  @Test
  void itemsLearnThatTheirNodeDoesNotLead() {
    Batcher<Integer, Long> batcher =
        batcher(rig.life(rig.followers().getFirst()), Batcher.Limits.DEFAULT);
    batcher.offer(0);
    rig.clock.settle();
    assertThat(outcomes)
        .containsExactly(new Outcome.NotLeader<>(Optional.of(rig.awaitLeader().name)));
  }

  private Batcher<Integer, Long> batcher(Life node, Batcher.Limits limits) {
    return new Batcher<>(
        node.loop,
        node.replica,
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
