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

    assertThat(banks.recorded("bank"))
        .isEqualTo(new Enrolment.Recorded(List.of(first.rail()), List.of("one"), List.of(), 0));
  }

  @Test
  void theLongestKeyLifeStaysAcrossARestart() {
    var files = new MemoryKeyValue();
    var store = new ClaimStore(files, () -> 0);
    store.banks().record(withKeyLife(3600));
    assertThat(store.banks().has(withKeyLife(86_400))).isFalse();
    store.banks().record(withKeyLife(86_400));
    store.writeBack();

    BankRegister banks = new ClaimStore(files, () -> 0).banks();
    banks.record(withKeyLife(3600));

    assertThat(banks.recorded("bank").longestKeyLifeSeconds()).isEqualTo(86_400);
  }

  private static BankRegister.Entry withKeyLife(long seconds) {
    return new BankRegister.Entry(
        "one", List.of(new Enrolment("bank", 7, false, Enrolment.ANY_SETUP, seconds)));
  }
}
