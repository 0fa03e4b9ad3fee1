package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;

/**
 * Gives a copy of a decision that is still in hand the result of the first. Clients send again what
 * is late, so a leader that did each copy's work would get more to do the further it fell behind.
 */
final class Copies implements Decisions {
  /** A place in a request that waits for a decision's result, and those that came before it. */
  private record Waiting(Answers answers, int index, @Nullable Waiting earlier) {}

  /** From another origin it is a repeat, which must not be answered as if it had been logged so. */
  private record Sent(Decision decision, Origin origin) {}

  private final Decisions next;
  private final Map<Sent, Waiting> inHand = new ConcurrentHashMap<>();

  Copies(Decisions next) {
    this.next = next;
  }

  @Override
  public void decide(
      List<Decision> decisions,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    var answers = new Answers(decisions.size(), done);
    List<Decision> firsts = new ArrayList<>(decisions.size());
    for (int i = 0; i < decisions.size(); i++) {
      int index = i;
      Waiting waiting =
          inHand.compute(
              new Sent(decisions.get(i), origin),
              (_, earlier) -> new Waiting(answers, index, earlier));
      if (waiting.earlier() == null) {
        firsts.add(decisions.get(i));
      }
    }
    if (!firsts.isEmpty()) {
      next.decide(firsts, origin, front, results -> share(firsts, origin, results));
    }
  }

  private void share(List<Decision> firsts, Origin origin, List<DecisionResult> results) {
    for (int i = 0; i < firsts.size(); i++) {
      for (Waiting at = inHand.remove(new Sent(firsts.get(i), origin));
          at != null;
          at = at.earlier()) {
        at.answers().set(at.index(), results.get(i));
      }
    }
  }
}
