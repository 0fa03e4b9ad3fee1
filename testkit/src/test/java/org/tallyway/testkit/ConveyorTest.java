package org.tallyway.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.flow.Conveyor;

class ConveyorTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final List<Long> waitsMicros = new ArrayList<>();
  private int inFlight;
  private int mostInFlight;

  @ParameterizedTest
  @CsvSource({
    // Round trip, spaced limit; the most in flight, and the range of the longest wait to leave.
    "30, 0, 4, 29000, 30000",
    "30, 32, 18, 1000, 2000",
    "1, 32, 4, 0, 1000",
    "300, 32, 32, 200000, 300000"
  })
  void spacingShortensTheWaitOverALongWayOnly(
      int roundTripMillis, int spacedLimit, int most, long leastMicros, long mostMicros) {
    var conveyor =
        new Conveyor<Long>(
                loop,
                10_000,
                4,
                (batch, returned) -> {
                  waitsMicros.add((loop.nanoTime() - batch.getFirst()) / 1000);
                  mostInFlight = Math.max(mostInFlight, ++inFlight);
                  loop.schedule(
                      Duration.ofMillis(roundTripMillis),
                      () -> {
                        inFlight--;
                        returned.run();
                      });
                })
            .spacedUpTo(spacedLimit);
    loop.every(Duration.ofNanos(100_000), () -> conveyor.add(loop.nanoTime()));
    clock.runFor(Duration.ofSeconds(1));

    assertThat(mostInFlight).isBetween(4, most);
    assertThat(waitsMicros.stream().mapToLong(wait -> wait).max().orElseThrow())
        .isBetween(leastMicros, mostMicros);
  }
}
