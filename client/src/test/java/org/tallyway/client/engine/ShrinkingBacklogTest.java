package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A lane that takes 100 items in a tenth of a second, behind a backlog that is past its grace. */
class ShrinkingBacklogTest {
  private static final int PACE = 100;

  private final Overload overload = new Overload(0);
  private long now;
  private int waiting = 20_000;
  private int refused;

  @Test
  void aFaultRefusesNothing() {
    run(14, 50, PACE);
    run(4, 50, 0);
    run(20, 50, PACE);

    assertThat(refused).isZero();
  }

  @Test
  void aFaultGivesAnOverloadNoNewGrace() {
    run(20, 200, PACE);
    int before = waiting;

    run(4, 200, 0);
    run(4, 200, PACE);

    assertThat(refused).isPositive();
    assertThat(waiting).isLessThanOrEqualTo(before + 10 * PACE);
  }

  private void run(int seconds, int offered, int taken) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      for (int call = 0; call < offered; call++) {
        if (overload.refuses(waiting)) {
          refused++;
        } else {
          waiting++;
        }
      }
      waiting -= taken;
      overload.left(taken);
      now += Duration.ofMillis(100).toNanos();
      overload.review(waiting, now);
    }
  }
}
