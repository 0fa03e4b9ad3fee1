package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.watch.board.Prosecutor;

/** Brings each suspect leaf before the board, and forgets it once it is judged. */
final class SuspectCases {
  private final Prosecutor prosecutor;
  private final Steps steps;
  private final Archive archive;
  private final OwnCounts own;
  private final Findings findings;
  private final Set<Suspect> underWay = new HashSet<>();

  SuspectCases(
      Prosecutor prosecutor, Steps steps, Archive archive, OwnCounts own, Findings findings) {
    this.own = own;
    this.prosecutor = prosecutor;
    this.steps = steps;
    this.archive = archive;
    this.findings = findings;
  }

  /** Opens a case for each suspect that can be proven by now. */
  void open() {
    for (Suspect suspect : findings.suspects()) {
      if (underWay.add(suspect)) {
        steps.fetching(
            () ->
                Witnesses.leaf(archive, suspect.slot())
                    .ifPresentOrElse(leaf -> open(suspect, leaf), () -> underWay.remove(suspect)),
            () -> close(suspect));
      }
    }
  }

  private void open(Suspect suspect, Witness.SealedLeaf leaf) {
    CompletableFuture<Progress> judged =
        switch (suspect.flaw()) {
          case MALFORMED -> prosecutor.report(new Evidence.MalformedLeaf(leaf));
          case REUSED_ORDINAL -> reportReuse(Witnesses.leaf(archive, suspect.otherSlot()), leaf);
          case REUSED_OLD_ORDINAL -> reportReuse(linked(suspect.otherSlot()), leaf);
          case SKIPPED_ORDINAL -> demandSkipped(prosecutor, own, leaf);
        };
    steps.after(judged, _ -> close(suspect));
  }

  private void close(Suspect suspect) {
    findings.judged(suspect);
    underWay.remove(suspect);
  }

  private Optional<Witness.SealedLeaf> linked(long link) {
    return link == 0 ? Optional.empty() : Witnesses.leaf(archive, archive.slotOf(link));
  }

  private CompletableFuture<Progress> reportReuse(
      Optional<Witness.SealedLeaf> firstUse, Witness.SealedLeaf leaf) {
    return firstUse
        // If the first use is lost, the link leads to the entry before it.
        .filter(earlier -> earlier.leaf().ordinal() >= leaf.leaf().ordinal())
        .<Evidence>map(earlier -> new Evidence.OrdinalMisuse(earlier, leaf))
        .or(() -> own.reused(leaf))
        .map(prosecutor::report)
        .orElseGet(() -> completedFuture(new Progress.Refused("the earlier window lacks entries")));
  }

  /**
   * The operator has no good answer. Silence convicts, so does a count below this leaf's ordinal,
   * and an entry sealed later to fill the gap is a reused ordinal, which the audit will meet.
   */
  static CompletableFuture<Progress> demandSkipped(
      Prosecutor prosecutor, OwnCounts own, Witness.SealedLeaf after) {
    if (!prosecutor.canDemand()) {
      return completedFuture(new Progress.Refused("this watch has no board account"));
    }
    Leaf leaf = after.leaf();
    return prosecutor
        .demandPhantom(
            new Demand.NthEntry(after.lane(), leaf.tag(), leaf.ordinal() - 1, after.window() + 1),
            own.sealedCount(leaf.tag(), after.window() - 1).stream().toList())
        .thenCompose(
            news ->
                news.value() instanceof Progress.Answered(Answer.Count count, _)
                    ? prosecutor.report(new Evidence.CountTooLow(Witnesses.count(count), after))
                    : completedFuture(news.value()));
  }
}
