package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

class RidersTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final Map<String, Long> submittedAtMs = new HashMap<>();
  private final long start = clock.nanoTime();
  private final Riders<String> riders =
      new Riders<>(
          loop,
          call -> submittedAtMs.put(call, Duration.ofNanos(clock.nanoTime() - start).toMillis()));

  private void at(int millis, String call, int bytes, boolean urgent) {
    loop.schedule(Duration.ofMillis(millis), () -> riders.add(call, bytes, urgent));
  }

  @Test
  void aLonePaymentsClaimAndSettlementWaitForNothing() {
    at(0, "claim", 1, false);
    at(1, "settlement", 1, false);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(submittedAtMs).isEqualTo(Map.of("claim", 0L, "settlement", 1L));
  }

  @Test
  void besideTheLogsBeatOnlyAFullLoadMakesARoundOfItsOwn() {
    for (int millis = 0; millis <= 100; millis += 5) {
      at(millis, "claim " + millis, 1, true);
    }
    at(81, "hold", 1, false);
    at(91, "file", Riders.FULL_BYTES, false);
    at(101, "last", 1, false);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(submittedAtMs)
        .containsAllEntriesOf(Map.of("hold", 85L, "file", 91L, "claim 95", 95L, "last", 125L));
  }

  @Test
  void aSettlementWaitsForTheNextClaimOfALaneWithALongerGap() {
    for (int millis = 0; millis <= 100; millis += 20) {
      at(millis, "claim " + millis, 1, true);
    }
    at(81, "settlement", 1, false);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(submittedAtMs).containsEntry("settlement", 100L);
  }

  @Test
  void aStreamOfOtherCallsMakesARoundForEachGapAndNoneWaitsLonger() {
    IntStream.range(0, 800).forEach(millis -> at(millis, "" + millis, 1, false));
    clock.runFor(Duration.ofSeconds(1));
    assertThat(Set.copyOf(submittedAtMs.values())).hasSizeBetween(100, 106);
    assertThat(submittedAtMs)
        .hasSize(800)
        .allSatisfy(
            (call, at) ->
                assertThat(at - Long.parseLong(call)).isBetween(0L, Riders.GAP.toMillis()));
  }
}
