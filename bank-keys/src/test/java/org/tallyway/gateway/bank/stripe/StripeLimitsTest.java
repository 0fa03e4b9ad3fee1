package org.tallyway.gateway.bank.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripeLimitsTest {
  @Test
  void aFewGatewaysShareTheTransfersThatMayBeOut() {
    IntStream.rangeClosed(1, 7).forEach(StripeLimitsTest::assertWithinTheLimit);
  }

  @Test
  void theGatewaysOfOneLaneCanUseMostPlaces() {
    assertThat(7 * StripeLimits.transfersAtOnce(19)).isGreaterThan(25);
  }

  @Test
  void soTheyCanThoughTheirWorkComesToOneLoopOfEach() {
    for (int gateways : new int[] {5, 7, 8, 19, 300}) {
      assertThat(Math.min(gateways, 7) * StripeLimits.transfersOnLoop(gateways, 8))
          .isGreaterThan(25);
    }
  }

  private static void assertWithinTheLimit(int gateways) {
    assertThat(gateways * StripeLimits.transfersAtOnce(gateways)).isBetween(1, 36);
  }
}
