package org.tallyway.gateway.bank.iso;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.iso.StatusReport.Word;

/** All that a bank's reports say of one transfer. Their order does not matter. */
record TransferReports(Set<Word> words) {
  static TransferReports of(List<StatusReport> reports, Attempt attempt) {
    var words = EnumSet.noneOf(Word.class);
    reports.forEach(report -> words.addAll(report.on(attempt)));
    return new TransferReports(words);
  }

  /** A file that was accepted and also rejected whole may have reached the bank twice. */
  Optional<BankAnswer> outcome() {
    boolean withAll = words.contains(Word.REJECTED_WITH_ALL);
    boolean byName = words.contains(Word.REJECTED) || words.contains(Word.SENT_BACK);
    if (words.contains(Word.SETTLED)) {
      return byName || withAll ? Optional.empty() : Optional.of(BankAnswer.EXECUTED);
    }
    return byName || (withAll && !words.contains(Word.ACCEPTED))
        ? Optional.of(BankAnswer.REJECTED)
        : Optional.empty();
  }

  /** Whether some report rejects it. Where that gives no {@link #outcome}, waiting gives none. */
  boolean hasRejection() {
    return words.stream().anyMatch(word -> word != Word.SETTLED && word != Word.ACCEPTED);
  }

  /**
   * Whether it was refused for a fault of the payer, and neither settled nor rejected for any other
   * reason.
   */
  boolean isUnfunded() {
    return words.contains(Word.UNFUNDED)
        && EnumSet.of(Word.UNFUNDED, Word.ACCEPTED).containsAll(words);
  }

  /** Whether it was settled, and also rejected other than as a duplicate. */
  boolean isContradictory() {
    return words.contains(Word.SETTLED) && hasRejection();
  }

  /** Whether a further report says that money which was settled has come back. */
  boolean isUndoneBy(TransferReports later) {
    return words.contains(Word.SETTLED) && later.words.equals(Set.of(Word.SENT_BACK));
  }
}
