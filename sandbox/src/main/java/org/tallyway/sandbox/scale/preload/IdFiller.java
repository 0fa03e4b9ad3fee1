package org.tallyway.sandbox.scale.preload;

import java.util.SplittableRandom;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.OldIds;
import org.tallyway.log.ids.Placement;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Fills an id index with made-up keys, spread as evenly as hashes are. They are written in order,
 * so that the store never has to rewrite them.
 */
final class IdFiller {
  private static final int IDS_PER_WRITE = 10_000;

  private IdFiller() {}

  static void fill(KeyValue index, History history) {
    var random = new SplittableRandom(0);
    long stretch = Long.divideUnsigned(-1L, Math.max(2, history.ids()));
    for (long from = 0; from < history.ids(); from += IDS_PER_WRITE) {
      var write = new Batch();
      for (long i = from; i < Math.min(history.ids(), from + IDS_PER_WRITE); i++) {
        var id = new IdKey(i * stretch + random.nextLong(stretch), random.nextLong());
        OldIds.put(write, id, new Placement(history.slot(random.nextLong(history.leaves())), 1, 0));
      }
      index.write(write);
    }
  }
}
