package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.receipt.Receipt;

/** A gateway with more payments than it may have at the ledger. All times are simulated. */
class BacklogTest {
  private static final int PAYMENTS = 10_000;

  private final PaymentSide side = new PaymentSide(4, PAYMENTS);
  private final List<Receipt> receipts = side.issue(PAYMENTS, "bank-0");

  @Test
  void theWaitForASlowLedgerDoesNotAgeTheGrants() {
    side.network.setConditions(Duration.ofMillis(600), Duration.ofMillis(601), 0);
    var results = side.send(0, receipts);
    side.runFor(Duration.ofSeconds(5));
    assertThat(results).isNotDone();

    assertThat(side.clock.runUntil(results::isDone, Duration.ofSeconds(3))).isTrue();
    assertThat(results.join()).hasOnlyElementsOfType(PaymentResult.Executed.class);
  }

  @Test
  void grantsThatAWatchIsTooSlowToWitnessPayNothingAndStrandNothing() {
    side.network.setConditions(Duration.ofMillis(600), Duration.ofMillis(601), 0);
    side.network.setLinkDelay(
        (from, to) -> Duration.ofMillis(from.equals("watch") || to.equals("watch") ? 1000 : 0));
    var results = side.send(0, receipts);

    assertThat(side.clock.runUntil(results::isDone, Duration.ofSeconds(8))).isTrue();
    assertThat(results.join()).hasOnlyElementsOfType(PaymentResult.Retry.class);
    assertThat(side.executed()).isEmpty();
    side.network.setConditions(Duration.ZERO, Duration.ofMillis(1), 0);
    side.network.setLinkDelay((_, _) -> Duration.ZERO);
    side.runFor(Duration.ofSeconds(5));
    assertThat(side.clock.await(side.send(0, receipts)))
        .hasOnlyElementsOfType(PaymentResult.Executed.class);
    assertThat(side.executed()).hasSize(PAYMENTS);
  }

  @Test
  void theWholeQueueLearnsAtOnceThatTheLedgerIsOutOfReach() {
    side.cutOff.add("gateway-0");
    var results = side.send(0, receipts);

    assertThat(side.clock.runUntil(results::isDone, Duration.ofMillis(1600))).isTrue();
    assertThat(results.join()).hasOnlyElementsOfType(PaymentResult.Retry.class);
    side.cutOff.clear();
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.clock.await(side.send(0, receipts)))
        .hasOnlyElementsOfType(PaymentResult.Executed.class);
  }
}
