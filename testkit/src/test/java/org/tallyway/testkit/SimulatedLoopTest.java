package org.tallyway.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Loop;

class SimulatedLoopTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final List<String> ran = new ArrayList<>();

  @Test
  void tasksRunByTimeThenByOrderUnlessCancelled() {
    loop.schedule(SECOND, () -> ran.add("late"));
    loop.schedule(SECOND, () -> ran.add("cancelled")).cancel();
    loop.execute(() -> ran.add("first"));
    loop.execute(() -> ran.add("second"));

    clock.runFor(SECOND);

    assertThat(ran).containsExactly("first", "second", "late");
  }

  @Test
  void aPausedLoopRunsNoBacklogOfARepeatingTaskAndACrashedOneRunsNothing() {
    Loop.Timer ticks =
        loop.every(SECOND, () -> ran.add("at " + loop.nanoTime() / SECOND.toNanos()));
    loop.pause();
    clock.runFor(SECOND.multipliedBy(10));
    loop.resume();
    clock.runFor(SECOND);
    ticks.cancel();
    clock.runFor(SECOND);
    loop.execute(() -> ran.add("after the crash"));
    loop.crash();
    clock.settle();

    assertThat(ran).containsExactly("at 10", "at 11");
  }
}
