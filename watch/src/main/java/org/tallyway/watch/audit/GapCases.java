package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.watch.board.Prosecutor;

/**
 * Demands every entry of the unsettled {@link ClaimedGaps}. A demand ends in evidence, with its
 * bond, or on the board's word that an earlier bond has paid. None names a seal, so they can run
 * side by side, and for however long it takes.
 */
final class GapCases {
  /** The account's line on the board holds about a thousand, and also takes workers' demands. */
  private static final int MAX_OPEN = 256;

  private static final Duration ADJOURNMENT = Duration.ofSeconds(30);

  /** One bucket's. */
  private static final class Case {
    final ClaimedGaps gaps;
    final int bucket;
    final Witness.SealedCount theirs;
    final Deque<Gap> unasked = new ArrayDeque<>();
    int open;

    Case(ClaimedGaps gaps, int bucket) {
      this.gaps = gaps;
      this.bucket = bucket;
      ClaimedGaps.Bucket stored = gaps.in(bucket);
      theirs = stored.unsettled().orElseThrow();
      stored.gaps().stream()
          .filter(gap -> gap.last() == countOf(gap.tag()).proof().count())
          .forEach(unasked::add);
    }

    Witness.SealedCount countOf(Hash tag) {
      CountProof any = theirs.proof();
      return new Witness.SealedCount(
          theirs.lane(), theirs.window(), new CountProof(tag, any.rows(), any.path()));
    }

    boolean isOver() {
      return open == 0 && unasked.isEmpty();
    }
  }

  private final Prosecutor prosecutor;
  private final Steps steps;
  private final OwnCounts own;
  private final Concessions concessions;
  private final Runnable onSettled;
  private final Set<Integer> underWay = new HashSet<>();
  private @Nullable ClaimedGaps gaps;
  private @Nullable Case newest;
  private int open;

  /** The seals whose counts may show that an entry was not yet due, for the cases of one window. */
  private List<Long> earlierSeals = List.of();

  private long earlierSealsOf = -1;

  GapCases(
      Prosecutor prosecutor,
      Steps steps,
      OwnCounts own,
      Concessions concessions,
      Runnable onSettled) {
    this.prosecutor = prosecutor;
    this.steps = steps;
    this.own = own;
    this.concessions = concessions;
    this.onSettled = onSettled;
  }

  /** Files as many demands as there is room for, against the bond of the newest checked window. */
  void open(long newestWindow) {
    ClaimedGaps standing = concessions.gapsOf(newestWindow);
    if (!standing.equals(gaps)) {
      gaps = standing;
      newest = null;
      open = 0;
      underWay.clear();
    }
    while (open < MAX_OPEN && prosecutor.canDemand() && !prosecutor.isGone(standing.bond())) {
      Case next = newest == null || newest.unasked.isEmpty() ? nextCase(standing) : newest;
      if (next == null || next.theirs.window() > newestWindow) {
        return;
      }
      newest = next;
      underWay.add(next.bucket);
      Gap gap = next.unasked.pop();
      if (gap.last() - 1 > gap.after()) {
        next.unasked.add(new Gap(gap.tag(), gap.after(), gap.last() - 1));
      }
      open++;
      next.open++;
      demand(next, gap.tag(), gap.last());
    }
  }

  private @Nullable Case nextCase(ClaimedGaps standing) {
    int bucket = standing.nextUnsettled(0);
    while (underWay.contains(bucket)) {
      bucket = standing.nextUnsettled(bucket + 1);
    }
    return bucket < 0 ? null : new Case(standing, bucket);
  }

  /** Its id is the same after a restart, so that an answer or a miss meanwhile is not lost. */
  private void demand(Case its, Hash tag, long ordinal) {
    long window = its.theirs.window();
    List<Witness.SealedCount> earlier =
        earlierSeals(window).stream().flatMap(seal -> own.sealedCount(tag, seal).stream()).toList();
    steps.after(
        prosecutor.demandPhantom(
            new Demand.NthEntry(own.lane(), tag, ordinal, window + 1), its.gaps.bond(), earlier),
        news -> judge(its, tag, ordinal, news));
  }

  /** The one before the bond's first, and the last that needed no gap. */
  private List<Long> earlierSeals(long window) {
    if (earlierSealsOf != window) {
      long first = concessions.firstOfBond(window);
      earlierSealsOf = window;
      earlierSeals =
          LongStream.concat(
                  LongStream.of(first - 1),
                  LongStream.iterate(window - 1, seal -> seal >= first, seal -> seal - 1)
                      .filter(concessions::areNeedless)
                      .limit(1))
              .boxed()
              .toList();
    }
    return earlierSeals;
  }

  private void judge(Case its, Hash tag, long ordinal, Certified<Progress> news) {
    if (!its.gaps.equals(gaps) || Prosecutor.isGone(its.gaps.bond(), news.status())) {
      return;
    }
    Runnable adjourn = () -> steps.later(ADJOURNMENT, () -> demand(its, tag, ordinal));
    Optional<Evidence> evidence = provenBy(news.value(), its.countOf(tag));
    if (evidence.isPresent()) {
      steps.after(prosecutor.report(evidence.get()), _ -> adjourn.run());
    } else if (news.value() instanceof Progress.Refused) {
      adjourn.run();
    } else {
      open--;
      its.open--;
      if (its.isOver()) {
        its.gaps.settle(its.bucket);
        underWay.remove(its.bucket);
      }
      onSettled.run();
    }
  }

  private Optional<Evidence> provenBy(Progress answer, Witness.SealedCount theirs) {
    return answer instanceof Progress.Answered(Answer.Count lower, _)
        ? Optional.of(new Evidence.CountTooLow(Witnesses.count(lower), theirs))
        : Witnesses.given(answer)
            .flatMap(
                leaf ->
                    Judge.reuses(leaf, theirs)
                        ? Optional.of(new Evidence.OrdinalMisuse(theirs, leaf))
                        : own.uncountedBefore(theirs.window(), leaf));
  }
}
