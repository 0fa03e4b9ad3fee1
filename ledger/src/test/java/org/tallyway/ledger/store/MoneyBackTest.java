package org.tallyway.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;

class MoneyBackTest {
  private static final SlotId SLOT = new SlotId(0, 1);

  @Test
  void aBankMayTakeItsReturnBackForGood() {
    var whole = new Return(SLOT, Return.WHOLE, "AC04", "east");
    var undo = new Return(SLOT, Return.UNDO, "", "east");

    MoneyBack undone = MoneyBack.NONE.after(whole).after(undo);

    assertThat(undone.report().outcome()).isEqualTo(PaymentOutcome.PAID);
    assertThat(undone.after(whole)).isEqualTo(undone);
    assertThat(MoneyBack.NONE.after(undo).after(whole)).as("in the other order").isEqualTo(undone);
    assertThat(undone.after(new Return(SLOT, true)).report().outcome())
        .isEqualTo(PaymentOutcome.RETURNED);
  }
}
