package org.tallyway.client.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.Json;

class DecisionJsonTest {

  @Test
  void textIsKeptExactlyAndTheAccountIsMadeCanonical() {
    Decision decision = read("9007199254740991");

    assertThat(decision.id()).isEqualTo("é😀");
    assertThat(decision.reason()).isEqualTo("line\n\"two\"");
    assertThat(decision.account()).isEqualTo("DE890001");
    assertThat(DecisionJson.read(Json.parse(Json.write(decision, DecisionJson::write))))
        .isEqualTo(decision);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-1",
        "1.0",
        "1e2",
        "\"1\"",
        "true",
        "null",
        "9007199254740992",
        "18446744073709551617",
        "1, \"amount_minor\": 1",
        "1, \"amount_minor_\": 1"
      })
  void anAmountIsNeverRoundedOrGuessed(String amount) {
    assertThatThrownBy(() -> read(amount)).hasMessageContaining("amount_minor");
  }

  private static Decision read(String amount) {
    String form =
        """
      {"id": "é😀", "worker": "w", "kind": "pay", "currency": "EUR", "bank": "bank-3",
       "account": "de89 0001", "reason": "line\\n\\"two\\"", "ref": null, "amount_minor": AMOUNT}""";
    return DecisionJson.read(Json.parseItem(form.replace("AMOUNT", amount).getBytes(UTF_8)));
  }
}
