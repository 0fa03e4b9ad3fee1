package org.tallyway.log.intake;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;

/** Something that answers decisions. */
public interface Decisions {
  /** The reason of an "unknown" that may have no slot. */
  String LEADER_CHANGED = "leader_changed";

  /**
   * The reason of an unknown result for a payout that is to be looked up and not presented: it
   * waits for a person, or a gateway has had it.
   */
  String LOOK_UP = "look_up";

  /**
   * The same for one that had its slot before, and is to be presented unless it has ended since.
   */
  String LOOK_UP_FIRST = "look_up_first";

  /** What a caller is told in place of those two, if the look-up fails. */
  static DecisionResult unanswered(String id) {
    return NoReceiptResults.leaderChanged(id);
  }

  /** What may be said of a decision that an earlier try may have given a slot. */
  static DecisionResult afterDoubt(DecisionResult result) {
    return NoReceiptResults.inDoubtUnlessFinal(result);
  }

  /** The result for a decision whose lane's leader was not found. */
  static DecisionResult noLeader(Decision decision) {
    return NoReceiptResults.noLeader(decision.id());
  }

  /** The result for a decision that there is no room for. */
  static DecisionResult overloaded(Decision decision) {
    return NoReceiptResults.overloaded(decision.id());
  }

  /**
   * Calls back once, on any thread, with a result for each decision, in order. Safe to repeat.
   *
   * @param decisions at least one
   * @param front runs the caller's thread, which is not the replica's loop. Encrypting and signing
   *     are done there.
   */
  void decide(
      List<Decision> decisions, Origin origin, Executor front, Consumer<List<DecisionResult>> done);
}
