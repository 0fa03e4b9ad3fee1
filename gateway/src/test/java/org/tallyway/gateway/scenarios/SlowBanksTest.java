package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;

/** Healthy banks that take seconds, and do not show a transfer meanwhile. Times are simulated. */
class SlowBanksTest {
  private static final Duration STEP = Duration.ofMillis(250);

  private final PaymentSide side = new PaymentSide(5, 20_000);
  private final BankLine bank = side.line("bank-0");
  private final Receipt receipt = side.issue(Kind.PAY, "bank-0");

  SlowBanksTest() {
    bank.timeout = Bank.PATIENCE;
    bank.capacity = new Capacity(256, Capacity.LONGEST_LIST);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aTransferIsNeitherListedNorFencedNorAskedAboutEvenIfTheLeaderChanges(int seconds) {
    bank.transferDelay = Duration.ofSeconds(seconds);
    var result = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(2200));
    for (int shard = 0; shard < PaymentSide.SHARDS; shard++) {
      side.groups.get(shard).elect(PaymentSide.replica(shard, 1));
    }
    while (!result.isDone()) {
      assertThat(side.doubts()).isEmpty();
      side.runFor(STEP);
    }
    assertThat(describe(result)).isEqualTo("executed");
    assertThat(bank.lists).hasSize(1);
    assertThat(bank.enquiries).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aRepeatWaitsForTheFirstAttempt(int seconds) {
    bank.transferDelay = Duration.ofSeconds(seconds);
    var first = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(2500));
    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(describe(first)).isEqualTo("executed");
    assertThat(bank.lists).hasSize(1);
  }

  @Test
  void aRepeatAlsoWaitsWhileTheFirstAttemptsGrantWaitsForAWitness() {
    bank.transferDelay = Duration.ofSeconds(3);
    side.network.setLinkDelay((from, to) -> Duration.ofMillis(to.equals("watch") ? 700 : 0));
    var first = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(describe(first)).isEqualTo("executed");
    assertThat(bank.lists).hasSize(1);
  }

  @Test
  void aFrozenGatewaysPaymentTakesUnderASecondMoreThanItsBank() {
    bank.transferDelay = Duration.ofSeconds(3);
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofSeconds(1));
    side.loopOf(0).pause();
    var second = side.send(1, List.of(receipt));
    assertThat(side.clock.runUntil(second::isDone, Duration.ofSeconds(4))).isTrue();
    assertThat(describe(second)).isEqualTo("executed");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void soDoThousandsOfThemWhileTheBankIsStillAtWork() {
    bank.transferDelay = Duration.ofSeconds(2);
    List<Receipt> many = receipts(4000);
    side.send(0, many);
    side.runFor(Duration.ofSeconds(1));
    side.loopOf(0).pause();
    bank.says = BankAnswer.PENDING;
    side.runFor(Duration.ofMillis(500));
    var second = side.send(1, many);
    side.runFor(Duration.ofSeconds(5));
    assertThat(second).isNotDone();

    bank.says = null;
    assertThat(side.clock.runUntil(second::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(second.join()).hasOnlyElementsOfType(PaymentResult.AlreadySpent.class);
    assertThat(side.executed()).hasSize(4000);
  }

  @Test
  void aPaymentsStateIsAtTheBankForAsLongAsItsGatewayAttendsIt() {
    bank.fences = false;
    bank.transferDelay = Duration.ofSeconds(20);
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofSeconds(10));
    assertThat(state().atBank()).isTrue();
    side.loopOf(0).crash();
    side.runFor(Duration.ofSeconds(2));
    assertThat(state().atBank()).isFalse();
  }

  @Test
  void aLostGatewaysClaimIsListedWithItsTrueAge() {
    bank.fences = false;
    bank.requestLoss = 1;
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofSeconds(7));
    side.loopOf(0).crash();
    side.runFor(Duration.ofSeconds(2));
    assertThat(side.doubts().getFirst().ageMillis()).isBetween(8900L, 9100L);
  }

  @Test
  void noTransferWaitsLongForAPlaceThoughThereAreMoreTransfersThanPlaces() {
    bank.transferDelay = Duration.ofSeconds(2);
    var waits = new ArrayList<Long>();
    for (Receipt each : receipts(1200)) {
      long sentAt = side.clock.nanoTime();
      side.send(0, List.of(each))
          .thenAccept(_ -> waits.add(Duration.ofNanos(side.clock.nanoTime() - sentAt).toMillis()));
      side.runFor(Duration.ofMillis(4));
    }
    side.runFor(Duration.ofSeconds(3));
    assertThat(side.executed()).hasSize(1200);
    assertThat(waits).hasSize(1200);
    assertThat(Collections.max(waits)).as("as the bank turns slow").isLessThan(2200);
    assertThat(Collections.max(waits.subList(600, 1200))).isLessThan(2050);
  }

  @Test
  void aListIsSplitForASlowBankThatAnswersListsWholeAndNotForAQuickOne() {
    side.clock.await(side.send(0, receipts(10)));
    assertThat(bank.lists).containsExactly(10);
    bank.transferDelay = Duration.ofSeconds(1);
    side.pay(0, receipt);
    bank.lists.clear();
    side.clock.await(side.send(0, receipts(10)));
    assertThat(bank.lists).hasSize(10);
  }

  @Test
  void aFrozenBankWithoutFencesIsSentLittleBeforeItIsCalledDown() {
    bank.fences = false;
    bank.frozen = true;
    var results = new ArrayList<CompletableFuture<List<PaymentResult>>>();
    for (Receipt each : receipts(28)) {
      results.add(side.send(0, List.of(each)));
      side.runFor(STEP);
    }
    assertThat(bank.lists).hasSizeLessThanOrEqualTo(8);
    assertThat(results.subList(8, 27)).allMatch(CompletableFuture::isDone);
    assertThat(results.subList(8, 27)).map(this::describe).containsOnly("retry bank_down");
  }

  private PaymentState state() {
    CompletableFuture<Optional<PaymentState>> state =
        side.on(1, (core, done) -> core.inquiries().state(SlotId.of(receipt.publicPart()), done));
    return side.clock.await(state).orElseThrow();
  }

  private List<Receipt> receipts(int count) {
    return side.issue(count, "bank-0");
  }

  private String describe(CompletableFuture<List<PaymentResult>> result) {
    return PaymentSide.describe(side.clock.await(result).getFirst());
  }
}
