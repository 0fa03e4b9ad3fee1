package org.tallyway.archive.counts;

import java.util.List;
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

  private static final int BUCKETS_IN_PART = CountsTree.BUCKETS / PARTS;

  private static final int FETCHED_AT_ONCE = 64;

  /** Rows in tag order, and where each part's begin. */
  record Run(long[] rows, int[] partStarts) {
    static Run of(long[] rows) {
      int[] starts = new int[PARTS + 1];
      for (int at = 0; at < rows.length; at += Rows.LONGS) {
        starts[Rows.bucket(rows, at) / BUCKETS_IN_PART + 1] += Rows.LONGS;
      }
      for (int part = 0; part < PARTS; part++) {
        starts[part + 1] += starts[part];
      }
      return new Run(rows, starts);
    }

    int longsIn(int part) {
      return partStarts[part + 1] - partStarts[part];
    }
  }

  private final SparseArray buckets = new SparseArray(CountsTree.BUCKETS);
  private final AtomicLong subjects = new AtomicLong();

  /** Written only so that the compiler keeps the reads. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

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
    long added = 0;
    int fetchedTo = 0;
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      if (from >= fetchedTo) {
        fetchedTo = Math.min(sorted.length, from + FETCHED_AT_ONCE * Rows.LONGS);
        fetch(sorted, from, fetchedTo);
      }
      int bucket = Rows.bucket(sorted, from);
      to = endOfBucket(sorted, from, sorted.length);
      added += swapInBucket(bucket, sorted, from, to);
      changed.accept(bucket);
    }
    subjects.addAndGet(added);
  }

  /** In this short loop the processor fetches many buckets at once, and not each in its turn. */
  private void fetch(long[] sorted, int from, int to) {
    long sum = 0;
    for (int at = from; at < to; at += Rows.LONGS) {
      long[] rows = buckets.get(Rows.bucket(sorted, at));
      sum += rows.length == 0 ? 0 : rows[rows.length / 2] + rows[rows.length - 1];
    }
    fetched = sum;
  }

  /**
   * Sets one part's rows from runs of which the later count. Each bucket is replaced at most once.
   * Parts may be set on different threads.
   */
  void setPart(List<Run> runs, int part) {
    long[] rows = new long[runs.stream().mapToInt(run -> run.longsIn(part)).sum()];
    int length = 0;
    for (Run run : runs) {
      System.arraycopy(run.rows(), run.partStarts()[part], rows, length, run.longsIn(part));
      length += run.longsIn(part);
    }
    long[] sorted = new long[length];
    int end = Rows.sortKeepingLast(rows, sorted);
    long added = 0;
    for (int from = 0, to = 0; from < end; from = to) {
      to = endOfBucket(sorted, from, end);
      added += swapInBucket(Rows.bucket(sorted, from), sorted, from, to);
    }
    subjects.addAndGet(added);
  }

  private static int endOfBucket(long[] sorted, int from, int end) {
    int to = from;
    while (to < end && Rows.bucket(sorted, to) == Rows.bucket(sorted, from)) {
      to += Rows.LONGS;
    }
    return to;
  }

  private int swapInBucket(int bucket, long[] sorted, int from, int to) {
    long[] old = buckets.get(bucket);
    int added = 0;
    // In order, since a search of a bucket that is in no cache would wait for each of its steps.
    for (int at = from, near = 0; at < to; at += Rows.LONGS) {
      near = Rows.firstNotBelow(old, near, sorted, at);
      added += near < old.length && Rows.compare(old, near, sorted, at) == 0 ? 0 : 1;
    }
    long[] rows = added == 0 ? old : new long[old.length + added * Rows.LONGS];
    int read = 0;
    int write = 0;
    for (int at = from; at < to; at += Rows.LONGS) {
      int kept = read;
      read = Rows.firstNotBelow(old, read, sorted, at);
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
