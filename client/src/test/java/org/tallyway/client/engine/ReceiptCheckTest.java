package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.testkit.ReceiptPrinter;

class ReceiptCheckTest {
  private static final Decision SENT = decision(100);

  private final ReceiptPrinter log = new ReceiptPrinter(1);
  private final ReceiptCheck check = new ReceiptCheck(Optional.of(log.genesis()), Optional.empty());

  @Test
  void onlyTheOperatorsReceiptForTheVeryDecisionPasses() {
    assertThatCode(() -> check.check(SENT, issued(log.print(SENT, 5)))).doesNotThrowAnyException();

    assertThatThrownBy(() -> check.check(SENT, issued(log.print(decision(99), 5))))
        .hasMessageContaining("another decision");
    assertThatThrownBy(() -> check.check(SENT, issued(log.print(SENT, 6))))
        .hasMessageContaining("another id or slot");
    assertThatThrownBy(() -> check.check(SENT, issued(new ReceiptPrinter(2).print(SENT, 5))))
        .hasMessageContaining("not signed");
  }

  @Test
  void onlyAPayoutThatIsUnsentOrWaitsForItsRefMayComeWithoutItsPrivatePart() {
    var follower = new Decision("id", "w", Kind.HOLD, 1, "EUR", "bank-0", "A1", null, null, "x");
    assertThatCode(() -> check.check(follower, cut(log, follower, PaymentOutcome.NOT_SENT)))
        .doesNotThrowAnyException();

    assertThatThrownBy(
            () ->
                check.check(
                    follower, cut(new ReceiptPrinter(2), follower, PaymentOutcome.NOT_SENT)))
        .hasMessageContaining("not signed");
    assertThatThrownBy(() -> check.check(follower, cut(log, follower, PaymentOutcome.PAID)))
        .isInstanceOf(InvalidException.class);
    assertThatCode(() -> check.check(SENT, cut(log, SENT, PaymentOutcome.NOT_SENT)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> check.check(SENT, cut(log, SENT, PaymentOutcome.AT_BANK)))
        .isInstanceOf(InvalidException.class);
  }

  private static PayoutResult.Logged cut(ReceiptPrinter by, Decision sent, PaymentOutcome outcome) {
    return new PayoutResult.Logged(
            issued(by.print(sent, 5)), "r", outcome, Remarks.NONE, Optional.empty())
        .withoutPrivatePart();
  }

  private static Issued issued(String receipt) {
    return new Issued("id", 0, 5, 0, receipt);
  }

  private static Decision decision(long amount) {
    return new Decision("id", "w", Kind.PAY, amount, "EUR", "bank-0", "A1", null, null, null);
  }
}
