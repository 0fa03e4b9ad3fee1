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

  /**
   * Expected to fail: gateways do not talk to each other, so each keeps a share of at least one.
   */
  @Test
  void threeHundredGatewaysShareThemToo() {
    assertThatThrownBy(() -> assertWithinTheLimit(300)).isInstanceOf(AssertionError.class);
  }

  private static void assertWithinTheLimit(int gateways) {
    assertThat(gateways * StripeLimits.transfersAtOnce(gateways)).isBetween(1, 36);
  }
}
