package org.tallyway.archive.counts;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.tallyway.protocol.crypto.Hash;

/** The pages as they were after one window. For one thread, while no seal changes the tree. */
final class Past {
  private final BucketStore store;
  private final UndoLog undo;
  private final long window;
  private final long sealedWindows;
  private final Map<Page, Map<Integer, UnaryOperator<long[]>>> undoersByTile = new HashMap<>();

  Past(BucketStore store, UndoLog undo, long window, long sealedWindows) {
    this.store = store;
    this.undo = undo;
    this.window = window;
    this.sealedWindows = sealedWindows;
  }

  long[] content(Page page) {
    long[] content = store.content(page);
    if (page.isBucket()) {
      return undoers(page.parent()).getOrDefault(page.slot(), rows -> rows).apply(content);
    }
    BiConsumer<Integer, Hash> restore =
        (slot, hash) -> Rows.putTag(content, slot * Rows.HASH_LONGS, hash);
    if (page.level() > 1) {
      undo.hashesAt(page, window, sealedWindows).forEach(restore);
    } else {
      for (int slot : undoers(page).keySet()) {
        restore.accept(slot, page.child(slot).hashOf(content(page.child(slot))));
      }
    }
    return content;
  }

  private Map<Integer, UnaryOperator<long[]>> undoers(Page tile) {
    return undoersByTile.computeIfAbsent(tile, _ -> undo.rowsAt(tile, window, sealedWindows));
  }
}
