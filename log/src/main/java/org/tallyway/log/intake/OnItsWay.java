package org.tallyway.log.intake;

import org.tallyway.client.log.DecisionResult;

/**
 * A leader's word that a repeated payout is new, and was last in some node's hand. It passes
 * between log nodes as an unknown result whose detail holds the receipt, and reaches no caller.
 */
public final class OnItsWay {
  private static final String REASON = "on_its_way";

  private OnItsWay() {}

  static DecisionResult of(DecisionResult.Issued it) {
    return new DecisionResult.Unknown(
        it.id(), REASON, it.lane() + " " + it.slot() + " " + it.window() + " " + it.receipt());
  }

  public static boolean is(DecisionResult.Unknown word) {
    return word.reason().equals(REASON);
  }

  public static DecisionResult.Issued read(DecisionResult.Unknown word) {
    String[] parts = word.detail().split(" ", 4);
    return new DecisionResult.Issued(
        word.id(),
        Integer.parseInt(parts[0]),
        Long.parseLong(parts[1]),
        Long.parseLong(parts[2]),
        parts[3]);
  }

  /** For one that turns out not to be on its way. */
  public static DecisionResult.Unknown toLookUp(DecisionResult.Issued payout) {
    return NoReceiptResults.lookUp(payout.id(), Decisions.LOOK_UP_FIRST);
  }
}
