package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Witness;

/**
 * Demands a count from a bucket that a window has crowded. The true one cannot be read, so either
 * silence convicts, or a bucket that leaves an account out.
 *
 * <p>The demand names that window's seal, so it can cost no later bond. Nor can it cost one of a
 * log from before buckets had a limit, since no seal of such a log can be named.
 *
 * @param onEnd runs once nothing more can be done for the case
 */
record CrowdCase(AuditWorld world, Steps steps, OwnCounts own, Suspect suspect, Runnable onEnd) {
  /** The account has one demand open that names a seal, and must catch the moment between two. */
  private static final int TRIES_PER_DEADLINE = 20;

  /** The audit need not have come to the end of the window. */
  void open() {
    long window = suspect.window();
    if (!world.prosecutor().canDemand()
        || world.prosecutor().isGone(own.bondOf(window))
        || isOutOfReach()) {
      onEnd.run();
      return;
    }
    Hash tag = CountsTree.firstTagOf(Math.toIntExact(suspect.otherSlot()));
    var demand = Demand.NthEntry.atSeal(own.lane(), tag, CountProbe.BEYOND_ANY_COUNT, window);
    steps.after(
        world.prosecutor().demandPhantom(demand, own.bondOf(window), List.of()),
        news -> {
          if (news.value() instanceof Progress.Answered(Answer.Count count, _)) {
            confront(Witnesses.count(count));
          } else if (news.value() instanceof Progress.Refused) {
            later(this::open);
          } else {
            onEnd.run();
          }
        });
  }

  private boolean isOutOfReach() {
    long ageMs = world.prosecutor().timeMs() - own.record(suspect.window()).sealedAtMs();
    return world
        .reach()
        .firstKept()
        .map(first -> suspect.window() < first)
        .orElse(ageMs > world.genesis().timing().countsReachMs());
  }

  /** If this finds no leaf, the root is still wrong, and the {@link CountProbe} has it. */
  private void confront(Witness.SealedCount theirs) {
    CountProof ours = own.sample(theirs.proof().tag(), theirs.window()).orElse(null);
    if (ours == null) {
      // The audit has not come to the end of the window.
      later(this::open);
      return;
    }
    steps.fetching(
        () ->
            CountDifference.inBucket(theirs.proof(), ours).stream()
                .flatMap(difference -> evidenceOf(difference).stream())
                .findFirst()
                .ifPresentOrElse(
                    evidence -> steps.after(world.prosecutor().report(evidence), _ -> onEnd.run()),
                    onEnd),
        onEnd);
  }

  private Optional<Evidence> evidenceOf(CountDifference difference) {
    if (!(difference instanceof CountDifference.Found(CountProof proof, long ownCount))) {
      return Optional.empty();
    }
    var theirs = new Witness.SealedCount(own.lane(), suspect.window(), proof);
    return own.witness(proof.tag(), ownCount, Math.max(proof.count(), ownCount - 1))
        .filter(higher -> Judge.exceeds(higher, theirs))
        .map(higher -> new Evidence.CountTooLow(theirs, higher));
  }

  private void later(Runnable step) {
    steps.later(Duration.ofMillis(world.genesis().timing().demandMs() / TRIES_PER_DEADLINE), step);
  }
}
