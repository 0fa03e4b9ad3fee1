package org.tallyway.archive.counts;

import java.util.function.IntConsumer;
import org.tallyway.protocol.counts.CountsTree;

/**
 * Every sealed count, in the buckets of the counts tree. One thread writes. Others may read a tag's
 * row without a lock while that very row is not being written: rows change in place, and a bucket
 * that gains a row is replaced whole.
 */
final class Buckets {
  private final SparseArray buckets = new SparseArray(CountsTree.BUCKETS);
  private volatile long subjects;

  long subjects() {
    return subjects;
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
    long added = 0;
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      int bucket = Rows.bucket(sorted, from);
      while (to < sorted.length && Rows.bucket(sorted, to) == bucket) {
        to += Rows.LONGS;
      }
      added += swap(bucket, sorted, from, to);
      changed.accept(bucket);
    }
    subjects = subjects() + added;
  }

  private int swap(int bucket, long[] sorted, int from, int to) {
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
