package org.tallyway.gateway.bank.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.json.Json;

class HttpReturnsTest {
  @Test
  void aLookUpWithAnAmountUnderAnotherNameIsNoWholeReturn() {
    byte[] answer =
        "{\"status\": \"returned\", \"amount_returned\": 4500}".getBytes(StandardCharsets.UTF_8);
    assertThat(HttpProvider.wordIn(Json.parse(answer))).isEqualTo(new Word.Executed());
  }

  @Test
  void aLookUpThatGivesAPartIsNoWholeReturn() {
    String part = "{\"status\": \"returned\", \"returned_minor\": 50}";

    assertThat(HttpProvider.wordIn(Json.parse(part.getBytes(StandardCharsets.UTF_8))))
        .isEqualTo(new Word.Executed());
  }

  @Test
  void aListHasWholeReturnsPartsAndCodes() {
    assertThat(
            read(
                "'references': ['a'], 'returns': [{'reference': 'b', 'code': 'AC04'}, {'reference': 'c', 'returned_minor': 3, 'paid_minor': 9}]"))
        .isEqualTo(
            new Provider.Returns(
                List.of("a", "b"),
                List.of(new Provider.Part("c", 3, 9)),
                Map.of("b", "AC04", "c", ""),
                "n",
                true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'returned_minor': 3",
        "'amount_minor': 3",
        "'returned_minor': 4, 'paid_minor': 3",
        "'returned_minor': 0, 'paid_minor': 3"
      })
  void anUnclearPartIsNeverTakenForAWholeReturn(String fields) {
    Provider.Returns page =
        read("'returns': [{'reference': 'a', " + fields + "}, {'reference': 'b'}, 7]");

    assertThat(page.references()).containsExactly("b");
    assertThat(page.parts()).isEmpty();
    assertThat(page.unclear()).map(Provider.Unclear::reference).containsExactly("a", "");
  }

  private static Provider.Returns read(String fields) {
    return HttpProvider.returnsIn(
        Json.parse(
            ("{" + fields + ", 'next': 'n'}").replace('\'', '"').getBytes(StandardCharsets.UTF_8)),
        "");
  }
}
