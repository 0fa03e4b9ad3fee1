package org.tallyway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.decision.AccountForm;

class BanksTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheSandboxTakesAnAccountThatIsNoIbanWithoutAForm(boolean sandbox) {
    var banks = new Banks(Map.of(), Map.of(), Map.of(), sandbox);
    BankTerms noFile = BankTerms.NONE.withForm(AccountForm.USUAL);
    BankTerms sevenDigits = noFile.withForm(AccountForm.matching("[0-9]{7}"));

    assertThat(banks.formUnder(noFile).faultOf("12345").isEmpty()).isEqualTo(sandbox);
    assertThat(banks.formUnder(sevenDigits).faultOf("12345")).isPresent();
    assertThat(banks.formUnder(sevenDigits).faultOf("0012345")).isEmpty();
  }
}
