package org.tallyway.archive;

import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.runtime.store.DamagedException;

/** Decides how far back an archive keeps the undo records of its counts. Any thread may use it. */
final class CountsReach {
  /** Requests that began under the last certificates may still be proving counts. */
  private static final int ALWAYS_KEPT_WINDOWS = Prover.MAX_DISPUTED_WINDOWS + 2;

  private final Mirror mirror;
  private final WindowStore windows;
  private volatile long keptMs = Long.MAX_VALUE;
  private volatile Supplier<Optional<Long>> neededFrom = Optional::empty;

  CountsReach(Mirror mirror, WindowStore windows) {
    this.mirror = mirror;
    this.windows = windows;
  }

  void set(Timing timing, Supplier<Optional<Long>> neededByBoardFrom) {
    neededFrom = neededByBoardFrom;
    keptMs = timing.searchMs() + timing.lastAnswerMs();
  }

  /** Whether no count is wanted as of this window, or an earlier one. When unsure, it says no. */
  boolean hasExpired(long window) {
    return window < neededFrom.get().orElse(0L) && ageMs(window) > keptMs;
  }

  /**
   * The first window whose undo records a repair must make again. Complaints can keep any window in
   * reach, so it is empty while the board is unheard and some window is old enough to be out of it.
   */
  Optional<Long> firstKept() {
    return neededFrom.get().isEmpty() && ageMs(0) > keptMs
        ? Optional.empty()
        : Optional.of(Bisection.first(windows.sealedWindows(), window -> !hasExpired(window)));
  }

  /** It is 0 for the last few windows, and when unsure. */
  private long ageMs(long window) {
    Mirror.Mark mark = mirror.mark();
    if (mark.certified().isEmpty()
        || window + ALWAYS_KEPT_WINDOWS >= Math.min(mark.windows(), windows.sealedWindows())) {
      return 0;
    }
    try {
      long nowMs = mark.certified().get().certificate().status().timeMs();
      return nowMs - mirror.records.get(window).sealedAtMs();
    } catch (DamagedException nowAmongTheFlaws) {
      return 0;
    }
  }
}
