package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.runtime.flow.Urgency;

/** Cash-outs beside more bulk work than a gateway or a bank has room for. Times are simulated. */
class PriorityTest {
  private static final Duration BANK_TIME = Duration.ofMillis(500);

  private final PaymentSide side = new PaymentSide(6);
  private final BankLine bank = side.line("bank-0");

  PriorityTest() {
    bank.transferDelay = BANK_TIME;
  }

  @Test
  void aFileLongerThanTheHandIsSlowedAndLeavesRoomForACashOut() {
    bank.capacity = new Capacity(256, Capacity.LONGEST_LIST);
    var file = send(Priority.BULK, 3 * PaymentSide.IN_HAND_LIMIT, "bank-0");
    side.runFor(Duration.ofMillis(100));
    assertExecutedWithin(send(Priority.INSTANT, 1, "bank-0"), BANK_TIME.plusMillis(10));
    assertThat(file).isNotDone();
    assertExecutedWithin(file, Duration.ofSeconds(3));
  }

  @Test
  void aCashOutPassesAFileAtABankThatTakesFewTransfersAtOnce() {
    bank.capacity = new Capacity(8, 1);
    var file = send(Priority.BULK, 120, "bank-0");
    side.runFor(Duration.ofMillis(1100));
    assertExecutedWithin(send(Priority.INSTANT, 1, "bank-0"), BANK_TIME.plusMillis(10));
    assertExecutedWithin(file, Duration.ofSeconds(11));
    assertThat(bank.lists).as("no claim went stale in a queue").hasSize(121);
  }

  @Test
  void aFileMovesThoughCashOutsWantEveryPlace() {
    bank.capacity = new Capacity(8, 1);
    var cashOuts = send(Priority.INSTANT, 100, "bank-0");
    side.runFor(Duration.ofMillis(100));
    assertExecutedWithin(send(Priority.BULK, 4, "bank-0"), Duration.ofMillis(1100));
    assertThat(cashOuts).isNotDone();
  }

  @Test
  void whatIsNotClaimedWhenItsCallerLeavesIsNotPaid() {
    bank.capacity = new Capacity(8, 1);
    var gone = new AtomicBoolean();
    var file = side.send(0, new Urgency(false, gone::get), side.issue(120, "bank-0"));
    side.runFor(Duration.ofMillis(100));
    gone.set(true);

    assertThat(side.clock.runUntil(file::isDone, Duration.ofSeconds(30))).isTrue();
    assertThat(bank.lists).hasSizeBetween(1, 16);
    assertThat(file.join().stream().filter(PaymentResult.Retry.class::isInstance))
        .hasSize(120 - bank.lists.size());
  }

  @Test
  void aSlowBankDoesNotFillTheGateway() {
    bank.transferDelay = Duration.ofSeconds(4);
    send(Priority.INSTANT, 1, "bank-0");
    side.runFor(Duration.ofSeconds(1));
    send(Priority.INSTANT, PaymentSide.IN_HAND_LIMIT - 1, "bank-0");
    side.runFor(Duration.ofMillis(100));
    assertExecutedWithin(send(Priority.INSTANT, 100, "bank-1"), Duration.ofMillis(50));
    assertExecutedWithin(send(Priority.BULK, 200, "bank-1"), Duration.ofMillis(50));
  }

  private CompletableFuture<List<PaymentResult>> send(Priority priority, int count, String to) {
    return side.send(0, priority, side.issue(count, to));
  }

  private void assertExecutedWithin(CompletableFuture<List<PaymentResult>> results, Duration time) {
    assertThat(side.clock.runUntil(results::isDone, time)).isTrue();
    assertThat(results.join().stream().map(PaymentSide::describe).distinct())
        .containsExactly("executed");
  }
}
