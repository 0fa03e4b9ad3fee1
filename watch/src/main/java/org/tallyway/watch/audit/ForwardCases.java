package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.watch.board.Prosecutor;

/**
 * Brings a forward audit's suspect leaves before the board. That audit keeps no earlier leaf, so it
 * cites the count before, or has the operator give the leaf that convicts it.
 */
record ForwardCases(Prosecutor prosecutor, FailedWindow window) {
  /** {@code mirrored} is the mirror's first leaf with the suspect's tag and ordinal, if any. */
  CompletableFuture<Progress> open(Suspect suspect, Optional<Witness.SealedLeaf> mirrored) {
    Witness.SealedLeaf leaf = window.leaf(suspect.slot());
    return switch (suspect.flaw()) {
      case MALFORMED -> prosecutor.report(new Evidence.MalformedLeaf(leaf));
      case REUSED_ORDINAL -> demand(new Demand.Range(leaf.lane(), suspect.otherSlot(), 1), leaf);
      case REUSED_OLD_ORDINAL ->
          mirrored
              .filter(earlier -> earlier.slot() < leaf.slot())
              .<Evidence>map(earlier -> new Evidence.OrdinalMisuse(earlier, leaf))
              .or(() -> window.reused(leaf))
              .map(prosecutor::report)
              .orElseGet(() -> demand(firstUseOf(leaf), leaf));
      case SKIPPED_ORDINAL ->
          window
              .sealedCount(leaf.leaf().tag(), leaf.window())
              .filter(count -> Judge.exceeds(leaf, count))
              .map(count -> prosecutor.report(new Evidence.CountTooLow(count, leaf)))
              .orElseGet(() -> confront(demandSkipped(leaf), leaf));
      case CROWDED_BUCKET -> throw new IllegalArgumentException("A crowd's case cites no leaf.");
    };
  }

  private CompletableFuture<Progress> demandSkipped(Witness.SealedLeaf skip) {
    return SuspectCases.demandBefore(skip, skip.leaf().ordinal() - 1, prosecutor, window)
        .thenCompose(
            news ->
                news.value() instanceof Progress.Answered(Answer.Count count, _)
                    ? prosecutor.report(new Evidence.CountTooLow(Witnesses.count(count), skip))
                    : completedFuture(news.value()));
  }

  private static Demand firstUseOf(Witness.SealedLeaf reuse) {
    return Demand.NthEntry.atSeal(
        reuse.lane(), reuse.leaf().tag(), reuse.leaf().ordinal(), reuse.window() - 1);
  }

  /** The answer comes on another thread, when the counts may be gone, so they are read first. */
  private CompletableFuture<Progress> confront(
      CompletableFuture<Progress> demand, Witness.SealedLeaf leaf) {
    Optional<Witness.SealedCount> before = window.sealedCount(leaf.leaf().tag(), leaf.window() - 1);
    return demand.thenCompose(
        outcome ->
            Witnesses.given(outcome)
                .map(given -> prosecutor.report(evidence(given, leaf, before)))
                .orElse(completedFuture(outcome)));
  }

  private CompletableFuture<Progress> demand(Demand demand, Witness.SealedLeaf leaf) {
    return confront(prosecutor.demand(demand).thenApply(Certified::value), leaf);
  }

  /** An entry that is in order with the suspect was left out of the counts before it. */
  private static Evidence evidence(
      Witness.SealedLeaf given, Witness.SealedLeaf leaf, Optional<Witness.SealedCount> before) {
    return given.slot() > leaf.slot()
        ? new Evidence.OrdinalMisuse(leaf, given)
        : before
            .filter(count -> Judge.exceeds(given, count))
            .<Evidence>map(count -> new Evidence.CountTooLow(count, given))
            .orElse(new Evidence.OrdinalMisuse(given, leaf));
  }
}
