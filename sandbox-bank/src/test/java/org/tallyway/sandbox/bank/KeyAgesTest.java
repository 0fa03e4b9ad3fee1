package org.tallyway.sandbox.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyAgesTest {
  private static final int KEYS = 600_000;

  @Test
  void theNewestQuarterOfAMillionKeysHaveTheirOwnAgesAndTheOldestAreForgotten() {
    var random = new SplittableRandom(1);
    List<AttemptId> keys =
        IntStream.range(0, KEYS)
            .mapToObj(n -> new AttemptId("TW000000-0-" + n, random.nextLong()))
            .toList();
    var ages = new KeyAges();
    IntStream.range(0, KEYS).forEach(n -> ages.begin(keys.get(n), nanos(n)));

    assertThat(
            IntStream.range(KEYS - 250_000, KEYS)
                .filter(n -> ages.of(keys.get(n), nanos(KEYS)) != KEYS - n))
        .isEmpty();
    assertThat(ages.of(keys.getFirst(), nanos(KEYS))).isEqualTo(KeyAges.UNKNOWN);

    AttemptId old = keys.get(KEYS - 250_000);
    ages.begin(old, nanos(KEYS));
    assertThat(ages.of(old, nanos(KEYS + 3))).isEqualTo(3);
  }

  private static long nanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
