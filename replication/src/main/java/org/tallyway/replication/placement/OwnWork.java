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

  private final Loop loop;
  private long readAt;
  private long busyNanos;
  private boolean busy;

  OwnWork(Loop loop) {
    this.loop = loop;
    readAt = loop.nanoTime();
    busyNanos = loop.busyNanos();
  }

  void review(long now) {
    if (now - readAt >= SPAN_NANOS) {
      long before = busyNanos;
      busyNanos = loop.busyNanos();
      busy = 100 * (busyNanos - before) >= BUSY_PERCENT * (now - readAt);
      readAt = now;
    }
  }

  /** Whether commits may take this much longer here than under an idle replica. */
  boolean explains(long extraNanos) {
    return busy && extraNanos < LONGEST_EXCUSED_NANOS;
  }
}
