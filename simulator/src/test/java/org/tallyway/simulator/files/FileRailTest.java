package org.tallyway.simulator.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.simulator.Simulation;

class FileRailTest {
  @Test
  void eachWageIsPaidOnceThroughFilesWhateverFails() {
    List<Simulation.Result> results =
        LongStream.of(1, 2, 3, 5, 6, 8, 52, 2)
            .parallel()
            .mapToObj(seed -> Simulation.runWithFiles(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --files --trace", result.seed())
                    .isEmpty());
    assertThat(results.getLast()).as("the same seed again").isEqualTo(results.get(1));
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "files are fetched",
            "files leave by an outbox",
            "a filed payout was paid",
            "a filed payout was rejected",
            "a filed payout was recalled",
            "a filed payout was returned");
  }
}
