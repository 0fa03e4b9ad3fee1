package org.tallyway.archive.counts;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.tallyway.protocol.counts.CountsTree;

/**
 * Every sealed count, in the buckets of the counts tree. One thread writes. Others may read a tag's
 * row without a lock while that very row is not being written: rows change in place, and a bucket
 * that gains a row is replaced whole.
 */
final class Buckets {
  /** Equal runs of buckets, each small enough to stay in a processor's cache while it is loaded. */
  static final int PARTS = 256;

  private final SparseArray buckets = new SparseArray(CountsTree.BUCKETS);
  private final AtomicLong subjects = new AtomicLong();

  long subjects() {
    return subjects.get();
  }

  long[] get(int bucket) {
    return buckets.get(bucket);
  }

  /** The first bucket from {@code from} on that has a row, or -1. */
  int next(int from) {
    return buckets.next(from);
  }

  /**
   * Sets rows that are in tag order, and overwrites each with the row that it replaced, or with a
   * count of 0.
   *
   * @param changed told of each bucket, in order, once it holds its new rows
   */
  void swap(long[] sorted, IntConsumer changed) {
    swapBetween(sorted, 0, sorted.length, changed);
  }

  /** As {@link #swap} for the rows of one part alone. Parts may be set on different threads. */
  void setPart(long[] sorted, int part) {
    swapBetween(sorted, startOfPart(sorted, part), startOfPart(sorted, part + 1), _ -> {});
  }

  private static int startOfPart(long[] sorted, int part) {
    int low = 0;
    for (int high = sorted.length / Rows.LONGS; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Rows.bucket(sorted, middle * Rows.LONGS) < part * (CountsTree.BUCKETS / PARTS)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * Rows.LONGS;
  }

  private void swapBetween(long[] sorted, int start, int end, IntConsumer changed) {
    long added = 0;
    for (int from = start, to = start; from < end; from = to) {
      int bucket = Rows.bucket(sorted, from);
      while (to < end && Rows.bucket(sorted, to) == bucket) {
        to += Rows.LONGS;
      }
      added += swapInBucket(bucket, sorted, from, to);
      changed.accept(bucket);
    }
    subjects.addAndGet(added);
  }

  private int swapInBucket(int bucket, long[] sorted, int from, int to) {
    long[] old = buckets.get(bucket);
    int added = 0;
    for (int at = from; at < to; at += Rows.LONGS) {
      added += Rows.find(old, sorted, at) < 0 ? 1 : 0;
    }
    long[] rows = added == 0 ? old : new long[old.length + added * Rows.LONGS];
    int read = 0;
    int write = 0;
    for (int at = from; at < to; at += Rows.LONGS) {
      int kept = read;
      while (read < old.length && Rows.compare(old, read, sorted, at) < 0) {
        read += Rows.LONGS;
      }
      if (added > 0) {
        System.arraycopy(old, kept, rows, write, read - kept);
      }
      write += read - kept;
      boolean known = read < old.length && Rows.compare(old, read, sorted, at) == 0;
      long countBefore = known ? old[read + Rows.COUNT] : 0;
      System.arraycopy(sorted, at, rows, write, Rows.LONGS);
      sorted[at + Rows.COUNT] = countBefore;
      write += Rows.LONGS;
      read += known ? Rows.LONGS : 0;
    }
    if (added > 0) {
      System.arraycopy(old, read, rows, write, old.length - read);
      buckets.set(bucket, rows);
    }
    return added;
  }
}
