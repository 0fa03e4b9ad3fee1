package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;

/** Gateways, the ledger and a bank with idempotency keys. */
class KeysTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration OVERDUE = Duration.ofSeconds(4);

  private KeyedSide keyed = new KeyedSide(DAY, Double.POSITIVE_INFINITY);

  private Receipt lostOnTheWay() {
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    keyed.losesTransfers = true;
    assertThat(keyed.side.pay(0, receipt)).isEqualTo("in_doubt");
    keyed.losesTransfers = false;
    keyed.side.runFor(OVERDUE);
    return receipt;
  }

  private void setClocksAhead(Duration time) {
    keyed.boardAhead = time;
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(i -> keyed.side.loopOf(i).skewUtc(time));
  }

  private List<PaymentResult> pay(int gateway, List<Receipt> receipts) {
    return keyed.side.clock.await(keyed.side.send(gateway, receipts));
  }

  private PaymentOutcome outcome(Receipt receipt) {
    return report(receipt).outcome();
  }

  private PaymentReport report(Receipt receipt) {
    CompletableFuture<List<PaymentReport>> outcomes =
        keyed.side.on(
            0,
            (core, done) ->
                LedgerOutcomes.read(
                    core.world().ledger(), List.of(SlotId.of(receipt.publicPart())), done));
    return keyed.side.clock.await(outcomes).getFirst();
  }

  /** Presents what is not final to each gateway in turn, five times a second. */
  private void payAll(List<Receipt> receipts, int seconds) {
    List<Receipt> left = receipts;
    long end = keyed.side.clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (int turn = 0; !left.isEmpty() && keyed.side.clock.nanoTime() < end; turn++) {
      List<Receipt> sent = left;
      List<PaymentResult> results = pay(turn % PaymentSide.GATEWAYS, sent);
      left =
          IntStream.range(0, sent.size())
              .filter(i -> !results.get(i).isFinal())
              .mapToObj(sent::get)
              .toList();
      keyed.side.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void theSandboxBankPaysOnceForAKeyAndAgainOnceItHasExpired() {
    keyed.setTerms(", 'key_life_ms': 3000");
    var transfer = new Transfer(new Attempt("TW-1", 2), keyed.issue(1, "A1").getFirst().open());
    keyed.sendDirectly(transfer);
    assertThat(keyed.sendDirectly(transfer)).isEqualTo(new Word.Executed());
    assertThat(keyed.executions()).isOne();
    keyed.side.runFor(OVERDUE);
    keyed.sendDirectly(transfer);
    assertThat(keyed.executions()).isEqualTo(2);
  }

  @Test
  void notFoundFreesNothingAndTheNextPresentationSendsItAgain() {
    Receipt receipt = lostOnTheWay();
    assertThat(keyed.side.cancel(1, receipt)).isEqualTo("in_doubt");
    assertThat(keyed.executions()).isZero();

    assertThat(keyed.side.pay(1, receipt)).isIn("executed", "already_spent");
    keyed.side.runFor(OVERDUE);
    assertThat(keyed.executions()).isOne();
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aPaymentThatLookUpsMissIsNotPaidAgain() {
    keyed.setTerms(", 'look_up_lag_ms': 60000");
    keyed.order("/v1/faults", ", 'mode': 'lose_replies'");
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    assertThat(keyed.side.pay(0, receipt)).isEqualTo("in_doubt");
    keyed.order("/v1/faults", ", 'mode': 'up'");
    keyed.side.runFor(OVERDUE);

    assertThat(keyed.side.pay(1, receipt)).isIn("executed", "already_spent");
    assertThat(keyed.executions()).isOne();
  }

  @Test
  void aGatewayThatDiesAsItAnswersLeavesNoDoubtThatLookUpsCannotSettle() {
    keyed.setTerms(", 'look_up_lag_ms': 60000");
    assertThat(keyed.side.pay(0, keyed.issue(1, "A1").getFirst())).isEqualTo("executed");
    keyed.side.startGateway(0);
    keyed.side.runFor(OVERDUE);
    assertThat(keyed.side.doubts()).isEmpty();
  }

  @Test
  void theFirstSendersWordThatItSentNothingDoesNotFreeWhatAnotherHasSent() {
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    var first = keyed.side.send(0, List.of(receipt));
    keyed.side.runFor(Duration.ofMillis(100));
    keyed.connecting = null;
    keyed.side.loopOf(0).pause();
    keyed.side.runFor(OVERDUE.multipliedBy(2));
    keyed.setTerms(", 'settle_ms': 5000");
    assertThat(keyed.side.pay(1, receipt)).isEqualTo("in_doubt");

    keyed.side.loopOf(0).resume();
    stalled.forEach(Runnable::run);
    assertThat(keyed.side.clock.await(first)).hasOnlyElementsOfType(PaymentResult.InDoubt.class);
    keyed.side.runFor(Duration.ofSeconds(30));
    assertThat(keyed.executions()).isOne();
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aSenderWhoseMachineSleptPastTheKeysEndSendsNothing() {
    Receipt receipt = lostOnTheWay();
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    var sleeper = keyed.side.send(1, List.of(receipt));
    keyed.side.runFor(Duration.ofMillis(200));
    keyed.connecting = null;
    assertThat(stalled).hasSize(1);
    keyed.side.loopOf(1).pause();
    keyed.side.runFor(OVERDUE);
    keyed.side.pay(2, receipt);
    assertThat(keyed.executions()).isOne();

    keyed.setTerms(", 'key_life_ms': 0");
    setClocksAhead(DAY);
    // A monotonic clock does not count sleep.
    keyed.side.loopOf(1).setOrigin(-OVERDUE.toNanos());
    keyed.side.loopOf(1).resume();
    stalled.forEach(Runnable::run);
    keyed.side.clock.await(sleeper);
    assertThat(keyed.executions()).isOne();
  }

  @Test
  void afterATenthOfTheKeysLifeThePaymentWaitsForAPerson() {
    Receipt receipt = lostOnTheWay();
    setClocksAhead(DAY.dividedBy(10));
    assertThat(keyed.side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(keyed.side.doubts()).hasSize(1);
    assertThat(keyed.executions()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"RELEASED, true", "REJECTED, true", "RELEASED, false", "REJECTED, false"})
  void aRulingWaitsUntilNoCopyCanStillReachTheBank(Settlement.Ending ruled, boolean sentAgain) {
    Receipt receipt = lostOnTheWay();
    if (sentAgain) {
      keyed.losesTransfers = true;
      keyed.side.pay(1, receipt);
    }
    keyed.side.runFor(Duration.ofSeconds(15));

    // Another gateway's clock may still call the key young, and its request may take an hour.
    setClocksAhead(DAY.dividedBy(10).plusMinutes(89));
    assertThat(rule(ruled)).contains("may still reach bank-0");
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.IN_DOUBT);

    setClocksAhead(DAY.dividedBy(10).plusMinutes(92));
    assertThat(rule(ruled))
        .isEqualTo(ruled == Settlement.Ending.RELEASED ? "UNCLAIMED" : "BANK_REJECTED");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "3, 1", "3, 3"})
  void aRulingWaitsByTheLongestKeyLifeThatAnyGatewayHad(int hours, int changed) {
    var _ = lostOnTheWay();
    keyed.keyLife = Duration.ofHours(hours);
    IntStream.range(PaymentSide.GATEWAYS - changed, PaymentSide.GATEWAYS)
        .forEach(keyed.side::startGateway);
    keyed.side.runFor(Duration.ofSeconds(15));

    setClocksAhead(DAY.dividedBy(10).plusMinutes(89));
    assertThat(rule(Settlement.Ending.RELEASED)).contains("may still reach bank-0");
    setClocksAhead(DAY.dividedBy(10).plusMinutes(92));
    assertThat(rule(Settlement.Ending.RELEASED)).isEqualTo("UNCLAIMED");
  }

  @Test
  void whatIsInDoubtIsSentAgainOnceItsRailIsKnownByAnotherName() {
    Receipt receipt = lostOnTheWay();
    keyed.railAlias = Optional.of(keyed.rail);
    keyed.rail = "its account";
    keyed.side.runFor(Duration.ofSeconds(3));
    payAll(List.of(receipt), 10);

    assertThat(keyed.executions()).isOne();
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.PAID);
  }

  private String rule(Settlement.Ending ruled) {
    OpenClaim held = keyed.side.doubts().getFirst();
    var ruling = new Settlement(held.slot(), held.attempt(), ruled);
    CompletableFuture<String> answer =
        keyed.side.on(
            2,
            (core, done) ->
                core.inquiries()
                    .rule(
                        ruling,
                        false,
                        "",
                        state -> done.accept(state.orElseThrow().status().name()),
                        done));
    return keyed.side.clock.await(answer);
  }

  @Test
  void aRejectionKeepsItsCodeThoughTheLedgerWasOutOfReachWhenItCame() {
    Receipt receipt = keyed.issue(1, "CLOSED1").getFirst();
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    var first = keyed.side.send(0, List.of(receipt));
    keyed.side.runFor(Duration.ofMillis(100));
    keyed.connecting = null;
    // No look-up will hear the code again.
    keyed.setTerms(", 'look_up_lag_ms': 600000");
    IntStream.range(0, PaymentSide.SHARDS * PaymentSide.REPLICAS)
        .forEach(
            i ->
                keyed.side.cutOff.add(
                    PaymentSide.replica(i / PaymentSide.REPLICAS, i % PaymentSide.REPLICAS)));
    stalled.forEach(Runnable::run);
    keyed.side.clock.await(first);
    keyed.side.runFor(OVERDUE);
    keyed.side.cutOff.clear();
    keyed.side.runFor(OVERDUE.multipliedBy(2));

    assertThat(report(receipt)).isEqualTo(PaymentReport.of(PaymentOutcome.REJECTED, 0, "AC04"));
  }

  @Test
  void aShortLivedKeyIsNeverSentAgain() {
    keyed = new KeyedSide(Duration.ofMinutes(30), Double.POSITIVE_INFINITY);
    assertThat(keyed.side.pay(1, lostOnTheWay())).isEqualTo("in_doubt");
    assertThat(keyed.executions()).isZero();
  }

  @Test
  void theGatewaysKeepToTheLimitBetweenThem() {
    keyed = new KeyedSide(DAY, 60);
    keyed.setTerms(", 'requests_per_second': 60");
    List<Receipt> receipts = keyed.issue(240, "A1");
    IntStream.range(0, PaymentSide.GATEWAYS)
        .forEach(i -> keyed.side.send(i, receipts.subList(80 * i, 80 * i + 80)));
    keyed.side.runFor(OVERDUE);
    payAll(receipts, 30);
    assertThat(keyed.executions()).isEqualTo(240);
    assertThat(keyed.setTerms("").number("limited")).isZero();
  }

  @Test
  void aLimitThatTheGatewaysWereNotToldOfStrandsNothingEvenWithShortKeys() {
    keyed = new KeyedSide(Duration.ofMinutes(30), Double.POSITIVE_INFINITY);
    keyed.setTerms(", 'requests_per_second': 50");
    payAll(keyed.issue(200, "A1"), 30);
    keyed.side.runFor(OVERDUE);
    assertThat(keyed.executions()).isEqualTo(200);
    assertThat(keyed.side.doubts()).isEmpty();
    assertThat(keyed.setTerms("").number("limited")).isBetween(1L, 1500L);
  }

  @Test
  void anEmptyAccountPausesTheBankAndRejectsNothing() {
    keyed.setTerms(", 'funded': false");
    List<Receipt> receipts = keyed.issue(20, "A1");
    assertThat(pay(0, receipts)).map(PaymentSide::describe).containsOnly("retry bank_down");
    long requests = keyed.setTerms(", 'funded': false").number("requests");
    assertThat(pay(0, receipts)).map(PaymentSide::describe).containsOnly("retry bank_down");
    assertThat(keyed.setTerms("").number("requests")).isEqualTo(requests);

    keyed.side.runFor(OVERDUE);
    assertThat(pay(0, receipts)).map(PaymentSide::describe).containsOnly("executed");
    assertThat(keyed.executions()).isEqualTo(20);
  }

  @Test
  void pendingPaymentsAreInNoDoubtAndDrawFewLookUpsHoweverOftenTheyArePresented() {
    long before = keyed.setTerms(", 'settle_ms': 25000").number("requests");
    List<Receipt> receipts = keyed.issue(100, "A1");
    payAll(receipts, 20);
    assertThat(keyed.side.doubts()).isEmpty();
    assertThat(outcome(receipts.getFirst())).isEqualTo(PaymentOutcome.AT_BANK);
    assertThat(keyed.setTerms("").number("requests") - before).isBetween(200L, 700L);

    keyed.side.runFor(Duration.ofSeconds(30));
    assertThat(outcome(receipts.getLast())).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void everyGatewayGivesTheBanksCodeAndWordsForARejection() {
    List<Receipt> closed = keyed.issue(1, "CLOSED1");
    for (int gateway = 0; gateway < 2; gateway++) {
      assertThat(pay(gateway, closed))
          .containsExactly(
              new PaymentResult.Refused(
                  PaymentResult.Refusal.BANK_REJECTED,
                  "The bank rejected the transfer: AC04, The account is closed.",
                  false));
    }
  }

  @Test
  void aReturnIsRecordedAndFreesNothing() {
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    SlotId slot = SlotId.of(receipt.publicPart());
    keyed.side.pay(0, receipt);
    keyed.order(
        "/v1/faults/returns", ", 'reference': '" + slot.reference(keyed.side.stage.genesis) + "'");
    keyed.side.runFor(Duration.ofSeconds(12));

    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.RETURNED);
    assertThat(keyed.side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(keyed.executions()).isOne();
  }

  @Test
  void aGatewayWhoseClockIsSlowSendsNoExpiredKey() {
    keyed.setTerms(", 'look_up_lag_ms': 600000");
    keyed.order("/v1/faults", ", 'mode': 'lose_replies'");
    Receipt receipt = keyed.issue(1, "A1").getFirst();
    assertThat(keyed.side.pay(0, receipt)).isEqualTo("in_doubt");
    keyed.order("/v1/faults", ", 'mode': 'up'");
    keyed.setTerms(", 'look_up_lag_ms': 600000, 'key_life_ms': 0");
    keyed.boardAhead = DAY;
    keyed.side.runFor(OVERDUE);

    assertThat(keyed.side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(keyed.executions()).isOne();
  }

  @Test
  void aGatewayWhoseClockIsFastDatesNoKeyIntoTheFuture() {
    keyed.side.loopOf(0).skewUtc(DAY);
    Receipt receipt = lostOnTheWay();
    setClocksAhead(DAY);

    assertThat(keyed.side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(keyed.executions()).isZero();
  }

  @Test
  void aRulingAtAGatewayWhoseClockIsFastStillWaits() {
    lostOnTheWay();
    keyed.side.runFor(Duration.ofSeconds(15));
    keyed.side.loopOf(2).skewUtc(DAY);

    assertThat(rule(Settlement.Ending.RELEASED)).contains("may still reach bank-0");
  }

  @Test
  void aLimitThatAnswersAProxysCopyFreesNothing() {
    keyed.neverResent = false;
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(keyed.side::startGateway);
    keyed.side.runFor(OVERDUE);
    List<Receipt> receipts = keyed.issue(1, "A1");
    keyed.limitsCopies = true;
    pay(0, receipts);
    keyed.limitsCopies = false;
    payAll(receipts, 30);

    assertThat(keyed.executions()).isOne();
    assertThat(outcome(receipts.getFirst())).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aFirstTransferDoesNotLeaveAfterItsMachineHasSlept() {
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    keyed.side.send(0, keyed.issue(1, "A1"));
    keyed.side.runFor(Duration.ofMillis(200));
    // Only the calendar counts a sleep.
    keyed.side.loopOf(0).skewUtc(Duration.ofMinutes(1));
    stalled.removeFirst().run();
    keyed.side.runFor(Duration.ofMillis(200));

    assertThat(keyed.executions()).isZero();
  }

  @Test
  void whatIsInDoubtIsNotSentToARailThatCameWhileTheGatewayRan() {
    Receipt receipt = lostOnTheWay();
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    var resend = keyed.side.send(1, List.of(receipt));
    keyed.side.runFor(Duration.ofMillis(200));
    keyed.connecting = null;
    keyed.rail = "another account";
    stalled.removeFirst().run();
    keyed.side.clock.await(resend);
    payAll(List.of(receipt), 10);

    assertThat(keyed.executions()).isZero();
    assertThat(keyed.side.pay(0, keyed.issue(1, "A1").getFirst())).isEqualTo("executed");
  }

  @Test
  void aBanksReturnCountsOnlyForItsOwnPaymentByItsExactReference() {
    Receipt own = keyed.issue(1, "A1").getFirst();
    Receipt others = keyed.side.issue(Kind.PAY, "bank-1");
    assertThat(pay(0, List.of(own, others))).map(PaymentSide::describe).containsOnly("executed");
    keyed.side.runFor(OVERDUE);
    var heard = new ArrayList<String>();
    for (String said : List.of(reference(others), reference(own) + "-top-up")) {
      keyed.news.returned(said, () -> heard.add(said));
    }
    keyed.side.runFor(OVERDUE);

    assertThat(List.of(outcome(own), outcome(others))).containsOnly(PaymentOutcome.PAID);
    assertThat(heard).hasSize(2);
  }

  private String reference(Receipt receipt) {
    return SlotId.of(receipt.publicPart()).reference(keyed.side.stage.genesis);
  }

  @Test
  void aLostTransferIsSentAgainThoughItsLookUpTookTheOnlyTurnInSight() {
    keyed = new KeyedSide(DAY, 1);
    keyed.side.runFor(Duration.ofSeconds(30));
    List<Receipt> receipts = keyed.issue(1, "A1");
    keyed.losesTransfers = true;
    payAll(receipts, 15);
    assertThat(keyed.side.doubts()).hasSize(1);
    keyed.losesTransfers = false;
    payAll(receipts, 120);

    assertThat(keyed.executions()).isOne();
  }

  @Test
  void resendsKeepToTheRequestsThatABankTakesAtOnce() {
    List<Receipt> receipts = keyed.issue(12, "A1");
    keyed.losesTransfers = true;
    pay(0, receipts);
    keyed.losesTransfers = false;
    assertThat(keyed.executions()).isZero();
    keyed.requestsAtOnce = 2;
    keyed.side.startGateway(1);
    keyed.side.runFor(OVERDUE);
    List<Runnable> stalled = new ArrayList<>();
    keyed.connecting = stalled;
    keyed.side.send(1, receipts);
    keyed.side.runFor(Duration.ofSeconds(1));
    assertThat(stalled).hasSize(2);
    keyed.connecting = null;
    stalled.forEach(Runnable::run);
    payAll(receipts, 20);
    assertThat(keyed.executions()).isEqualTo(12);
  }
}
