package org.tallyway.replication.leader;

/**
 * How many committed entries one follower may be sent, while the group commits without it. At full
 * speed, a follower that returns would take the leader's processor and network from the work that
 * somebody waits for (journal/a-cut-site.md).
 */
final class CatchUpPace {
  /** For each entry that is committed meanwhile. */
  private static final int ENTRIES_FOR_ONE = 3;

  /** Five seconds, by default. A longer backlog leaves faster, so the pace never costs more. */
  private static final int MOST_TICKS = 200;

  /** A group that commits nothing for so long is idle, or needs this follower. */
  private static final int IDLE_TICKS = 4;

  private long committed;
  private long longestBacklog;
  private long allowed;
  private int idleTicks = IDLE_TICKS;

  /** {@code next} is the first entry that has yet to be sent. */
  void tick(long commitIndex, long next) {
    long grown = committed == 0 ? 0 : commitIndex - committed;
    committed = commitIndex;
    idleTicks = grown > 0 ? 0 : Math.min(idleTicks + 1, IDLE_TICKS);
    longestBacklog = next > commitIndex ? 0 : Math.max(longestBacklog, commitIndex + 1 - next);
    allowed = Math.max(ENTRIES_FOR_ONE * grown, grown + Math.ceilDiv(longestBacklog, MOST_TICKS));
  }

  /** How many entries may leave now, from {@code next} on. */
  long allows(long commitIndex, long next) {
    return idleTicks == IDLE_TICKS || next + allowed > commitIndex ? Long.MAX_VALUE : allowed;
  }

  void sent(long commitIndex, long next, int entries) {
    allowed = Math.max(0, allowed - Math.clamp(commitIndex + 1 - next, 0, entries));
  }
}
