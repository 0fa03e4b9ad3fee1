package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RivalsTest {
  @Test
  void eachWageIsPaidOnceHoweverItsReleasesAndReissuesRace() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 9)
            .parallel()
            .mapToObj(seed -> Simulation.runWithRivals(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --rivals --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "rival over_ref", "rival already_replaced", "rival not_replaceable", "rival cancelled");
  }
}
