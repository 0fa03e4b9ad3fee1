package org.tallyway.watch.audit;

import org.tallyway.watch.board.Prosecutor;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.evidence.Witness;
import java.util.Optional;
import org.tallyway.protocol.evidence.Evidence;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.demand.Demand;
import static java.util.concurrent.CompletableFuture.completedFuture;

/**
 * Brings a forward audit's suspect leaves before the board. That audit keeps no earlier leaf, so it
 * has the operator give the one that convicts it.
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
              .map(earlier -> confront(earlier, leaf))
              .orElseGet(() -> demand(firstUseOf(leaf), leaf));
      case SKIPPED_ORDINAL ->
          window
              .sealedCount(leaf.leaf().tag(), leaf.window())
              .filter(count -> Judge.exceeds(leaf, count))
              .map(count -> prosecutor.report(new Evidence.CountTooLow(count, leaf)))
              .orElseGet(
                  () ->
                      SuspectCases.demandSkipped(prosecutor, window, leaf)
                          .thenCompose(outcome -> confront(outcome, leaf)));
    };
  }

  private static Demand firstUseOf(Witness.SealedLeaf reuse) {
    return Demand.NthEntry.atSeal(
        reuse.lane(), reuse.leaf().tag(), reuse.leaf().ordinal(), reuse.window() - 1);
  }

  private CompletableFuture<Progress> demand(Demand demand, Witness.SealedLeaf leaf) {
    return prosecutor.demand(demand).thenCompose(news -> confront(news.value(), leaf));
  }

  private CompletableFuture<Progress> confront(Progress outcome, Witness.SealedLeaf leaf) {
    return Witnesses.given(outcome)
        .map(given -> confront(given, leaf))
        .orElse(completedFuture(outcome));
  }

  /** An entry that is in order with the suspect was left out of the counts before it. */
  private CompletableFuture<Progress> confront(Witness.SealedLeaf given, Witness.SealedLeaf leaf) {
    if (given.slot() > leaf.slot()) {
      return prosecutor.report(new Evidence.OrdinalMisuse(leaf, given));
    }
    return prosecutor.report(
        window
            .uncounted(given, leaf.window() - 1)
            .orElse(new Evidence.OrdinalMisuse(given, leaf)));
  }
}
