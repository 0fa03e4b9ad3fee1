package org.tallyway.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;

/**
 * Reads the accounts of entries that wait their turn. The writer is far quicker, and so catches up.
 * It then waits for the run that is being read, or the two would read each account side by side.
 */
final class ExpectedEntries {
  private final Ordinals ordinals;
  private final Executor background;
  private final ConcurrentSkipListMap<Long, Run> byFirstSlot = new ConcurrentSkipListMap<>();

  ExpectedEntries(Ordinals ordinals, Executor background) {
    this.ordinals = ordinals;
    this.background = background;
  }

  /** Any thread. */
  void add(List<RawEntry> entries, long firstSlot) {
    var run = new Run();
    byFirstSlot.put(firstSlot, run);
    background.execute(() -> run.read(entries, firstSlot));
  }

  /** Returns once no run that begins at this slot or before is being read, or ever will be. */
  void settleUpTo(long slot) {
    var due = byFirstSlot.headMap(slot, true);
    for (var run = due.pollFirstEntry(); run != null; run = due.pollFirstEntry()) {
      run.getValue().settle();
    }
  }

  private final class Run {
    private boolean settled;

    synchronized void read(List<RawEntry> entries, long firstSlot) {
      if (settled) {
        return;
      }
      List<Hash> tags = new ArrayList<>(entries.size());
      for (int i = 0; i < entries.size(); i++) {
        Leaf.wellFormed(entries.get(i).leaf(), firstSlot + i)
            .ifPresent(leaf -> tags.add(leaf.tag()));
      }
      // The append meets any damage again.
      var _ = ordinals.tryFetch(tags, Runnable::run);
    }

    synchronized void settle() {
      settled = true;
    }
  }
}
