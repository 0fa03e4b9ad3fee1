package org.tallyway.cli.board;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Target;

/**
 * Holds a new bond back while something that the last one has paid for could take it too. A bond
 * that stands is not held back from being added to.
 */
final class BondWait {
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** One thing that must be over before a new bond is posted. */
  interface Condition {
    /** What the bond still waits for, as a sentence. Empty once it need not. It may block. */
    Optional<String> obstacle() throws InterruptedException;
  }

  private BondWait() {}

  /** In order. The demands come last, since an earlier condition may cause some to be filed. */
  static List<Condition> ofAnyBond(BoardSession board, Target target, long lastBond)
      throws InterruptedException {
    EndedSearches searches = EndedSearches.of(board, target, lastBond);
    return List.of(
        searches,
        new OwedStretch(board, searches.lanes(), lastBond),
        new OlderDemands(board.api(), board.genesis().timing(), () -> board.funds().status()));
  }

  /** Returns once every condition holds. It says each new reason for waiting once. */
  static void await(List<Condition> conditions, PrintWriter err) throws InterruptedException {
    String said = "";
    for (Optional<String> why = firstObstacle(conditions);
        why.isPresent();
        why = firstObstacle(conditions)) {
      if (!why.get().equals(said)) {
        said = why.get();
        err.println("Waiting to post the bond. " + said);
        err.flush();
      }
      Thread.sleep(PAUSE);
    }
  }

  static Optional<String> firstObstacle(List<Condition> conditions) throws InterruptedException {
    for (Condition condition : conditions) {
      Optional<String> why = condition.obstacle();
      if (why.isPresent()) {
        return why;
      }
    }
    return Optional.empty();
  }
}
