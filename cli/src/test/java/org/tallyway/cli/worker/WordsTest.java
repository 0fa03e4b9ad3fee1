package org.tallyway.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.statement.Holds;

class WordsTest {
  private final Holds holds = new Holds();

  @Test
  void aHoldThatMayHaveBeenPaidToAnotherAccountIsNotFlatlyCalledHeld() {
    add(new Decision("hold", "w", Kind.HOLD, 6000, "EUR", "b", "A1", null, null, null));
    assertThat(Words.stillHeld(holds.left()))
        .containsExactly("Still held: 60.00 EUR, less any of it that was paid to another account.");

    add(new Decision("out", "w", Kind.PAY, 6000, "EUR", "b", "A1", null, null, "hold"));
    assertThat(Words.stillHeld(holds.left())).containsExactly("Still held: 0.00 EUR.");
  }

  private void add(Decision decision) {
    var _ = holds.add(decision, PaymentOutcome.PAID, 0);
  }
}
