package org.tallyway.log.store;

import java.util.LinkedHashMap;
import java.util.Optional;
import org.tallyway.log.book.Handling;
import org.tallyway.log.state.LeafBatch;

/**
 * The last seconds' batches of cash-outs, by their first slots. A fault makes engines repeat those
 * at a replica that has just taken over, so every replica keeps them. Any thread may use it.
 */
public final class RecentBatches {
  /** A window is filled for about a second. */
  private static final int WINDOWS_KEPT = 30;

  /** About 12 MB, and twice the cash-outs that are at their banks at the design load. */
  private static final int LEAVES_KEPT = 1 << 17;

  private final LinkedHashMap<Long, LeafBatch> oldestFirst = new LinkedHashMap<>();
  private int leaves;

  synchronized void placed(Run run) {
    if (run.handlings().stream().anyMatch(each -> each.wish() == Handling.Wish.INSTANT_PAYOUT)) {
      oldestFirst.put(run.firstSlot(), new LeafBatch(run.window(), run.leaves()));
      leaves += run.size();
      opened(run.window().window());
    }
  }

  synchronized void opened(long window) {
    while (leaves > LEAVES_KEPT
        || (leaves > 0
            && oldestFirst.firstEntry().getValue().window().window() < window - WINDOWS_KEPT)) {
      leaves -= oldestFirst.pollFirstEntry().getValue().size();
    }
  }

  public synchronized int leaves() {
    return leaves;
  }

  public synchronized Optional<LeafBatch> find(long firstSlot) {
    return Optional.ofNullable(oldestFirst.get(firstSlot));
  }
}
