package org.tallyway.archive.counts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.tallyway.archive.tree.TiledTree;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;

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

  /** What the counts tree hashes of a bucket. */
  Bytes rows(Page bucket) {
    return Bytes.wrap(RowBytes.hashed().set(content(bucket)).toArray());
  }

  /** The path to the root from the node that stands this high above a bucket. */
  List<Hash> pathAbove(Page bucket, int height) {
    var tiles =
        new TiledTree(
            (tier, _) -> {
              Page tile = bucket.above(tier + 1);
              return tile.asTile(content(tile));
            });
    return Merkle.inclusionPath(
        bucket.index() >> height,
        CountsTree.BUCKETS >> height,
        (level, index) -> tiles.hash(level + height, index));
  }

  /** Reads the past of some lowest tiles of one parent in a single scan. */
  void expect(Page first, int tiles) {
    List<Map<Integer, UnaryOperator<long[]>>> read =
        undo.rowsAt(first, tiles, window, sealedWindows);
    for (int at = 0; at < tiles; at++) {
      undoersByTile.put(new Page(1, first.index() + at), read.get(at));
    }
  }

  private Map<Integer, UnaryOperator<long[]>> undoers(Page tile) {
    return undoersByTile.computeIfAbsent(
        tile, _ -> undo.rowsAt(tile, 1, window, sealedWindows).getFirst());
  }
}
