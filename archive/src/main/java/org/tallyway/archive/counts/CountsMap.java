package org.tallyway.archive.counts;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Halt;

/**
 * The counts as of the newest sealed window, with proofs as of that window or a recent one: a log
 * seals before the board certifies, and a proof is only of use under a certified root.
 *
 * <p>One thread at a time seals. Any may prove, and waits while a seal runs. A {@link Tally} never
 * waits.
 */
public final class CountsMap {
  /** Far more windows than a log can seal ahead of the board. */
  public static final int MAX_UNDONE_WINDOWS = 64;

  /** Bounds what is kept for proofs as of earlier windows to about 200 MB. */
  private static final long MAX_UNDONE_ROWS = 2L * Windows.SIZE;

  private static final int LEAST_FOR_THREADS = 1 << 16;

  /** What one window replaced. The rows are in tag order. */
  private record Undo(long[] rows, BucketTree.Replaced hashes) {}

  private final Buckets buckets = new Buckets();
  private final BucketTree tree = new BucketTree();
  private final CountsJournal journal;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Deque<Undo> newestFirst = new ArrayDeque<>();
  private volatile long sealedWindows;

  /** Rebuilds the map from a journal that holds the given number of windows. */
  public CountsMap(CountsJournal journal, long sealedWindows) {
    this.journal = journal;
    this.sealedWindows = sealedWindows;
    journal.replay(buckets);
    tree.fill(this::hashesOfPart, buckets.subjects() >= LEAST_FOR_THREADS);
  }

  private BucketTree.Nodes hashesOfPart(int first) {
    int end = first + BucketTree.BUCKETS_IN_PART;
    int[] used =
        IntStream.iterate(
                buckets.next(first),
                bucket -> bucket >= 0 && bucket < end,
                bucket -> buckets.next(bucket + 1))
            .toArray();
    var hashes = new BucketTree.Nodes(used.length);
    for (int bucket : used) {
      hashes.add(bucket, hashOf(bucket));
    }
    return hashes;
  }

  /** The number of tags with a sealed entry. */
  public long subjects() {
    return buckets.subjects();
  }

  /** Call it on the thread that seals. */
  public Hash root() {
    return tree.root();
  }

  /** Takes in the next window's changes, and returns its counts root. */
  public Hash seal(Changes changes) {
    Halt.check(changes.window() == sealedWindows, "counts are sealed in window order");
    long[] rows = changes.sorted();
    journal.append(rows, rows.length);
    var changed = new BucketTree.Nodes(changes.size());
    lock.writeLock().lock();
    try {
      buckets.swap(rows, bucket -> changed.add(bucket, hashOf(bucket)));
      newestFirst.addFirst(new Undo(rows, tree.update(changed)));
      while (newestFirst.size() > MAX_UNDONE_WINDOWS || undoneRows() > MAX_UNDONE_ROWS) {
        newestFirst.removeLast();
      }
      sealedWindows = changes.window() + 1;
    } finally {
      lock.writeLock().unlock();
    }
    journal.sweep(buckets, changes.size());
    return tree.root();
  }

  /** Gives up proofs as of windows before this one. */
  public void forgetBefore(long window) {
    lock.writeLock().lock();
    try {
      while (!newestFirst.isEmpty() && sealedWindows - 1 - newestFirst.size() < window) {
        newestFirst.removeLast();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** The proof under one window's counts root, unless that window is unsealed or too old. */
  public Optional<CountProof> prove(Hash tag, long window) {
    int bucket = CountsTree.bucketOf(tag);
    lock.readLock().lock();
    try {
      long later = sealedWindows - 1 - window;
      if (later < 0 || later > newestFirst.size()) {
        return Optional.empty();
      }
      List<Undo> undone = newestFirst.stream().limit(later).toList();
      long[] rows = buckets.get(bucket).clone();
      undone.forEach(undo -> restore(rows, undo.rows()));
      List<Hash> path = tree.path(bucket, undone.stream().map(Undo::hashes).toList());
      return Optional.of(new CountProof(tag, Bytes.wrap(Rows.encode(rows)), path));
    } finally {
      lock.readLock().unlock();
    }
  }

  /** A tag's count and link as of the newest seal. */
  public Latest latest(Hash tag) {
    lock.readLock().lock();
    try {
      return unlocked(tag);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Sound only for a tag that no running seal changes. */
  Latest unlocked(Hash tag) {
    long[] rows = buckets.get(CountsTree.bucketOf(tag));
    return Latest.at(rows, Rows.find(rows, tag));
  }

  /** How many rows a bucket has. A running seal may or may not be counted. */
  int rowsIn(int bucket) {
    return buckets.get(bucket).length / Rows.LONGS;
  }

  /** Reads the memory that {@link #unlocked} begins with. The result means nothing. */
  long touch(Hash tag) {
    long[] rows = buckets.get(CountsTree.bucketOf(tag));
    return rows.length == 0 ? 0 : rows[(rows.length - 1) / Rows.LONGS / 2 * Rows.LONGS];
  }

  long sealedWindows() {
    return sealedWindows;
  }

  private static void restore(long[] rows, long[] earlier) {
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      int found = Rows.find(earlier, rows, at);
      if (found >= 0) {
        rows[at + Rows.COUNT] = earlier[found + Rows.COUNT];
      }
    }
  }

  private long undoneRows() {
    return newestFirst.stream().mapToLong(undo -> undo.rows().length / Rows.LONGS).sum();
  }

  private Hash hashOf(int bucket) {
    byte[] rows = Rows.encode(buckets.get(bucket));
    return CountsTree.bucketHash(rows, 0, rows.length);
  }
}
