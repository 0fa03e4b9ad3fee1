package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;
import static org.tallyway.protocol.decision.PaymentOutcome.UNKNOWN;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.PaymentReport;

class OlderWatchesTest {
  @Test
  void aWatchThatCannotSignForAPartIsNotToldThatAllWasPaid() {
    byte[] answer =
        LedgerWire.OUTCOMES.encode(
            List.of(
                PaymentReport.of(PAID),
                PaymentReport.of(PAID, 400, "AC04"),
                PaymentReport.of(RETURNED, 0, "AC04")));

    assertThat(LedgerWire.OUTCOMES.decode(answer))
        .extracting(PaymentReport::outcome)
        .containsExactly(PAID, UNKNOWN, RETURNED);
  }
}
