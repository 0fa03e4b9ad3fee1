package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.simulator.checks.Clearances;

/** Limits and approvals hold under faults, and their check can fail. */
class BrakesTest {
  private static final int SEEDS = 8;

  @Test
  void nothingPassesALimitOrLeavesUnapprovedUnderFaults() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runWithBrakes(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --brakes --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "over a limit",
            "over a limit in a batch",
            "an approval failed",
            "refused as batch_closed",
            "approved batch cancelled",
            "open batch cancelled",
            "issued by an added lane");
  }

  @Test
  void limitsThatAreNotKeptAreCaught() {
    assertCaught(body -> body.replace(Clearances.LIMITED + "\",\"per_", "USD\",\"per_"));
  }

  @Test
  void aBatchThatLeavesUnapprovedIsCaught() {
    assertCaught(body -> body.replaceFirst(",\"batch\":\"\\w+\"", ""));
  }

  private static void assertCaught(UnaryOperator<String> change) {
    var defect =
        new Simulation.Braking() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return DefectsTest.around(
                client,
                (request, done) ->
                    client.send(
                        Set.of("/v1/limits", "/v1/payouts").contains(request.path())
                            ? request.withBody(
                                "application/json",
                                change
                                    .apply(new String(request.body(), StandardCharsets.UTF_8))
                                    .getBytes(StandardCharsets.UTF_8))
                            : request,
                        done));
          }
        };

    assertThat(Simulation.runPlanted(1, defect, Duration.ofSeconds(10), _ -> {}).breaches())
        .extracting(Journal.Breach::promise)
        .contains(Promise.BRAKES_HOLD);
  }
}
