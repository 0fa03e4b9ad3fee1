package org.tallyway.replication.placement;

import java.time.Duration;
import org.tallyway.runtime.Loop;

/**
 * Says when a leader's waits are of its own making. That work would move with the lead, to a node
 * whose code and caches are cold (journal/bugs/busy-leader-hands-over.md).
 */
final class OwnWork {
  private static final long SPAN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Of the node's processors. The kernel's work for its network comes on top. */
  private static final int BUSY_PERCENT = 40;

  /** Queues for busy processors add less than this to a commit. More is a fault. */
  private static final long LONGEST_EXCUSED_NANOS = Duration.ofMillis(180).toNanos();

  /** A loop that works this much of the time queues without limit, and so would any replica's. */
  private static final int SATURATED_PERCENT = 60;

  /** Shorter than the spell for which a gravely slow leader is borne with. */
  private static final long LOOP_SPAN_NANOS = Duration.ofMillis(200).toNanos();

  /** The waits of such a spell stay in the readings for this long. */
  private static final long SATURATION_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private long loopReadAt;
  private long loopNanos;
  private long saturatedUntil;
  private long readAt;
  private long busyNanos;
  private long loopPercent;
  private long processPercent;

  OwnWork(Loop loop) {
    this.loop = loop;
    readAt = loop.nanoTime();
    busyNanos = loop.busyNanos();
    loopReadAt = readAt;
    saturatedUntil = readAt;
  }

  void review(long now, boolean leading) {
    if (leading && now - loopReadAt >= LOOP_SPAN_NANOS) {
      long before = loopNanos;
      loopNanos = loop.ownBusyNanos();
      loopPercent = before > 0 ? 100 * (loopNanos - before) / (now - loopReadAt) : 0;
      if (loopPercent >= SATURATED_PERCENT) {
        saturatedUntil = now + SATURATION_MEMORY_NANOS;
      }
      loopReadAt = now;
    }
    if (now - readAt >= SPAN_NANOS) {
      long before = busyNanos;
      busyNanos = loop.busyNanos();
      processPercent = 100 * (busyNanos - before) / (now - readAt);
      readAt = now;
    }
  }

  /**
   * Whether commits may take this much longer here than under an idle replica.
   *
   * @param diskNanos the disk's part of that. Every replica syncs the same, so no load explains it.
   */
  boolean explains(long extraNanos, long diskNanos) {
    return (loop.nanoTime() - saturatedUntil < 0 && diskNanos < LONGEST_EXCUSED_NANOS)
        || (processPercent >= BUSY_PERCENT && extraNanos < LONGEST_EXCUSED_NANOS);
  }

  /**
   * Whether its loop or its processors are saturated, given that they get only part of the time.
   */
  boolean fillsWhatIsLeft(int withheldPercent) {
    return 100 * Math.max(loopPercent, processPercent)
        >= (long) SATURATED_PERCENT * (100 - withheldPercent);
  }
}
