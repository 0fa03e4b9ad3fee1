package org.tallyway.log.payout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LetterCasesTest {
  @Test
  void theUsualIdsHaveNoAccountRead() {
    List<String> ids =
        List.of(
            "wk01-000017",
            "10042",
            "settlement-1",
            "settlement2",
            "pay-2027W01-17",
            "po_1Nv0FGq9RKhg",
            "0b1e7c52-9d3a-4f60-8a11-5c2e9f7d4b30");

    assertThat(ids).noneMatch(LetterCases.mayHaveBeenRandom(ids));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PO_1NV0FGQ9RKHG", "xkqplmzrtwab", "Kr7Xq2", "RUN-BT7XKQ-001", "#xkqp9"})
  void aRandomIdThatHasLostItsCaseHasItsAccountRead(String id) {
    assertThat(id).matches(LetterCases.mayHaveBeenRandom(List.of(id)));
  }
}
