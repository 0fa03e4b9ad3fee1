package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Fetches the counts from which a forward audit starts, as the board's parties hold them, and
 * convicts any that is below a leaf in the mirror.
 *
 * @param then runs once they are all in
 */
record FirstCounts(
    AuditWorld world,
    Steps steps,
    LaneWatch lane,
    WindowRecord seal,
    BareCounts counts,
    Runnable then) {
  private static final Duration PAUSE = Duration.ofMillis(500);

  void fetchFrom(int index) {
    fetch(index, index);
  }

  private void fetch(int index, int thisTry) {
    if (index == CountsPage.PAGES) {
      then.run();
    } else if (!world.prosecutor().isGone(seal.reserved().bond())) {
      steps.after(
          world.sources().parties().countsPage(seal, index, thisTry),
          page ->
              page.ifPresentOrElse(
                  this::take, () -> steps.later(PAUSE, () -> fetch(index, thisTry + 1))));
    }
  }

  private void take(CountsPage page) {
    counts.fill(page);
    Runnable next = () -> fetchFrom(page.index() + 1);
    steps.fetching(
        () ->
            lane.read(mirror -> tooLowIn(page, mirror))
                .flatMap(evidence -> evidence)
                .ifPresentOrElse(
                    evidence -> steps.after(world.prosecutor().report(evidence), _ -> next.run()),
                    next),
        next);
  }

  private Optional<Evidence> tooLowIn(CountsPage page, Archive mirror) {
    Map<Hash, Long> theirs = page.counts();
    return mirror
        .countsPage(page.index(), Math.min(seal.window(), mirror.sealedWindows() - 1))
        .stream()
        .flatMap(own -> own.counts().entrySet().stream())
        .filter(own -> own.getValue() > theirs.getOrDefault(own.getKey(), 0L))
        .flatMap(own -> Witnesses.entry(mirror, own.getKey(), own.getValue()).stream())
        .findFirst()
        .map(
            leaf ->
                new Evidence.CountTooLow(
                    new Witness.SealedCount(
                        seal.lane(), seal.window(), page.proof(leaf.leaf().tag())),
                    leaf));
  }
}
