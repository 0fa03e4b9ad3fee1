package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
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

  private static Issued issued(String receipt) {
    return new Issued("id", 0, 5, 0, receipt);
  }

  private static Decision decision(long amount) {
    return new Decision("id", "w", Kind.PAY, amount, "EUR", "bank-0", "A1", null, null, null);
  }
}
