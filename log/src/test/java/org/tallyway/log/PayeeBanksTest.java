package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;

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
    log.pay(decision("wage", Kind.PAY, account, paidAt, null));

    assertThat(log.pay(decision("back", Kind.CLAWBACK, account, takenAt, "wage")))
        .isEqualTo(result);
  }

  /** Expected to fail: a passbook comes from the account alone, so these two workers share one. */
  @Test
  void oneNumberAtTwoBanksIsNotLoggedUnderOneTag() {
    List<Hash> tags =
        Stream.of("021000021", "026009593")
            .filter(
                bank -> log.pay(decision(bank, Kind.PAY, "0012345678", bank, null)).equals("paid"))
            .map(id -> Receipt.publicPartOf(log.engine().lookUp(id).receipt()).leaf().tag())
            .toList();

    assertThatThrownBy(() -> assertThat(tags).doesNotHaveDuplicates())
        .isInstanceOf(AssertionError.class);
  }

  private static Decision decision(
      String id, Kind kind, String account, @Nullable String payeeBank, @Nullable String ref) {
    return new Decision(id, "w", kind, 100, "USD", Rig.BANK, account, null, null, ref)
        .with(new Details(null, null, payeeBank, null));
  }
}
