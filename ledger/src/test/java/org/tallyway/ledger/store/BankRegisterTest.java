package org.tallyway.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.testkit.MemoryKeyValue;

class BankRegisterTest {
  @Test
  void aMarkStaysItsFirstRailsAcrossARestart() {
    var files = new MemoryKeyValue();
    var first = new Enrolment("bank", 7, true);
    var twin = new Enrolment("bank", 7 + (1L << 40), false);
    var store = new ClaimStore(files, () -> 0);
    store.banks().record(new BankRegister.Entry("one", List.of(first)));
    store.writeBack();

    BankRegister banks = new ClaimStore(files, () -> 0).banks();
    banks.record(new BankRegister.Entry("other", List.of(twin)));

    assertThat(banks.answer(first).mayUseRail()).isTrue();
    assertThat(banks.answer(twin)).isEqualTo(new Enrolment.Answer(false, List.of("one")));
  }
}
