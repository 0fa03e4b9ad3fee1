package org.tallyway.replication.placement;

import java.time.Duration;
import org.tallyway.runtime.Loop;

/**
 * Says when a leader lacks processors because its machine's host withholds them. Its own load
 * cannot feign that, so this tells a sick machine from an overloaded lane
 * (journal/a-starved-leader.md). Shares are in percent of the time that a machine wants.
 */
final class StarvationRule {
  /** A change of leader costs about a second, and must gain a third more work. */
  private static final int STARVED_PERCENT = 25;

  /** One replica is starved beside another if it loses this many times the other's share. */
  private static final int TIMES_WORSE = 2;

  /** The kernel counts in hundredths of a second, and a follower wants few of those. */
  private static final long SPAN_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;

  /** A host may hold a machine back only while it is busy, so a follower's share proves little. */
  private final Backoff memory = new Backoff(Duration.ofMinutes(2));

  private Loop.MachineTime last;
  private long readAt;
  private long worked;
  private long withheld;
  private long starvedNanos;
  private int percentAsLeader;
  private long remembersUntil;

  StarvationRule(Loop loop) {
    this.loop = loop;
    last = loop.machineTime();
    readAt = loop.nanoTime();
    remembersUntil = readAt;
  }

  /** Call it with each review. Each span halves the last's weight. */
  void measure(long now, boolean leading) {
    if (now - readAt >= SPAN_NANOS) {
      Loop.MachineTime time = loop.machineTime();
      worked = worked / 2 + Math.max(0, time.worked() - last.worked());
      withheld = withheld / 2 + Math.max(0, time.withheld() - last.withheld());
      last = time;
      readAt = now;
      if (leading) {
        percentAsLeader = withheldPercent();
        remembersUntil = now + memory.nanos(now);
      }
    }
  }

  int withheldPercent() {
    return (int) (100 * withheld / Math.max(1, worked + withheld));
  }

  /** The share that this node must be expected to lose if it is given the lead. */
  int expectedPercent(long now) {
    return Math.max(withheldPercent(), now - remembersUntil < 0 ? percentAsLeader : 0);
  }

  static boolean isStarvedBeside(int percent, int othersPercent) {
    return percent >= STARVED_PERCENT && percent >= TIMES_WORSE * othersPercent;
  }

  /**
   * Takes a leader's review, {@code elapsed} after the last, and says whether to hand over.
   *
   * @param wouldGain whether it needs what it loses, and another voter would have that
   */
  boolean review(boolean wouldGain, long elapsed) {
    starvedNanos = Math.clamp(starvedNanos + (wouldGain ? elapsed : -elapsed), 0, PATIENCE_NANOS);
    return starvedNanos == PATIENCE_NANOS;
  }

  void handedOver(long now) {
    starvedNanos = 0;
    memory.happened(now);
  }

  void forgetTerm() {
    starvedNanos = 0;
  }
}
