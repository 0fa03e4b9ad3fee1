package org.tallyway.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.pack.BeingFetched;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.testkit.SimulatedClock;

class ColdListTest {
  private static final int BATCH = 256;
  private static final int BATCHES = 600;

  private final PackedLane packed = new PackedLane(new SimulatedClock(), 1);

  @Test
  void aListOfReceiptsIsAnsweredThoughItsBatchesCannotAllBeHeldAtOnce() {
    for (int window = 0; window <= BATCHES / 100; window++) {
      packed.lane.fill(window < BATCHES / 100 ? 100 * BATCH : 1, 30);
      packed.lane.seal();
    }
    packed.pack();
    packed.dropLocalCopies();
    List<Long> slots =
        LongStream.range(0, BATCHES)
            .map(i -> Windows.firstSlot(i / 100) + i % 100 * BATCH)
            .boxed()
            .toList();

    Optional<List<Long>> read =
        readEach(
            slots,
            slot ->
                Leaf.at(packed.lane.archive.entries(slot, BATCH).getFirst().leaf(), slot).slot());

    assertThat(read).contains(slots);
    assertThat(packed.store.gets()).isEqualTo(2 * BATCHES);
  }

  @Test
  void aThousandBlocksOfAnotherOwnerAreFetchedSideBySide() {
    List<Integer> blocks = IntStream.range(0, 1000).boxed().toList();
    Set<Integer> arrived = new HashSet<>();

    Optional<List<Integer>> read =
        readEach(
            blocks,
            block -> {
              if (arrived.contains(block)) {
                return block;
              }
              var coming = new CompletableFuture<Boolean>();
              packed.loop.schedule(PackedLane.REQUEST, () -> coming.complete(arrived.add(block)));
              throw new BeingFetched(coming);
            });

    assertThat(read).contains(blocks);
    assertThat(Duration.ofNanos(packed.clock.nanoTime()))
        .isLessThan(PackedLane.REQUEST.multipliedBy(9));
  }

  @Test
  void aListEndsUnansweredIfAnItemNeverComes() {
    Function<Integer, Integer> read =
        item -> {
          if (item == 700) {
            throw new BeingFetched(completedFuture(true));
          }
          return item;
        };
    assertThat(readEach(IntStream.range(0, 1000).boxed().toList(), read)).isEmpty();
  }

  private <T> Optional<List<T>> readEach(List<T> items, Function<T, T> read) {
    return packed.clock.await(
        ColdRead.RECEIPTS.run(() -> Optional.of(NotFetched.each(items, read)), packed.loop));
  }
}
