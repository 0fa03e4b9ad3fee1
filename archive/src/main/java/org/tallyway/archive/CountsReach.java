package org.tallyway.archive;

import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.store.DamagedException;

/** Decides how far back an archive keeps the undo records of its counts. Any thread may use it. */
final class CountsReach {
  /** A demand that is filed at the last moment has a deadline to run, and a second is slack. */
  private static final int DEADLINES_AFTER_FILING = 2;

  /** Requests that began under the last certificates may still be proving counts. */
  private static final int ALWAYS_KEPT_WINDOWS = Prover.MAX_DISPUTED_WINDOWS + 2;

  private final Mirror mirror;
  private final WindowStore windows;
  private volatile long keptMs = Long.MAX_VALUE;

  CountsReach(Mirror mirror, WindowStore windows) {
    this.mirror = mirror;
    this.windows = windows;
  }

  void set(Timing timing) {
    keptMs = timing.countsReachMs() + DEADLINES_AFTER_FILING * timing.demandMs();
  }

  /** Whether no count is wanted as of this window, or an earlier one. When unsure, it says no. */
  boolean hasExpired(long window) {
    Mirror.Mark mark = mirror.mark();
    if (mark.certified().isEmpty()
        || window + ALWAYS_KEPT_WINDOWS >= Math.min(mark.windows(), windows.sealedWindows())) {
      return false;
    }
    try {
      long nowMs = mark.certified().get().certificate().status().timeMs();
      return nowMs - mirror.records.get(window).sealedAtMs() > keptMs;
    } catch (DamagedException nowAmongTheFlaws) {
      return false;
    }
  }

  /** The first window that has not expired. */
  long firstKept() {
    long low = 0;
    for (long high = windows.sealedWindows(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (hasExpired(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
