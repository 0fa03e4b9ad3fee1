package org.tallyway.watch.audit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Finds all the gaps that a bond's seal counts, in the counts that the operator must deliver. A
 * {@link CountProbe} finds one at a time, and a bond's first seal may restate any number. It is
 * done once for a bond, since a later gap contradicts the seal before it.
 */
final class RestatedCounts {
  private final AuditWorld world;
  private final Steps steps;
  private final Archive archive;
  private final Findings findings;
  private final Concessions concessions;
  private final Loss loss;
  private final Runnable onExplained;
  private boolean fetching;
  private int tries;

  /** {@code onExplained} runs once the wrong roots have been judged again. */
  RestatedCounts(
      AuditWorld world,
      Steps steps,
      Archive archive,
      Findings findings,
      Concessions concessions,
      Loss loss,
      Runnable onExplained) {
    this.world = world;
    this.steps = steps;
    this.archive = archive;
    this.findings = findings;
    this.concessions = concessions;
    this.loss = loss;
    this.onExplained = onExplained;
  }

  void review(ReachReport reach, Status status) {
    if (fetching || !reach.pledged() || !world.prosecutor().canDemand()) {
      return;
    }
    Optional<Complaint> own = world.prosecutor().ownComplaintForCounts(reach);
    long window = own.map(Complaint::from).orElse(reach.firstComplainable());
    if (!findings.hasWrongRoot(window)) {
      return;
    }
    WindowRecord seal = archive.record(window).orElseThrow();
    Optional<ClaimedGaps.Reading> reading =
        concessions.gapsOf(window).reading().filter(its -> loss.isUnderWay() || !its.besideLoss());
    if (reading.filter(ClaimedGaps.Reading::isOver).isPresent()) {
      return;
    }
    if (own.isPresent()) {
      fetch(
          seal, reading.filter(its -> its.window() == window).map(its -> its.nextPage()).orElse(0));
    } else if (status.timeMs() - seal.sealedAtMs() > world.genesis().timing().demandMs()) {
      world.prosecutor().complain(seal, true);
    }
  }

  /** After a failure, the next review tries again. */
  private void fetch(WindowRecord seal, int index) {
    fetching = !world.prosecutor().isGone(seal.reserved().bond());
    if (fetching) {
      steps.after(
          world.sources().parties().countsPage(seal, index, tries++),
          page -> {
            fetching = false;
            page.ifPresent(
                theirs ->
                    archive
                        .countsPage(index, seal.window())
                        .ifPresent(own -> compare(theirs, own, seal)));
          });
    }
  }

  private void compare(CountsPage theirs, CountsPage own, WindowRecord seal) {
    ClaimedGaps gaps = concessions.gapsOf(seal.window());
    for (List<Gap> inBucket : gapsByBucket(theirs, own, seal.window()).values()) {
      gaps.claim(
          inBucket,
          new Witness.SealedCount(
              seal.lane(), seal.window(), theirs.proof(inBucket.getFirst().tag())));
    }
    var reading =
        new ClaimedGaps.Reading(seal.window(), nextThatMayDiffer(theirs, own), loss.isUnderWay());
    gaps.note(reading);
    if (reading.isOver()) {
      concessions.review(seal.window(), onExplained);
    } else {
      fetch(seal, reading.nextPage());
    }
  }

  /**
   * An honest log counts its lost entries, so a gap that they can account for is learnt as theirs.
   * An account that is known to have lost some is left to the probe, whose counts are newer.
   */
  private Map<Integer, List<Gap>> gapsByBucket(CountsPage theirs, CountsPage own, long window) {
    ClaimedGaps known = concessions.gapsOf(window);
    Map<Hash, Long> ownCounts = own.counts();
    return theirs.counts().entrySet().stream()
        .map(row -> new Gap(row.getKey(), ownCounts.getOrDefault(row.getKey(), 0L), row.getValue()))
        .filter(gap -> gap.last() > gap.after() && gap.last() > known.countOf(gap.tag()))
        .filter(gap -> !loss.concerns(gap.tag()))
        .filter(gap -> !loss.explains(window, gap.tag(), gap.after(), gap.last()))
        .collect(
            Collectors.groupingBy(
                gap -> CountsTree.bucketOf(gap.tag()), TreeMap::new, Collectors.toList()));
  }

  /** The first page of the nearest later subtree that differs, or else the end. */
  private static int nextThatMayDiffer(CountsPage theirs, CountsPage own) {
    for (int level = 0; level < own.path().size(); level++) {
      int subtree = own.index() >> level;
      if (subtree % 2 == 0 && !theirs.path().get(level).equals(own.path().get(level))) {
        return (subtree + 1) << level;
      }
    }
    return CountsPage.PAGES;
  }
}
