package org.tallyway.cli.worker;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Money;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.evidence.Conviction;

/** Amounts, times and users' text, as people read them. */
final class Words {
  private Words() {}

  static Optional<String> majorUnits(Decision decision) {
    return Money.majorUnits(decision.amountMinor(), decision.currency());
  }

  static String amount(Decision decision) {
    return Money.words(decision.amountMinor(), decision.currency());
  }

  static String decision(Decision decision) {
    return "%s of %s, account %s at %s, id %s%s"
        .formatted(
            decision.kind().code(),
            amount(decision),
            decision.account(),
            decision.bank(),
            decision.id(),
            decision.reason() == null ? "" : ": " + decision.reason());
  }

  static String time(Instant instant) {
    return instant.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  static String conviction(Conviction conviction) {
    return "the operator was convicted of %s in lane %s, window %s; %s"
        .formatted(
            conviction.evidence().offence().code(),
            conviction.charge().lane(),
            conviction.charge().window(),
            conviction.forfeited() > 0
                ? "its bond of " + conviction.forfeited() + " was forfeited"
                : "that bond was already gone");
  }

  /** The verdict in one sentence, then whatever a reader should know beside it. */
  static List<String> verdict(Verdict verdict) {
    List<String> lines = new ArrayList<>();
    String count = verdict.entries() + (verdict.entries() == 1 ? " entry" : " entries");
    lines.add(
        verdict.complete()
            ? "Complete and verified as of %s: %s.".formatted(time(verdict.asOf()), count)
            : "NOT COMPLETE as of %s: %s verified.".formatted(time(verdict.asOf()), count));
    lines.addAll(verdict.faults());
    if (verdict.board().convictions().size() > 0) {
      lines.add(
          "The operator has been convicted of cheating (convictions: %s), and is now %s."
              .formatted(verdict.board().convictions().size(), verdict.board().standing().code()));
    }
    return lines;
  }
}
