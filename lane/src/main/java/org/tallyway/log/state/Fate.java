package org.tallyway.log.state;

import java.util.Optional;
import org.tallyway.client.log.DecisionResult;

/** What applying a command did with one draft. */
public sealed interface Fate {
  /** It got a slot, and a quorum has synced that. */
  record Placed(LeafBatch batch, int position) implements Fate {}

  /**
   * The same, but it is over a limit or waits for its batch, so nobody may have its whole receipt.
   */
  record Uncleared(LeafBatch batch, int position, boolean overLimit) implements Fate {
    /** Empty if this node lacks the window's key. */
    public Optional<DecisionResult.Pending> resultFor(String id, Operator operator) {
      return batch
          .publicPart(position, operator)
          .map(
              part ->
                  new DecisionResult.Pending(
                      new DecisionResult.Issued(
                          id, part.lane(), part.slot(), part.window(), part.format()),
                      overLimit));
    }
  }

  /**
   * It got none, because its id has one or is barred or ceded, its bank is retired, or no window
   * was in hand.
   */
  enum Passed implements Fate {
    OVER
  }
}
