package org.tallyway.log.link;

import java.util.LinkedHashMap;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Windows;

/** Signed batches, made again from the disk. Any thread may use it. */
public final class StoredBatches {
  /** A file that is sent again meets its batches in order, so a few are enough. */
  private static final int KEPT = 64;

  private final LinkedHashMap<Long, LeafBatch> batches = new LinkedHashMap<>();

  /** Call it inside {@link LaneStore#read}. */
  public LeafBatch holding(LaneStore store, Placement at) {
    synchronized (batches) {
      LeafBatch kept = batches.get(at.batchStart());
      if (kept != null) {
        return kept;
      }
    }
    var batch =
        LeafBatch.stored(
            store.window(Windows.windowOf(at.batchStart())),
            at.batchStart(),
            store.leaves(at.batchStart(), at.batchSize()),
            slot -> NotFetched.unlessGivenUp(() -> store.archive().leafHash(slot)));
    synchronized (batches) {
      batches.put(at.batchStart(), batch);
      if (batches.size() > KEPT) {
        batches.pollFirstEntry();
      }
    }
    return batch;
  }
}
