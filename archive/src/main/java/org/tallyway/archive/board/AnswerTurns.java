package org.tallyway.archive.board;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.OpenDemand;

/**
 * When each node joins in answering a demand. In a flood, answers queue for the board's blocks for
 * many seconds. So turns then last longer, or every replica and watch would fetch every old entry
 * (journal/stalls-on-an-old-log.md).
 *
 * @param demandMs the time allowed for an answer
 * @param openDemands how many the board has
 * @param nowMs the board's time
 */
public record AnswerTurns(long demandMs, long openDemands, long nowMs) {
  /** With fewer open, answering one twice costs too little to avoid. */
  static final int FLOOD = 100;

  /** A turn is at least this share of the deadline: 3 s. */
  private static final int TURNS_IN_A_DEADLINE = 200;

  /** The last of five replicas then begins with four fifths of the deadline left. */
  private static final int MOST_ADDED_TURNS = 9;

  public AnswerTurns(long demandMs, Status board) {
    this(demandMs, board.openDemands(), board.timeMs());
  }

  public boolean hasComeToReplica(OpenDemand open, long replicasAhead) {
    return hasWaited(open, replicasAhead * (1 + addedTurns()));
  }

  /** A watch answers at once, except in a flood. */
  public boolean hasComeToWatch(OpenDemand open) {
    return hasWaited(open, 2 * addedTurns());
  }

  private long addedTurns() {
    return Math.min(openDemands / FLOOD, MOST_ADDED_TURNS);
  }

  private boolean hasWaited(OpenDemand open, long turns) {
    long waitedMs = nowMs - (open.deadlineMs() - demandMs);
    return turns == 0 || waitedMs >= turns * demandMs / TURNS_IN_A_DEADLINE;
  }
}
