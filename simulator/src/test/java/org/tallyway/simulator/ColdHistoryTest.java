package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ColdHistoryTest {
  private static final int FIXED_SEEDS = 6;

  @Test
  void everyPromiseHoldsWhileHistoryIsOnlyInStoresThatFail() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, FIXED_SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runWithColdHistory(seed, _ -> {}))
            .toList();

    for (Simulation.Result result : results) {
      assertThat(result.breaches())
          .as("scripts/simulate %d --cold --trace", result.seed())
          .isEmpty();
    }
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains("a log reads dropped history", "a watch reads dropped history");
  }
}
