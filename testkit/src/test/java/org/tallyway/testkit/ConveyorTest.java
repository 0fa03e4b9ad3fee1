package org.tallyway.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Pace;

class ConveyorTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final List<Long> waitsMicros = new ArrayList<>();
  private int inFlight;
  private int mostInFlight;

  private final List<Integer> sizes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 200", "4, 50"})
  void aBusyConveyorKeepsItsPace(int beats, int rounds) {
    Conveyor<Long> conveyor = paced(beats);
    loop.every(Duration.ofNanos(100_000), () -> conveyor.add(loop.nanoTime()));
    clock.runFor(Duration.ofSeconds(1));

    assertThat(sizes).hasSizeBetween(rounds, rounds + 2);
    assertThat(Collections.max(waitsMicros)).isLessThanOrEqualTo(5000L * beats + 1100);
  }

  @ParameterizedTest
  @CsvSource({"200, 700", "1400, 1900", "2100, 2900"})
  void whatTwoLoopsReadOnOneBeatLeavesTogetherAsTheSecondBringsIt(
      long firstMicros, long secondMicros) {
    Conveyor<Long> conveyor = paced(1);
    for (int beat = 0; beat < 20; beat++) {
      for (long micros : List.of(firstMicros, secondMicros)) {
        loop.schedule(
            Pace.BEAT.multipliedBy(beat).plusNanos(1000 * micros),
            () -> IntStream.range(0, 15).forEach(_ -> conveyor.add(loop.nanoTime())));
      }
    }
    clock.runFor(Duration.ofSeconds(1));

    assertThat(sizes.subList(4, sizes.size())).containsOnly(30);
    assertThat(waitsMicros.subList(4, sizes.size())).containsOnly(secondMicros - firstMicros);
  }

  @Test
  void neitherAnItemAfterAQuietGapNorAFullBatchWaits() {
    Conveyor<Long> conveyor = paced(1);
    for (int round = 0; round < 10; round++) {
      for (int count : List.of(1, 256)) {
        IntStream.range(0, count).forEach(_ -> conveyor.add(loop.nanoTime()));
        clock.settle();
      }
      clock.runFor(Duration.ofNanos(5_300_000));
    }

    assertThat(waitsMicros).hasSize(20).containsOnly(0L);
  }

  private Conveyor<Long> paced(int beats) {
    return new Conveyor<Long>(
            loop,
            10_000,
            1,
            (batch, returned) -> {
              waitsMicros.add((loop.nanoTime() - batch.getFirst()) / 1000);
              sizes.add(batch.size());
              returned.run();
            })
        .at(new Pace(() -> beats, 256));
  }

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
    feedSpaced(roundTripMillis, spacedLimit);
    clock.runFor(Duration.ofSeconds(1));

    assertThat(mostInFlight).isBetween(4, most);
    assertThat(waitsMicros.stream().mapToLong(wait -> wait).max().orElseThrow())
        .isBetween(leastMicros, mostMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 600})
  void batchesSpreadOverATripThatOutlastsTheirSpacing(int roundTripMillis) {
    feedSpaced(roundTripMillis, 32);
    clock.runFor(Duration.ofSeconds(3));
    waitsMicros.clear();
    clock.runFor(Duration.ofSeconds(3));

    assertThat(waitsMicros).isNotEmpty().allMatch(wait -> wait < roundTripMillis * 1000L / 10);
  }

  private void feedSpaced(int roundTripMillis, int spacedLimit) {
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
  }
}
