package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.testkit.SimulatedClock;

class TimeoutsTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final Timeouts timeouts = new Timeouts(loop);

  private final class Call extends Timeouts.Entry {
    final List<Long> lateNanos = new ArrayList<>();
    final long dueAt;
    Runnable then = () -> {};

    Call(Duration limit) {
      dueAt = loop.nanoTime() + limit.toNanos();
      timeouts.start(this, limit);
    }

    @Override
    protected void timedOut() {
      lateNanos.add(loop.nanoTime() - dueAt);
      then.run();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachCallThatIsNotEndedTimesOutOnceAndOnTime(long seed) {
    var random = new SplittableRandom(seed);
    List<Call> left = new ArrayList<>();
    List<Call> ended = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      left.add(new Call(Duration.ofMillis(random.nextInt(3000))));
      int chosen = random.nextInt(2 * left.size());
      if (chosen < left.size() && left.get(chosen).lateNanos.isEmpty()) {
        ended.add(left.remove(chosen));
        ended.getLast().cancelTimeout();
      }
      clock.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
    }
    clock.runFor(Duration.ofSeconds(4));

    assertThat(ended).isNotEmpty().allMatch(call -> call.lateNanos.isEmpty());
    assertThat(left)
        .allSatisfy(
            call ->
                assertThat(call.lateNanos)
                    .singleElement()
                    .matches(late -> late >= 0 && late <= 1_000_000));
  }

  @Test
  void aCallThatAnothersTimeOutEndsDoesNotTimeOutToo() {
    var first = new Call(Duration.ofSeconds(1));
    var second = new Call(Duration.ofSeconds(1));
    first.then = second::cancelTimeout;

    clock.runFor(Duration.ofSeconds(2));

    assertThat(first.lateNanos).hasSize(1);
    assertThat(second.lateNanos).isEmpty();
  }
}
