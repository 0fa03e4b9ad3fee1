package org.tallyway.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time limits of many calls, nearly all of which end in time. They share one timer, so starting
 * and ending one only links and unlinks it. Use it on its loop.
 */
public final class Timeouts {
  /** A sweep visits every entry, so that many time-outs must not each cause one. */
  private static final long REST_NANOS_FOR_ENTRY = 500;

  /** What can time out. */
  public abstract static class Entry {
    private Entry earlier = this;
    private Entry later = this;
    private long dueAt;

    protected abstract void timedOut();

    /** A second call does nothing. */
    public final void cancelTimeout() {
      earlier.later = later;
      later.earlier = earlier;
      earlier = this;
      later = this;
    }

    private boolean isWaiting() {
      return !later.equals(this);
    }
  }

  private final Loop loop;

  /** Joins the newest entry to the oldest. */
  private final Entry ends =
      new Entry() {
        @Override
        protected void timedOut() {}
      };

  private Loop.@Nullable Timer timer;
  private long timerAt;

  public Timeouts(Loop loop) {
    this.loop = loop;
  }

  /** The entry times out no sooner than the limit, and never inside this call. */
  public void start(Entry entry, Duration limit) {
    entry.dueAt = loop.nanoTime() + limit.toNanos();
    entry.earlier = ends.earlier;
    entry.later = ends;
    ends.earlier.later = entry;
    ends.earlier = entry;
    sweepBy(entry.dueAt);
  }

  private void sweepBy(long at) {
    if (timer != null && timerAt - at <= 0) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerAt = at;
    timer = loop.schedule(Duration.ofNanos(Math.max(0, at - loop.nanoTime())), this::sweep);
  }

  private void sweep() {
    timer = null;
    long now = loop.nanoTime();
    List<Entry> due = new ArrayList<>();
    long leastLeft = Long.MAX_VALUE;
    int waiting = 0;
    for (Entry each = ends.later; !each.equals(ends); each = each.later) {
      if (each.dueAt - now <= 0) {
        due.add(each);
      } else {
        leastLeft = Math.min(leastLeft, each.dueAt - now);
        waiting++;
      }
    }
    if (waiting > 0) {
      sweepBy(now + Math.max(leastLeft, waiting * REST_NANOS_FOR_ENTRY));
    }
    for (Entry each : due) {
      // One's end may end others.
      if (each.isWaiting()) {
        each.cancelTimeout();
        each.timedOut();
      }
    }
  }
}
