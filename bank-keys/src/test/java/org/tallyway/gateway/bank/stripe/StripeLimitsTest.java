package org.tallyway.gateway.bank.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripeLimitsTest {
  @Test
  void aFewGatewaysShareTheTransfersThatMayBeOut() {
    IntStream.rangeClosed(1, 36).forEach(StripeLimitsTest::assertWithinTheLimit);
  }

  /** Expected to fail: each of 19 gateways has one place, and a lane works through seven. */
  @Test
  void theGatewaysOfOneLaneCanUseMostPlaces() {
    assertThatThrownBy(() -> assertThat(7 * StripeLimits.transfersAtOnce(19)).isGreaterThan(25))
        .isInstanceOf(AssertionError.class);
  }

  private static void assertWithinTheLimit(int gateways) {
    assertThat(gateways * StripeLimits.transfersAtOnce(gateways)).isBetween(1, 36);
  }
}
