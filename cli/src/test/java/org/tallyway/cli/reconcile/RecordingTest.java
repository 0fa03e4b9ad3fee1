package org.tallyway.cli.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallyway.cli.shell.Exit;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.reconcile.Finding;

class RecordingTest {
  private static final Return.Extent PART = new Return.Part(Return.Source.STATEMENT, "total", 5, 9);

  @Test
  void aReturnThatTheLedgerDidNotTakeComesWithTheCommandThatIsLeft() {
    assertThat(said(Return.WHOLE, PaymentOutcome.IN_DOUBT, 0))
        .contains("not recorded", "`tallyway returned TW-1`");
    assertThat(said(PART, PaymentOutcome.AT_BANK, 0)).contains("returned TW-1 --part 5 --of 9");
    assertThat(said(Return.WHOLE, PaymentOutcome.RETURNED, 0)).isEqualTo("TW-1: returned.");
    assertThat(said(PART, PaymentOutcome.PAID, 5)).doesNotContain("not recorded");
  }

  @Test
  void aFindingOutranksAnUnknown() {
    assertThat(
            ReconcileCommand.exitFor(
                Set.of(Finding.Type.IN_DOUBT, Finding.Type.REPEATED, Finding.Type.AWAITED)))
        .isEqualTo(Exit.REFUSED);
    assertThat(ReconcileCommand.exitFor(Set.of(Finding.Type.IN_DOUBT, Finding.Type.FEE)))
        .isEqualTo(Exit.UNKNOWN);
    assertThat(ReconcileCommand.exitFor(Set.of(Finding.Type.FEE))).isEqualTo(Exit.DONE);
  }

  private static String said(Return.Extent extent, PaymentOutcome outcome, long returnedMinor) {
    return ReconcileCommand.describe(
        new Return(SlotId.FIRST, extent, ""),
        new ReturnState("TW-1", new PaymentReport(outcome, returnedMinor, "")));
  }
}
