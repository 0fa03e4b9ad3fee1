package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.SigningKey;

class PinnerTest {
  @Test
  void aPinningOutlastsAnOlderWatchsMinuteAndEndsWithinTwo() {
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    var watch = SigningKey.generate(new SplittableRandom(1)).publicKey();

    assertThat(Instant.ofEpochMilli(Pinner.pinning(watch, now.toEpochMilli()).untilUtcMs()))
        .isBetween(now.plusSeconds(70), now.plusSeconds(120));
  }
}
