package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.receipt.Receipt;

/**
 * The log presents cash-outs again that are on their way to a bank with keys. Time is simulated.
 */
class InFlightTest {
  private static final int PAYOUTS = 100;

  private final KeyedSide keyed = new KeyedSide(Duration.ofDays(1), Double.POSITIVE_INFINITY);
  private final PaymentSide side = keyed.side;
  private final List<Receipt> batch = keyed.issue(PAYOUTS, "A1");

  @Test
  void whatAWorkingGatewayHasIsWaitedForWithoutAWordToItsBank() {
    sendToABankThatTakes(3000);
    long requests = requestsAtTheBank();

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(3200);
    // The gateways may have listed the returns meanwhile.
    assertThat(requestsAtTheBank() - requests).isLessThanOrEqualTo(PaymentSide.GATEWAYS);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void whatALostGatewayLeftAtTheBankIsFollowedToItsEnd(int lostAfterMillis) {
    sendToABankThatTakes(3000);
    side.outside.schedule(Duration.ofMillis(lostAfterMillis), side.loopOf(0)::pause);

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(3600);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @Test
  void whatALostGatewayNeverSentLeavesWithinASecondAndIsPaidOnceThoughItWakes() {
    List<Runnable> unsent = new ArrayList<>();
    keyed.connecting = unsent;
    var first = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    keyed.connecting = null;
    assertThat(unsent).hasSize(PAYOUTS);

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(900);

    side.loopOf(0).resume();
    unsent.forEach(Runnable::run);
    assertThat(first.await()).containsOnly("executed");
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @Test
  void whatTheBankSaidThatItWillSettleLaterIsNotWaitedFor() {
    keyed.setTerms(", 'settle_ms': 60000");
    assertThat(new SentBatch(side, 0, batch).await()).containsOnly("in_doubt");
    side.runFor(Duration.ofMillis(100));

    assertThat(millisUntilAll("in_doubt", new SentBatch(side, 1, batch))).isLessThan(100);
  }

  private void sendToABankThatTakes(int millis) {
    keyed.order(
        "/v1/faults", ", 'mode': 'up', 'median_ms': %d, 'p98_ms': %d".formatted(millis, millis));
    var first = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(100));
    assertThat(first.taken).isTrue();
  }

  private long requestsAtTheBank() {
    return keyed.setTerms("").number("requests");
  }

  private long millisUntilAll(String result, SentBatch sent) {
    long began = side.clock.nanoTime();
    assertThat(sent.await()).containsOnly(result);
    return Duration.ofNanos(side.clock.nanoTime() - began).toMillis();
  }
}
