package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.store.Prefetch;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;

/**
 * One window's changes on their way into the tree. Making it reads and hashes their buckets, and
 * changes nothing. Applying it cannot fail.
 */
final class Sealing {
  /** A map with so few rows is written at once, which costs little and keeps its log empty. */
  private static final int SMALL_MAPS_IN_ROUND = 512;

  /** Changes that are half of their tiles' rows, and so many for each, are written at once too. */
  private static final int DENSE_ROWS_FOR_TILE = 64;

  /** Roughly what a lone account's tiles take in their stream. */
  private static final int PATH_BYTES = 256;

  /** A fuller bucket counts as several pages, so that even a small window takes many cores. */
  private static final int ROWS_IN_USUAL_PAGE = 5;

  private static final int GROUP_BITS = 2 * Tile.HEIGHT;

  private final BucketStore store;
  private final long[] rows;

  /** The changed buckets, in order; where each one's rows begin; and its new hash and size. */
  private final int[] buckets;

  private final int[] starts;
  private final long[] hashes;
  private final int[] sizes;
  private int count;

  /** The first changed bucket below each tile of level 2, and what undoes their changes. */
  private final List<Integer> groups = new ArrayList<>();

  private final List<byte[]> undone;
  private final List<Branch> tiles = new ArrayList<>();
  private int applied;
  private int touched;

  /** It throws {@link MissingPages} for the buckets that cannot be read. */
  Sealing(BucketStore store, long[] changes) {
    this.store = store;
    rows = Rows.sorted(changes);
    buckets = new int[rows.length / Rows.LONGS];
    starts = new int[buckets.length + 1];
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      int bucket = Rows.bucket(rows, at);
      if (count == 0 || bucket >> GROUP_BITS != buckets[count - 1] >> GROUP_BITS) {
        groups.add(count);
      }
      if (count == 0 || bucket != buckets[count - 1]) {
        buckets[count] = bucket;
        starts[count++] = at;
      }
    }
    starts[count] = rows.length;
    hashes = new long[count * Rows.HASH_LONGS];
    sizes = new int[count];
    long weight =
        Math.max(1, store.tree.rootPlace().rows() / CountsTree.BUCKETS / ROWS_IN_USUAL_PAGE);
    undone =
        Reads.BACKGROUND.each(
            groups.size(),
            (int) Math.ceilDiv(count * weight, Math.max(1, groups.size())),
            this::hashGroup);
  }

  private byte[] hashGroup(int group) {
    int from = groups.get(group);
    int to = group + 1 < groups.size() ? groups.get(group + 1) : count;
    var undo = new Encoder(16 * (to - from));
    var missing = new ArrayList<Page>();
    for (int i = from; i < to; i++) {
      if (i % Prefetch.AT_ONCE == 0) {
        store.tree.expect(buckets, i, Math.min(count, i + Prefetch.AT_ONCE));
      }
      try {
        hashBucket(i, undo);
      } catch (MissingPages lacked) {
        missing.addAll(lacked.pages());
      }
    }
    if (!missing.isEmpty()) {
      throw new MissingPages(missing, null);
    }
    return undo.toArray();
  }

  private void hashBucket(int i, Encoder undo) {
    Page page = Page.bucket(buckets[i]);
    NextHashes.Next foreseen =
        starts[i + 1] - starts[i] == Rows.LONGS ? store.foreseen(page, rows, starts[i]) : null;
    if (foreseen != null) {
      Rows.putTag(hashes, i * Rows.HASH_LONGS, foreseen.hash());
      sizes[i] = foreseen.rows();
      UndoLog.addRow(undo, page, foreseen.place(), foreseen.before());
      return;
    }
    Bucket old = store.bucket(page);
    RowBytes hashed = old.hashedWith(rows, starts[i], starts[i + 1]);
    Rows.putTag(hashes, i * Rows.HASH_LONGS, hashed.hash());
    sizes[i] = hashed.size();
    for (int at = starts[i]; at < starts[i + 1]; at += Rows.LONGS) {
      UndoLog.addRow(undo, page, hashed.search(rows, at), old.latest(rows, at));
    }
  }

  /** Changes the tree, and gives the undo log what that replaced. */
  void apply(UndoLog.Writer undo, boolean logged) {
    for (int group = 0; group < groups.size(); group++) {
      undo.replacedRows(Page.bucket(buckets[groups.get(group)]), undone.get(group));
    }
    var _ = applyBelow(store.tree.holder, undo, logged);
  }

  /** Whether the changes go to the log. If not, {@link #store} them once they are applied. */
  boolean needsLog() {
    if (!store.log.isEmpty()) {
      return true;
    }
    if ((store.tree.rootPlace().rows() + buckets.length) * Rows.BYTES
        <= store.roundBytes / SMALL_MAPS_IN_ROUND) {
      return false;
    }
    long tileCount = 0;
    long held = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || buckets[i] / Tile.WIDTH != buckets[i - 1] / Tile.WIDTH) {
        tileCount++;
        held += store.tree.place(Page.bucket(buckets[i]).parent()).rows();
      }
    }
    return buckets.length < Math.max(held, tileCount * DENSE_ROWS_FOR_TILE);
  }

  void store() {
    store.sweep.storeNow(tiles);
    store.sweep.owe((long) tiles.size() * PATH_BYTES);
  }

  /** For rows that were sealed before the map was opened. */
  void forgetGrowth() {
    tiles.forEach(tile -> tile.rows().forgetGrowth());
  }

  /** Applies the next changes for as long as they lie below a tile, and returns the rows gained. */
  private long applyBelow(Branch tile, UndoLog.Writer undo, boolean logged) {
    int level = tile.page.level();
    long gained = 0;
    while (applied < count && buckets[applied] >> (level * Tile.HEIGHT) == tile.page.index()) {
      int slot = (buckets[applied] >> ((level - 1) * Tile.HEIGHT)) % Tile.WIDTH;
      if (level == 1) {
        gained += applyBucket(tile, slot, applied++, logged);
      } else {
        if (level == 2 && applied >= touched) {
          touchNext();
        }
        Branch child = tile.child(slot);
        long below = applyBelow(child, undo, logged);
        undo.replacedHash(child.page, tile.childHash(slot));
        tile.set(slot, child.hash(), tile.rowsBelow(slot) + below);
        gained += below;
      }
    }
    if (level == 1 && !logged) {
      tiles.add(tile);
    }
    return gained;
  }

  /** Hashing waits for each cache miss in turn. A plain loop has the misses overlap. */
  private void touchNext() {
    touched = Math.min(count, applied + Prefetch.AT_ONCE);
    store.tree.expect(buckets, applied, touched);
    long sum = 0;
    for (int i = applied; i < touched; i++) {
      sum += store.tree.branch(new Page(1, buckets[i] / Tile.WIDTH)).touch(buckets[i] % Tile.WIDTH);
    }
    Prefetch.keep(sum);
  }

  private int applyBucket(Branch tile, int slot, int i, boolean logged) {
    Hash hash = Rows.tag(hashes, i * Rows.HASH_LONGS);
    if (logged) {
      store.log.add(Page.bucket(buckets[i]), hash, sizes[i], rows, starts[i], starts[i + 1]);
    }
    synchronized (tile) {
      int gained = sizes[i] - tile.rows().rows(slot);
      tile.rows().setRows(slot, sizes[i], gained);
      tile.set(slot, hash, sizes[i]);
      for (int at = starts[i]; at < starts[i + 1]; at += Rows.LONGS) {
        tile.rows().put(rows, at);
      }
      return gained;
    }
  }
}
