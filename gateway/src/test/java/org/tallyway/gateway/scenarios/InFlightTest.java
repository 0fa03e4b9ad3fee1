package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.keyed.KeyedBank;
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

  @ParameterizedTest
  @ValueSource(ints = {4300, 6700, 11_000})
  void aSweepThatHasFoundItAtTheBankDoesNotPutOffTheNextQuestion(int bankMillis) {
    sendToABankThatTakes(bankMillis);
    side.loopOf(0).pause();
    side.runFor(Duration.ofMillis(bankMillis - 600));

    assertThat(followedAfter(0)).containsOnly(PaymentOutcome.AT_BANK);
    assertThat(followedAfter(600)).containsOnly(PaymentOutcome.PAID);
  }

  @Test
  void norIsACashOutThatIsPresentedThenAnsweredAsPending() {
    sendToABankThatTakes(5000);
    side.loopOf(0).pause();
    side.runFor(Duration.ofMillis(3500));

    assertThat(millisUntilAll("already_spent", new SentBatch(side, 1, batch))).isLessThan(2000);
    assertThat(keyed.executions()).isEqualTo(PAYOUTS);
  }

  @Test
  void whatTheBankSaidThatItWillSettleLaterIsLookedUpNoMoreOftenForBeingFollowed() {
    keyed.setTerms(", 'settle_ms': 60000");
    assertThat(new SentBatch(side, 0, batch).await()).containsOnly("in_doubt");
    long requests = requestsAtTheBank();

    for (int question = 0; question < 50; question++) {
      assertThat(followedAfter(200)).containsOnly(PaymentOutcome.AT_BANK);
    }

    assertThat(requestsAtTheBank() - requests).isLessThan(7 * PAYOUTS);
  }

  @Test
  void aCashOutsLookUpDoesNotWaitBehindTheSweepsOfAFile() {
    // A gateway's look-ups get half of its third.
    var limited = new KeyedSide(Duration.ofDays(1), 3000);
    limited.requestsAtOnce = 4096;
    limited.side.startGateway(0);
    limited.side.loopOf(2).pause();
    limited.side.runFor(Duration.ofSeconds(1));
    limited.order("/v1/faults", ", 'mode': 'up', 'median_ms': 2000, 'p98_ms': 2000");
    for (int list = 0; list < 3; list++) {
      var _ = new SentBatch(limited.side, 0, limited.issue(240, "A1"), _ -> true, Priority.BULK);
    }
    limited.side.runFor(Duration.ofSeconds(1));
    limited.side.loopOf(0).pause();
    long requests = limited.setTerms("").number("requests");
    while (limited.setTerms("").number("requests") < requests + 10) {
      limited.side.runFor(Duration.ofMillis(10));
    }

    long began = limited.side.clock.nanoTime();
    limited.side.clock.await(
        limited.side.<BankAnswer>on(
            1,
            (core, done) ->
                Objects.requireNonNull(core.world().banks().get(KeyedSide.BANK))
                    .desk()
                    .enquire(KeyedBank.NOBODYS, false, done)));

    assertThat(Duration.ofNanos(limited.side.clock.nanoTime() - began))
        .isLessThan(Duration.ofMillis(300));
  }

  @Test
  void gatewaysThatDozeLeaveACrowdOfDoubtsToOthersForAWhile() {
    IntStream.range(3, 300).forEach(number -> side.listedGateways.add("gateway-" + number));
    side.runFor(Duration.ofSeconds(45));
    keyed.order("/v1/faults", ", 'mode': 'up', 'median_ms': 800, 'p98_ms': 800");
    var _ = new SentBatch(side, 0, keyed.issue(150, "A1"));
    side.runFor(Duration.ofMillis(700));
    side.loopOf(0).pause();

    side.runFor(Duration.ofSeconds(10));
    assertThat(side.doubts()).hasSize(100);

    side.runFor(Duration.ofSeconds(10));
    assertThat(side.doubts()).isEmpty();
    assertThat(keyed.executions()).isEqualTo(150);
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
