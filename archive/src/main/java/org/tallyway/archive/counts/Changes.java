package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.Arrays;
import org.tallyway.protocol.crypto.Hash;

/**
 * The tags that one window touches, with their new counts. Filled by one thread, then only read.
 */
public final class Changes {
  private static final int LEAST_ROWS = 4;
  private static final long MIX = 0x9e3779b97f4a7c15L;

  private final long window;
  private long[] rows;

  /** Open addressing, at most half full. Each holds a row's end, so that 0 means free. */
  private int[] index;

  private int end;

  Changes(long window, int expectedRows) {
    this.window = window;
    int capacity = Integer.highestOneBit(Math.max(LEAST_ROWS, expectedRows)) * 2;
    rows = new long[capacity * Rows.LONGS];
    index = new int[capacity * 2];
  }

  long window() {
    return window;
  }

  int size() {
    return end / Rows.LONGS;
  }

  /** The rows in the order they were added. Adding one may replace the array. */
  long[] rows() {
    return rows;
  }

  /** Where the tag's row is, or -1. */
  int find(Hash tag) {
    return Math.max(-1, index[place(tag)] - Rows.LONGS);
  }

  /** Adds a row of zeros for a tag that has none, and returns where. */
  int add(Hash tag) {
    if (end == rows.length) {
      grow();
    }
    int at = end;
    end += Rows.LONGS;
    Rows.putTag(rows, at, tag);
    index[place(tag)] = end;
    return at;
  }

  /** A copy of the rows, in tag order. */
  long[] sorted() {
    long[] keys = new long[size()];
    Arrays.setAll(keys, row -> (long) Rows.bucket(rows, row * Rows.LONGS) << 32 | row);
    Arrays.sort(keys);
    long[] sorted = new long[end];
    var bucket = new ArrayList<Integer>();
    int next = 0;
    for (int i = 0; i < keys.length; i++) {
      bucket.add((int) keys[i] * Rows.LONGS);
      if (i + 1 == keys.length || keys[i + 1] >> 32 != keys[i] >> 32) {
        bucket.sort((left, right) -> Rows.compare(rows, left, rows, right));
        for (int at : bucket) {
          System.arraycopy(rows, at, sorted, next, Rows.LONGS);
          next += Rows.LONGS;
        }
        bucket.clear();
      }
    }
    return sorted;
  }

  /** Reads the memory that a search for the tag begins with. The result means nothing. */
  long touch(Hash tag) {
    return rows[Math.max(0, index[firstPlace(tag)] - Rows.LONGS)];
  }

  private int firstPlace(Hash tag) {
    long mixed = (((tag.w0() * MIX + tag.w1()) * MIX + tag.w2()) * MIX + tag.w3()) * MIX;
    return (int) (mixed >>> Long.numberOfLeadingZeros(index.length - 1));
  }

  private int place(Hash tag) {
    int mask = index.length - 1;
    int place = firstPlace(tag);
    while (index[place] != 0 && !Rows.tag(rows, index[place] - Rows.LONGS).equals(tag)) {
      place = (place + 1) & mask;
    }
    return place;
  }

  private void grow() {
    rows = Arrays.copyOf(rows, rows.length * 2);
    index = new int[index.length * 2];
    for (int at = 0; at < end; at += Rows.LONGS) {
      index[place(Rows.tag(rows, at))] = at + Rows.LONGS;
    }
  }
}
