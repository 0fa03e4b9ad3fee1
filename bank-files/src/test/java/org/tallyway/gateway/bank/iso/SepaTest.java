package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

class SepaTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Michał Łoś        | Michal Los
          Иван Примеров     | Ivan Primerov
          Søren Æbelø       | Soren Aebelo
          Işık Đorđević     | Isik Dordevic
          Νίκος             | Nikos
          Nguyễn Thị Groß   | Nguyen Thi Gross
          O’Neil–Ray & Co   | O'Neil-Ray + Co
          Ann 🚲 //Lee      | Ann Lee
          """)
  void aNameIsSpeltAsItsBankWouldSpellIt(String name, String spelt) {
    assertThat(Sepa.spell(name)).isEqualTo(spelt);
  }

  @ParameterizedTest
  @CsvSource({
    "99999999999, EUR, NL91ABNA0417164300, Jan, ''",
    "100000000000, EUR, NL91ABNA0417164300, Jan, at most",
    "1, EUR, CH9300762011623852957, Jan, ''",
    "1, EUR, TR330006100519786457841326, Jan, an IBAN of TR",
    "1, USD, NL91ABNA0417164300, Jan, only EUR",
    "1, EUR, 0012345, Jan, IBAN",
    "1, EUR, NL91ABNA0417164300, , payee_name",
    "1, EUR, NL91ABNA0417164300, 🚲., payee_name"
  })
  void whatSepaCannotCarryIsNamed(
      long cents, String currency, String account, @Nullable String name, String cause) {
    var payment = Decision.of("a", "w", Kind.PAY, cents, currency, "b", account, null, name, null);
    String obstacle = Sepa.obstacleTo(payment).orElse("");
    assertThat(obstacle).contains(cause);
    assertThat(obstacle.isEmpty()).isEqualTo(cause.isEmpty());
  }
}
