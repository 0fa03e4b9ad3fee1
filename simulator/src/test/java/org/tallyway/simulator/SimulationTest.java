package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int FIXED_SEEDS = 30;
  private static final int MOST_SEEDS = 300;
  private static final int SITE_SEEDS = 6;
  private static final int KEYED_SEEDS = 10;

  /**
   * Which seed reaches a rare event changes with the product's timing. So the seeds go on in order
   * until each event has been reached, and the promises must hold on every one.
   */
  @Test
  void everyPromiseHoldsOnTheFixedSeeds() {
    Set<String> unreached =
        new TreeSet<>(
            List.of(
                "executed",
                "answer AlreadySpent",
                "answer Cancelled",
                "crashed",
                "cut",
                "replaced a disk",
                "resumed a shard",
                "ruled EXECUTED",
                "forged",
                "outcome paid",
                "outcome cancelled",
                "outcome not_sent",
                "decoys",
                "listed without a receipt"));
    for (int first = 1; first < MOST_SEEDS && !unreached.isEmpty(); first += FIXED_SEEDS) {
      List<Simulation.Result> results =
          LongStream.range(first, first + FIXED_SEEDS)
              .parallel()
              .mapToObj(Simulation::run)
              .toList();

      assertThat(results)
          .allSatisfy(
              result ->
                  assertThat(result.breaches())
                      .as("scripts/simulate %d --trace", result.seed())
                      .isEmpty());
      results.forEach(result -> unreached.removeAll(result.counts().keySet()));
    }
    assertThat(unreached).as("events that no seed reached").isEmpty();
  }

  @Test
  void everyPromiseHoldsAtABankWithKeys() {
    assertThat(
            LongStream.rangeClosed(1, KEYED_SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.runWithKeys(seed, _ -> {})))
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --keys --trace", result.seed())
                    .isEmpty());
  }

  @Test
  void aSiteThatIsPutBackToSnapshotsPaysNothingAgain() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, SITE_SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runRollingBackASite(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --site --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains("fault ROLLBACK_OF_SITE", "resumed a shard");
  }

  @Test
  void aSeedReplaysExactlyAndNoOtherGoesAlike() {
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();

    Simulation.Result result = Simulation.run(2, first::add);
    assertThat(Simulation.run(3).digest()).isNotEqualTo(result.digest());

    assertThat(Simulation.run(2, second::add)).isEqualTo(result);
    assertThat(second).isEqualTo(first).hasSizeGreaterThan(100);
  }
}
