package org.tallyway.log.issue;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;

/**
 * Bounds the decisions in hand, and so every queue behind it. It also takes a long request off its
 * event loop, in pieces that the workers share.
 */
final class Intake implements Decisions {
  /** Two of the longest lists. More would outlive collections, and copying them slows the lane. */
  private static final int MAX_IN_HAND = 20_000;

  /** Up to this many cost an event loop little more than handing them over would. */
  private static final int MAX_ON_LOOP = 16;

  private static final int PIECE = 256;

  private final Decisions next;
  private final Executor workers;
  private final AtomicInteger inHand = new AtomicInteger();

  Intake(Decisions next, Executor workers) {
    this.next = next;
    this.workers = workers;
  }

  @Override
  public void decide(
      List<Decision> decisions, Executor front, Consumer<List<DecisionResult>> done) {
    int count = decisions.size();
    if (inHand.addAndGet(count) > MAX_IN_HAND) {
      inHand.addAndGet(-count);
      done.accept(Setbacks.forAll(decisions, Setbacks::overloaded));
      return;
    }
    Consumer<List<DecisionResult>> release =
        results -> {
          inHand.addAndGet(-count);
          done.accept(results);
        };
    if (count <= MAX_ON_LOOP) {
      next.decide(decisions, front, release);
      return;
    }
    var answers = new Answers(count, release);
    for (int from = 0; from < count; from += PIECE) {
      int first = from;
      List<Decision> piece = decisions.subList(first, Math.min(count, first + PIECE));
      workers.execute(
          () -> next.decide(piece, workers, results -> answers.setAll(i -> first + i, results)));
    }
  }
}
