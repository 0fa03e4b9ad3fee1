package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;

/** Customers of two banks may have one account number. */
class PayeeBanksTest {
  private final RefRig log = new RefRig(1, 1);

  @ParameterizedTest
  @CsvSource({
    "0012345678, 021000021, 026009593, invalid",
    "0012345678, 021000021, , invalid",
    "0012345678, COBADEFF, COBADEFFXXX, paid",
    "DE89370400440532013000, COBADEFF, , paid"
  })
  void aClawBackNeedsThePayeesBank(
      String account, String paidAt, @Nullable String takenAt, String result) {
    Decision older = decision("wage", Kind.PAY, account, paidAt, null);
    new Caller(log.rig).issueUnchecked(older);
    assertThat(log.pay(older)).isEqualTo("paid");
    log.rig.run(3);

    assertThat(log.pay(decision("back", Kind.CLAWBACK, account, takenAt, "wage")))
        .isEqualTo(result);
  }

  @ParameterizedTest
  @CsvSource({
    "0012345678, 021000021, 026009593",
    "0012345678, COBADEFF, DEUTDEFFXXX",
    "12345A, COBADEFF, DEUTDEFF"
  })
  void oneNumberAtTwoBanksIsNotLoggedUnderOneTag(String number, String one, String other) {
    assertThat(List.of(one, other))
        .map(bank -> log.pay(decision(bank, Kind.PAY, number, bank, null)))
        .containsOnly("invalid");
  }

  private static Decision decision(
      String id, Kind kind, String account, @Nullable String payeeBank, @Nullable String ref) {
    return new Decision(id, "w", kind, 100, "USD", Rig.BANK, account, null, null, ref)
        .with(new Details(null, null, payeeBank, null));
  }
}
