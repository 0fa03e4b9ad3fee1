package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.doubt.UnderWay;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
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
  void whatAWorkingGatewayHasIsFollowedWithoutAWordToItsBank() {
    sendToABankThatTakes(3000);
    long requests = requestsAtTheBank();

    assertThat(followedAfter(2500)).containsOnly(PaymentOutcome.AT_BANK);
    assertThat(followedAfter(600)).containsOnly(PaymentOutcome.PAID);
    // The gateways may have listed the returns meanwhile.
    assertThat(requestsAtTheBank() - requests).isLessThanOrEqualTo(PaymentSide.GATEWAYS);
  }

  @Test
  void followingSettlesWhatALostGatewaysBankHasExecuted() {
    sendToABankThatTakes(800);
    side.loopOf(0).pause();

    assertThat(followedAfter(400)).containsOnly(PaymentOutcome.AT_BANK);
    assertThat(followedAfter(400)).containsOnly(PaymentOutcome.PAID);
  }

  @Test
  void followingSendsNothingAndShowsWhatMustBePresented() {
    assertThat(followedAfter(0)).containsOnly(PaymentOutcome.NOT_SENT);
    keyed.connecting = new ArrayList<>();
    sendToABankThatTakes(800);
    side.loopOf(0).pause();

    assertThat(followedAfter(400)).containsOnly(PaymentOutcome.IN_DOUBT);
    assertThat(keyed.executions()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void whatALostGatewayLeftAtTheBankIsWaitedForWhenPresented(int lostAfterMillis) {
    sendToABankThatTakes(3000);
    side.outside.schedule(Duration.ofMillis(lostAfterMillis), side.loopOf(0)::pause);

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(3600);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @Test
  void whatALostGatewayNeverSentLeavesWithinHalfASecondAndIsPaidOnceThoughItWakes() {
    List<Runnable> unsent = new ArrayList<>();
    keyed.connecting = unsent;
    var first = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    keyed.connecting = null;
    assertThat(unsent).hasSize(PAYOUTS);

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(400);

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

  @Test
  void aKeyThatTheBankIsBusyWithIsWaitedForWhereItWasSentAgain() {
    keyed.setTerms(", 'look_up_lag_ms': 2900");
    sendToABankThatTakes(3000);
    side.loopOf(0).pause();

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(3600);
    assertThat(keyed.transfersSent).as("each is sent, and twice again").isEqualTo(3 * PAYOUTS);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @Test
  void aSlowGatewayWhoseTransfersWereOvertakenWaitsForTheBankToo() {
    List<Runnable> unsent = new ArrayList<>();
    keyed.connecting = unsent;
    keyed.order("/v1/faults", ", 'mode': 'up', 'median_ms': 2000, 'p98_ms': 2000");
    var first = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    keyed.connecting = null;
    var _ = new SentBatch(side, 1, batch);
    side.runFor(Duration.ofMillis(600));

    side.loopOf(0).resume();
    unsent.forEach(Runnable::run);

    assertThat(millisUntilAll("executed", first)).isLessThan(2300);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  private void sendToABankThatTakes(int millis) {
    keyed.order(
        "/v1/faults", ", 'mode': 'up', 'median_ms': %d, 'p98_ms': %d".formatted(millis, millis));
    var first = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(100));
    assertThat(first.taken).isTrue();
  }

  private List<PaymentOutcome> followedAfter(int millis) {
    side.runFor(Duration.ofMillis(millis));
    List<SlotId> slots = batch.stream().map(each -> SlotId.of(each.publicPart())).toList();
    return side
        .clock
        .await(
            side.<List<PaymentReport>>on(
                1, (core, done) -> UnderWay.follow(core.world(), core.settler(), slots, done)))
        .stream()
        .map(PaymentReport::outcome)
        .toList();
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
