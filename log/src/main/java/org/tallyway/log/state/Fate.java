package org.tallyway.log.state;

/** What applying a command did with one draft. */
public sealed interface Fate {
  /** It got a slot, and a quorum has synced that. */
  record Placed(LeafBatch batch, int position) implements Fate {}

  /**
   * It got none, because its id has one or is barred or ceded, its bank is retired, or no window
   * was in hand.
   */
  enum Passed implements Fate {
    OVER
  }
}
