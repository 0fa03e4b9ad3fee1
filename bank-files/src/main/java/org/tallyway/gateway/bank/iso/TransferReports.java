package org.tallyway.gateway.bank.iso;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.iso.StatusReport.Word;

/** All that a bank's reports say of one transfer. */
record TransferReports(Set<Word> words) {
  private static final Set<Word> SETTLEMENTS = EnumSet.of(Word.SETTLED, Word.SETTLED_WITH_ALL);
  private static final Set<Word> FAULTS =
      EnumSet.of(Word.REJECTED, Word.SENT_BACK, Word.REJECTED_WITH_ALL);
  private static final Set<Word> ASIDES =
      EnumSet.of(
          Word.ACCEPTED,
          Word.ACCEPTED_BY_NAME,
          Word.TAKEN_BACK,
          Word.MAY_BE_THE_PAYERS,
          Word.SINGLED_OUT,
          Word.DROPPED);

  TransferReports and(TransferReports more) {
    var all = EnumSet.noneOf(Word.class);
    all.addAll(words);
    all.addAll(more.words);
    return new TransferReports(all);
  }

  /** A file that was accepted and also rejected whole may have reached the bank twice. */
  Optional<BankAnswer> outcome() {
    if (hasSettlement()) {
      return Optional.of(BankAnswer.EXECUTED).filter(_ -> isSettled() && !hasFault());
    }
    boolean byName = words.contains(Word.REJECTED) || words.contains(Word.SENT_BACK);
    return Optional.of(BankAnswer.REJECTED)
        .filter(_ -> !isTakenBack() && !words.contains(Word.MAY_BE_THE_PAYERS))
        .filter(_ -> byName || (hasFault() && !words.contains(Word.ACCEPTED)));
  }

  boolean isTakenBack() {
    return words.contains(Word.TAKEN_BACK);
  }

  /** Whether some report settles it or its file. */
  boolean hasSettlement() {
    return !Collections.disjoint(words, SETTLEMENTS);
  }

  /** Whether that is certainly meant for this transfer, and not only for the rest of its file. */
  boolean isSettled() {
    return isSettlement(this);
  }

  boolean isSettledByName() {
    return words.contains(Word.SETTLED) && !callsUnpaid();
  }

  /** Like {@link #isSettled}, of one report among all. */
  boolean isSettlement(TransferReports all) {
    return words.contains(Word.SETTLED)
        || (hasSettlement() && !all.words.contains(Word.SINGLED_OUT));
  }

  /** Whether some report rejects it in a way that can be final. */
  boolean hasFault() {
    return !Collections.disjoint(words, FAULTS);
  }

  /** Whether a refusal stands that would let it be paid another way. */
  boolean standsRefused() {
    return (hasFault() || blamesThePayer()) && !isTakenBack();
  }

  /** Whether some report rejects it. Where that gives no {@link #outcome}, waiting gives none. */
  boolean hasRejection() {
    return words.stream().anyMatch(word -> !SETTLEMENTS.contains(word) && !ASIDES.contains(word));
  }

  boolean blamesThePayer() {
    return words.contains(Word.UNFUNDED);
  }

  /**
   * Whether it was refused for a fault of the payer, not accepted since, and neither settled nor
   * rejected for any other reason.
   */
  boolean isUnfunded() {
    return isOnly(Word.UNFUNDED) && !isTakenBack();
  }

  boolean isSentBack() {
    return isOnly(Word.SENT_BACK);
  }

  /** Whether it was settled, and also dropped, or rejected other than as a duplicate. */
  boolean isContradictory() {
    return hasSettlement() && callsUnpaid();
  }

  boolean callsUnpaid() {
    return hasRejection() || words.contains(Word.DROPPED);
  }

  /**
   * Whether this says that the bank is at work on it, and not only on the rest of its file.
   *
   * @param all what all reports say of it
   */
  boolean isAcceptance(TransferReports all) {
    return words.contains(Word.ACCEPTED_BY_NAME)
        || (words.contains(Word.ACCEPTED) && !all.words.contains(Word.SINGLED_OUT));
  }

  /** Whether it settles or rejects in a way that was not said before. */
  boolean addsTo(TransferReports earlier) {
    return words.stream().anyMatch(word -> !ASIDES.contains(word) && !earlier.words.contains(word));
  }

  private boolean isOnly(Word wanted) {
    return words.contains(wanted)
        && words.stream().allMatch(word -> word == wanted || ASIDES.contains(word));
  }
}
