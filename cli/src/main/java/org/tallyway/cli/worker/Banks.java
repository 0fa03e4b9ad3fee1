package org.tallyway.cli.worker;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.config.Trust;

/**
 * Whose word an entry's outcome is. A mirror only repeats the platform's, and a bank that the trust
 * file does not list may be one.
 */
record Banks(List<String> listed, Set<String> mirrors) {
  static final String OUTSIDE = "outside Tallyway, on the platform's word";
  static final String UNLISTED = "at a bank that this trust file does not list";

  static Banks in(Trust trust) {
    return new Banks(trust.bankNames(), trust.mirrorBankNames());
  }

  /** Why no bank is known to stand behind the entry's outcome, if that is so. */
  Optional<String> caveat(StatementEntry entry) {
    return entry
        .decision()
        .map(
            its ->
                mirrors.contains(its.bank())
                    ? OUTSIDE
                    : listed.contains(its.bank()) ? null : UNLISTED);
  }

  String outcome(StatementEntry entry) {
    return outcome(entry.outcome(), caveat(entry))
        + Words.partBack(entry).map(part -> ", and " + part).orElse("");
  }

  static String outcome(PaymentOutcome outcome, Optional<String> caveat) {
    return caveat
        .map(words -> outcome.code() + " " + words)
        .orElseGet(() -> Words.outcome(outcome));
  }
}
