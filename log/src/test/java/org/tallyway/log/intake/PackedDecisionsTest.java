package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;

class PackedDecisionsTest {
  @Test
  void eachComesBackAsItWasTypedInEitherVersion() {
    Decision plain = Decision.of("a", "w", Kind.PAY, 1, "EUR", "b", "A1", null, null, null);
    List<Decision> all =
        List.of(
            plain,
            Decision.of(
                "é́", "w", Kind.PAY, 2, "JPY", "b", "acct_1x", "ü".repeat(256), "Zoë", null),
            Decision.of("r", "w", Kind.RELEASE, 3, "EUR", "b", "w@example.org", null, null, "h"),
            plain.with(new Details("old", null, "COBADEFF", "trips")));

    assertThat(new PackedDecisions(all)).containsExactlyElementsOf(all);
  }
}
