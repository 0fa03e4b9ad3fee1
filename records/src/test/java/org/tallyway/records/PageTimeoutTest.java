package org.tallyway.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageTimeoutTest {
  private static final Duration QUICK = Duration.ofMillis(20);

  private final PageTimeout timeout = new PageTimeout();

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 25})
  void onceASlowPageHasComeNoneAsSlowIsGivenUp(int seconds) {
    Duration slow = Duration.ofSeconds(seconds);
    for (int tries = 0; tries < 5 && timeout.next().compareTo(slow) < 0; tries++) {
      timeout.missed();
    }

    for (int page = 0; page < 20; page++) {
      assertThat(timeout.next()).isGreaterThanOrEqualTo(slow);
      timeout.answeredAfter(slow);
    }
  }

  @Test
  void whereThePagesAreQuickAgainTwoFrozenReplicasCostTwoSecondsEach() {
    timeout.answeredAfter(Duration.ofSeconds(20));
    for (int page = 0; page < 10; page++) {
      timeout.answeredAfter(QUICK);
    }

    assertThat(timeout.next()).hasSeconds(2);
    timeout.missed();
    assertThat(timeout.next()).hasSeconds(2);
  }
}
