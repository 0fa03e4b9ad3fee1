package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;

/**
 * Turns a wrong counts root into a conviction. A root alone does not say whose count is wrong, so
 * the probe demands a count. The answer's path shows which subtrees differ from the mirror's, and
 * the next demand goes into one of them: at most 21 demands reach a wrong count.
 */
final class CountProbe {
  /** The wait after a search that found nothing to prove. */
  private static final Duration REST = Duration.ofSeconds(30);

  /** More windows than are sealed within a demand's deadline. */
  private static final int MAX_OWN_PROOFS = 2048;

  /** No tag has this many entries, so only a count can answer. */
  private static final long BEYOND_ANY_COUNT = Decoder.MAX_NUMBER;

  private final AuditWorld world;
  private final Steps steps;
  private final Archive archive;
  private final Loss loss;

  /** The mirror's proof for the tag under each seal that the answer may name, however late. */
  private final NavigableMap<Long, CountProof> ownProofs = new TreeMap<>();

  private @Nullable Hash tag;
  private @Nullable Runnable afterNextWindow;
  private long newestWindow;
  private long firstWrongWindow;

  /** The first window in which the mirror counts the last ordinals that were found lost. */
  private long mendedWindow;

  private boolean newestIsWrong;
  private boolean searching;
  private boolean convicted;

  CountProbe(AuditWorld world, Steps steps, Archive archive, Loss loss) {
    this.loss = loss;
    this.world = world;
    this.steps = steps;
    this.archive = archive;
  }

  /** Takes each window's verdict, in order. */
  void checked(long window, boolean countsAgree) {
    newestWindow = window;
    firstWrongWindow = newestIsWrong ? firstWrongWindow : window;
    newestIsWrong = !countsAgree;
    convicted &= newestIsWrong;
    keepOwnProof();
    Runnable waiting = afterNextWindow;
    afterNextWindow = null;
    if (waiting != null) {
      waiting.run();
    }
    searchIfWrong();
  }

  /** A person has cleared the stop, so a root that is still wrong is a new offence. */
  void cleared() {
    convicted = false;
  }

  private void searchIfWrong() {
    if (newestIsWrong
        && newestWindow >= mendedWindow
        && !searching
        && !convicted
        && world.prosecutor().canDemand()) {
      searching = true;
      askCount(likelyVictim(), CountsTree.DEPTH);
    }
  }

  /** Any tag would do, but one from the window in which the root went wrong may end it at once. */
  private Hash likelyVictim() {
    WindowRecord wrong = archive.record(firstWrongWindow).orElseThrow();
    Hash anyTag = Hash.random(world.random());
    if (wrong.used() == 0) {
      return anyTag;
    }
    long slot = wrong.firstSlot() + world.random().nextInt(wrong.used());
    return Leaf.wellFormed(archive.entries(slot, 1).getFirst().leaf(), slot)
        .map(Leaf::tag)
        .orElse(anyTag);
  }

  private void keepOwnProof() {
    if (tag != null && ownProofs.size() < MAX_OWN_PROOFS) {
      archive.countProof(tag, newestWindow).ifPresent(own -> ownProofs.put(newestWindow, own));
    }
  }

  private void askCount(Hash about, int belowLevel) {
    tag = about;
    ownProofs.clear();
    keepOwnProof();
    demand(about, BEYOND_ANY_COUNT, answer -> compare(answer, belowLevel));
  }

  private void demand(Hash about, long ordinal, Consumer<Answer.Count> onCount) {
    var demand = new Demand.NthEntry(archive.lane(), about, ordinal, newestWindow + 1);
    steps.after(
        world.prosecutor().demand(demand),
        news -> {
          if (news.value() instanceof Progress.Answered(Answer.Count count, _)) {
            onCount.accept(count);
          } else {
            end(news.value());
          }
        });
  }

  private void compare(Answer.Count answer, int belowLevel) {
    if (answer.window() > newestWindow) {
      afterNextWindow = () -> compare(answer, belowLevel);
      return;
    }
    CountProof own = ownProofs.get(answer.window());
    switch (own == null
        ? new CountDifference.None()
        : CountDifference.between(answer.proof(), own, belowLevel, world.random())) {
      case CountDifference.Near(Hash next, int level) -> askCount(next, level);
      case CountDifference.Found(CountProof theirs, long ownCount) ->
          accuse(new Witness.SealedCount(archive.lane(), answer.window(), theirs), ownCount);
      case CountDifference.None() -> rest();
    }
  }

  private void accuse(Witness.SealedCount theirs, long ownCount) {
    Hash about = theirs.proof().tag();
    if (loss.explains(theirs.window(), about, ownCount, theirs.proof().count())) {
      mendedWindow = archive.openWindow();
      tag = null;
      searching = false;
    } else if (theirs.proof().count() > ownCount) {
      // The entry does not exist, and a lower count would contradict this one.
      demand(
          about,
          theirs.proof().count(),
          lower -> report(new Evidence.CountTooLow(Witnesses.count(lower), theirs)));
    } else {
      archive
          .entry(about, ownCount)
          .flatMap(entry -> Witnesses.leaf(archive, entry.leaf().slot()))
          .ifPresentOrElse(leaf -> report(new Evidence.CountTooLow(theirs, leaf)), this::rest);
    }
  }

  private void report(Evidence evidence) {
    steps.after(world.prosecutor().report(evidence), this::end);
  }

  private void end(Progress outcome) {
    convicted = outcome instanceof Progress.Convicted;
    rest();
  }

  private void rest() {
    tag = null;
    ownProofs.clear();
    steps.later(
        REST,
        () -> {
          searching = false;
          searchIfWrong();
        });
  }
}
