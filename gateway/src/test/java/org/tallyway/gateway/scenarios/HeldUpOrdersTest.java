package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.SameRelease;

/** Orders whose senders do not say what they saw. */
class HeldUpOrdersTest {
  private final PaymentSide side = new PaymentSide(1);
  private final Receipt receipt = side.issue(Kind.PAY, "bank-0");
  private final SlotId slot = SlotId.of(receipt.publicPart());

  @AfterEach
  void finishTheUpgrade() {
    SameRelease.useNewest();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsReadOnWakingIsRefused(boolean finished) {
    payUnder(finished);
    side.loopOf(0).pause();
    var late = order(0, true, Runnable::run);
    CompletableFuture<Boolean> lateParking = park(0);
    side.runFor(Duration.ofSeconds(3));

    side.loopOf(0).resume();

    assertThat(side.clock.await(late)).isEmpty();
    assertThat(side.clock.await(lateParking)).isFalse();
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.clock.await(park(0))).isTrue();
    assertThat(outcomeAfter(order(0, true, Runnable::run))).isEqualTo(PaymentOutcome.RETURNED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseGatewayFreezesHalfwayUndoesNoNewerOne(boolean finished) {
    payUnder(finished);
    var rest = new CompletableFuture<Runnable>();
    var late = order(0, false, rest::complete);
    Runnable tell = side.clock.await(rest);
    side.loopOf(0).pause();
    assertThat(outcomeAfter(order(1, true, Runnable::run))).isEqualTo(PaymentOutcome.RETURNED);
    side.runFor(Duration.ofSeconds(3));

    side.loopOf(0).resume();
    side.loopOf(0).execute(tell);

    assertThat(side.clock.await(late).filter(answer -> !answer.overtaken())).isEmpty();
    CompletableFuture<List<PaymentReport>> reports =
        side.on(1, (core, done) -> LedgerOutcomes.read(core.world().ledger(), List.of(slot), done));
    assertThat(side.clock.await(reports))
        .containsExactly(PaymentReport.of(PaymentOutcome.RETURNED));
  }

  private void payUnder(boolean finished) {
    if (!finished) {
      SameRelease.usePrevious();
    }
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(1));
  }

  private PaymentOutcome outcomeAfter(CompletableFuture<Optional<ReturnOrder.Answer>> order) {
    return side.clock.await(order).orElseThrow().report().outcome();
  }

  private CompletableFuture<Optional<ReturnOrder.Answer>> order(
      int gateway, boolean returned, Consumer<Runnable> first) {
    return side.on(
        gateway,
        (core, done) ->
            core.orders()
                .arrival(List.of(), () -> false)
                .orderReturn(new Return(slot, returned), first, done));
  }

  private CompletableFuture<Boolean> park(int gateway) {
    return side.on(
        gateway,
        (core, done) ->
            core.orders()
                .arrival(List.of(), () -> false)
                .order(
                    SlotOrder.Kind.PARK, core.world().ledger().shardOf(slot), List.of(slot), done));
  }
}
