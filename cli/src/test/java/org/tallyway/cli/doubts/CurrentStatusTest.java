package org.tallyway.cli.doubts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A status is its height here, and a node at zero does not answer. */
class CurrentStatusTest {
  private final long[] heights = new long[7];
  private final CurrentStatus<Long> search =
      new CurrentStatus<>(IntStream.range(0, 7).mapToObj(this::node).toList(), height -> height);

  @Test
  void risingStatusesOfNodesThatAreBehindCountForNothing() {
    show(10, 10, 10, 90, 90, 90, 90);
    assertThat(search.poll()).isEmpty();
    show(11, 12, 13, 90, 90, 90, 90);
    assertThat(search.poll()).isEmpty();
    show(14, 14, 14, 90, 91, 90, 90);
    assertThat(search.poll()).contains(91L);
  }

  @Test
  void fewerThanAQuorumAreNeverBelieved() {
    for (int height = 10; height < 14; height++) {
      show(height, height, height, 0, 0, 0, 0);
      assertThat(search.poll()).isEmpty();
    }
  }

  private void show(long... now) {
    System.arraycopy(now, 0, heights, 0, now.length);
  }

  private Supplier<CompletableFuture<Long>> node(int seat) {
    return () ->
        heights[seat] == 0
            ? CompletableFuture.failedFuture(new IllegalStateException("no answer"))
            : CompletableFuture.completedFuture(heights[seat]);
  }
}
