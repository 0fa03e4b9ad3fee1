package org.tallyway.protocol.wire;

/**
 * Numbers the sets of replicated commands and rules. A group keeps its level in its replicated
 * state, and raises it only once every member runs code that knows the new one.
 */
public final class Level {
  /** A group whose state names no level is at this one. */
  public static final int FIRST = 1;

  public static final int SECOND = 2;

  /** Only the board has this one, and only once it has left Raft. */
  public static final int THIRD = 3;

  /** Only the board has this one. */
  public static final int FOURTH = 4;

  /** Only the board has this one. */
  public static final int FIFTH = 5;

  /** Only the board has this one. */
  public static final int SIXTH = 6;

  /** The highest level that this build knows for a Raft group. */
  public static final int NEWEST = SECOND;

  /** The highest level that this build knows for the board. */
  public static final int NEWEST_OF_BOARD = SIXTH;

  private Level() {}
}
