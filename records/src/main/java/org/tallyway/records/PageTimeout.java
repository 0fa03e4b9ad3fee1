package org.tallyway.records;

import java.time.Duration;

/**
 * How long to wait for one lane's next page. A replica makes a page even if nobody waits for it any
 * more, and the next is longer for the time that was lost. So where pages are slow, the wait stays
 * long. Any thread may use it. See journal/bugs/repeats-with-a-ref-jam.md.
 */
final class PageTimeout {
  private static final long SHORTEST_NANOS = Duration.ofSeconds(2).toNanos();

  /** Old history may have to come from an object store. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int TIMES_THE_LAST = 4;

  private long nanos = SHORTEST_NANOS;
  private boolean lastMissed;

  synchronized Duration next() {
    return Duration.ofNanos(nanos);
  }

  synchronized void answeredAfter(Duration took) {
    lastMissed = false;
    set(Math.max(TIMES_THE_LAST * took.toNanos(), nanos * 3 / 4));
  }

  /** One replica may just be frozen. Two in a row are more likely slow. */
  synchronized void missed() {
    set(lastMissed ? 2 * nanos : nanos);
    lastMissed = true;
  }

  private void set(long wanted) {
    nanos = Math.clamp(wanted, SHORTEST_NANOS, LONGEST_NANOS);
  }
}
