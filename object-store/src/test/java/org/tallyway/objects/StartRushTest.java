package org.tallyway.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.testkit.SimulatedClock;

class StartRushTest {
  private static final int PROCESSORS = 8;

  private final SimulatedClock clock = new SimulatedClock();
  private long usedNanos;
  private final CompletableFuture<Void> end =
      StartRush.end(clock.newLoop(), () -> usedNanos, PROCESSORS);

  @Test
  void itOutlastsALullAndEndsOnceTheNodeIsCalm() {
    use(6, Duration.ofSeconds(3));
    use(1, Duration.ofMillis(1500));
    use(6, Duration.ofSeconds(3));
    use(1, Duration.ofMillis(1500));
    assertThat(end).isNotDone();

    use(1, Duration.ofSeconds(1));
    assertThat(end).isDone();
  }

  @Test
  void aNodeThatStaysBusyGetsToItsOtherWorkAllTheSame() {
    use(PROCESSORS, StartRush.LONGEST.minusSeconds(1));
    assertThat(end).isNotDone();

    use(PROCESSORS, Duration.ofSeconds(2));
    assertThat(end).isDone();
  }

  private void use(int processors, Duration time) {
    Duration step = Duration.ofMillis(100);
    for (long i = 0; i < time.dividedBy(step); i++) {
      usedNanos += processors * step.toNanos();
      clock.runFor(step);
    }
  }
}
