package org.tallyway.records;

import java.util.Optional;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/** What a search asks of a decision besides its {@link Term}. */
record Filter(Optional<PaymentOutcome> outcome, Optional<Kind> kind, Optional<String> bank) {
  static final Filter NONE = new Filter(Optional.empty(), Optional.empty(), Optional.empty());

  boolean takes(PaymentOutcome present) {
    return outcome.map(present::equals).orElse(true);
  }

  boolean takes(Decision decision) {
    return kind.map(decision.kind()::equals).orElse(true)
        && bank.map(decision.bank()::equals).orElse(true);
  }
}
