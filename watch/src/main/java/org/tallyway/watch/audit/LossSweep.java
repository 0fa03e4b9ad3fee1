package org.tallyway.watch.audit;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;

/**
 * Learns many lost ordinals at once. A {@link CountProbe} follows one difference, and then waits
 * for the next seal. This follows all that an answer shows, side by side. It accuses nobody: what
 * the loss does not explain, or the board does not answer, is left to the probe.
 */
final class LossSweep {
  private static final Logger LOG = System.getLogger(LossSweep.class.getName());

  /** The account's line on the board also takes workers' demands. */
  private static final int MAX_OPEN = 64;

  private record Answered(Answer.Count answer, int belowLevel) {}

  private final AuditWorld world;
  private final Steps steps;
  private final OwnCounts own;
  private final Loss loss;

  /** The deepest comes first, which keeps it short. */
  private final Deque<CountDifference.Near> waiting = new ArrayDeque<>();

  /** Answers under seals that the audit has not reached. */
  private final List<Answered> early = new ArrayList<>();

  private int open;
  private long demandsLeft;
  private long newestWindow;

  LossSweep(AuditWorld world, Steps steps, OwnCounts own, Loss loss) {
    this.world = world;
    this.steps = steps;
    this.own = own;
    this.loss = loss;
  }

  /** Takes each window once it is checked, in order. */
  void checked(long window) {
    newestWindow = window;
    List<Answered> due = List.copyOf(early);
    early.clear();
    due.forEach(this::take);
  }

  /** Begins at an answer under a checked seal, unless a sweep runs or one search is enough. */
  void beginAt(Answer.Count answer) {
    if (open == 0 && loss.isLearningAt(answer.window()) && loss.unexplained() > 1) {
      LOG.log(
          Level.INFO,
          "Lane %s: the audit asks on the board whose counts hold %s lost entries."
              .formatted(own.lane(), loss.unexplained()));
      // A false map could otherwise lead it into every bucket.
      demandsLeft = loss.unexplained() * CountsTree.DEPTH;
      waiting.clear();
      open++;
      take(new Answered(answer, CountsTree.DEPTH));
    }
  }

  private void take(Answered answered) {
    long window = answered.answer().window();
    if (window > newestWindow) {
      early.add(answered);
      return;
    }
    CountProof theirs = answered.answer().proof();
    own.sample(theirs.tag(), window)
        .ifPresent(
            ours -> {
              CountDifference.inBucket(theirs, ours).forEach(each -> learn(each, window));
              CountDifference.besidePath(theirs, ours, answered.belowLevel())
                  .reversed()
                  .forEach(waiting::push);
            });
    closeOne();
  }

  private void learn(CountDifference difference, long window) {
    if (difference instanceof CountDifference.Found(CountProof theirs, long ownCount)) {
      var _ = loss.explains(window, theirs.tag(), ownCount, theirs.count());
    }
  }

  private void closeOne() {
    open--;
    while (open < MAX_OPEN && demandsLeft > 0 && loss.unexplained() > 0 && !waiting.isEmpty()) {
      open++;
      demandsLeft--;
      ask(waiting.pop());
    }
  }

  private void ask(CountDifference.Near near) {
    var demand =
        new Demand.NthEntry(own.lane(), near.tag(), CountProbe.BEYOND_ANY_COUNT, newestWindow + 1);
    steps.after(
        world.prosecutor().demand(demand),
        news -> {
          if (news.value() instanceof Progress.Answered(Answer.Count count, _)) {
            take(new Answered(count, near.level()));
          } else {
            waiting.clear();
            closeOne();
          }
        });
  }
}
