package org.tallyway.gateway.bank;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/** Only a fault of the payer makes a payment wait for another's refusal. */
class OwnWaitsTest {
  private final Refusals refusals = new Refusals("bank");

  @ParameterizedTest
  @ValueSource(strings = {"resource_missing", "AC06", "MS03", "FF10", ""})
  void noRunOfRefusedPayeesHoldsBackASoundOne(String code) {
    for (int payee = 0; payee < 400; payee++) {
      assertThat(refusals.holdsBack(wage(payee, "EUR"), 0)).isFalse();
      assertThat(refusals.ofTransfer(wage(payee, "EUR"), Fault.of(code), code, 0))
          .isEqualTo(BankAnswer.NOT_EXECUTED);
      assertThat(refusals.ownWaitOf(wage(payee, "EUR"), 0)).contains(OwnWait.REFUSED);
    }
  }

  @Test
  void aShortCurrencyIsNamedAsSuch() {
    var _ = refusals.ofTransfer(wage(0, "EUR"), Fault.FUNDS, "AM04", 0);

    assertThat(refusals.ownWaitOf(wage(1, "EUR"), 0)).contains(OwnWait.UNFUNDED);
    assertThat(refusals.holdsBack(wage(2, "USD"), 0)).isFalse();
  }

  @Test
  void aFaultOfThePayerIsNoOtherPaymentsOwn() {
    var _ = refusals.ofTransfer(wage(0, "EUR"), Fault.PAYER, "AC02", 0);

    assertThat(refusals.holdsBack(wage(1, "USD"), 0)).isTrue();
    assertThat(refusals.ownWaitOf(wage(1, "USD"), 0)).isEmpty();
  }

  private static Decision wage(int payee, String currency) {
    return new Decision(
        "d" + payee, "w", Kind.PAY, 1, currency, "bank", "A" + payee, null, null, null);
  }
}
