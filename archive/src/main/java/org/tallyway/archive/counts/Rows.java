package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * The layout of counts in a {@code long[]}: for each tag its four words, its count, and a link to
 * its newest entry. Millions of objects would cost twice the memory and slow every collection.
 */
final class Rows {
  static final int LONGS = 6;
  static final int BYTES = LONGS * Long.BYTES;
  static final int HASH_LONGS = 4;
  static final int COUNT = 4;
  static final int LINK = 5;
  static final long[] NONE = {};

  private Rows() {}

  static Hash tag(long[] rows, int at) {
    return new Hash(rows[at], rows[at + 1], rows[at + 2], rows[at + 3]);
  }

  static void putTag(long[] rows, int at, Hash tag) {
    rows[at] = tag.w0();
    rows[at + 1] = tag.w1();
    rows[at + 2] = tag.w2();
    rows[at + 3] = tag.w3();
  }

  static int bucket(long[] rows, int at) {
    return CountsTree.bucketOf(tag(rows, at));
  }

  /** Orders two rows by their tags. */
  static int compare(long[] left, int leftAt, long[] right, int rightAt) {
    for (int word = 0; word < HASH_LONGS; word++) {
      if (left[leftAt + word] != right[rightAt + word]) {
        return Long.compareUnsigned(left[leftAt + word], right[rightAt + word]);
      }
    }
    return 0;
  }

  /** The rows in tag order, with only the last of each tag. */
  static long[] sorted(long[] rows) {
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length / LONGS);
    long[] keys = new long[rows.length / LONGS];
    Arrays.setAll(
        keys, row -> (rows[row * LONGS] ^ Long.MIN_VALUE) >> numberBits << numberBits | row);
    keys = sortedKeys(keys);
    long[] sorted = new long[rows.length];
    int end = 0;
    var alike = new ArrayList<Integer>();
    for (int i = 0; i < keys.length; i++) {
      int from = (int) (keys[i] & ((1L << numberBits) - 1)) * LONGS;
      boolean last = i + 1 == keys.length || keys[i + 1] >> numberBits != keys[i] >> numberBits;
      if (last && alike.isEmpty()) {
        System.arraycopy(rows, from, sorted, end, LONGS);
        end += LONGS;
        continue;
      }
      alike.add(from);
      if (last) {
        alike.sort((left, right) -> compare(rows, left, rows, right));
        for (int at : alike) {
          end -= end > 0 && compare(sorted, end - LONGS, rows, at) == 0 ? LONGS : 0;
          System.arraycopy(rows, at, sorted, end, LONGS);
          end += LONGS;
        }
        alike.clear();
      }
    }
    return end == sorted.length ? sorted : Arrays.copyOf(sorted, end);
  }

  /** Honest tags are random, so dealing them out by their first bits leaves little to sort. */
  private static long[] sortedKeys(long[] keys) {
    int shift = Math.min(Long.SIZE - 1, Long.numberOfLeadingZeros(keys.length));
    int[] ends = new int[(1 << (Long.SIZE - shift)) + 1];
    for (long key : keys) {
      ends[(int) ((key ^ Long.MIN_VALUE) >>> shift) + 1]++;
    }
    for (int pile = 1; pile < ends.length; pile++) {
      ends[pile] += ends[pile - 1];
    }
    long[] sorted = new long[keys.length];
    for (long key : keys) {
      sorted[ends[(int) ((key ^ Long.MIN_VALUE) >>> shift)]++] = key;
    }
    for (int pile = 0, from = 0; pile < ends.length; from = ends[pile++]) {
      if (ends[pile] - from > 1) {
        Arrays.sort(sorted, from, ends[pile]);
      }
    }
    return sorted;
  }

  /** Sorted rows, cut into those of each bucket. */
  static List<long[]> byBucket(long[] sorted) {
    var buckets = new ArrayList<long[]>();
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      while (to < sorted.length && bucket(sorted, to) == bucket(sorted, from)) {
        to += LONGS;
      }
      buckets.add(Arrays.copyOfRange(sorted, from, to));
    }
    return buckets;
  }

  /** Two sorted runs as one, in which the second's rows replace the first's. */
  static long[] merge(long[] older, long[] newer) {
    if (older.length == 0 || newer.length == 0) {
      return older.length == 0 ? newer : older;
    }
    int added = 0;
    int[] places = new int[newer.length / LONGS];
    for (int row = 0; row < places.length; row++) {
      places[row] = search(older, older.length, newer, row * LONGS);
      added += places[row] < 0 ? LONGS : 0;
    }
    long[] merged = new long[older.length + added];
    int read = 0;
    int write = 0;
    for (int row = 0; row < places.length; row++) {
      int kept = (places[row] < 0 ? ~places[row] : places[row]) - read;
      System.arraycopy(older, read, merged, write, kept);
      System.arraycopy(newer, row * LONGS, merged, write + kept, LONGS);
      read += kept + (places[row] < 0 ? 0 : LONGS);
      write += kept + LONGS;
    }
    System.arraycopy(older, read, merged, write, older.length - read);
    return merged;
  }

  static long[] of(Map<Hash, Latest> accounts) {
    long[] rows = new long[accounts.size() * LONGS];
    int at = 0;
    for (Map.Entry<Hash, Latest> account : accounts.entrySet()) {
      put(rows, at, account.getKey(), account.getValue());
      at += LONGS;
    }
    return rows;
  }

  static void put(long[] rows, int at, Hash tag, Latest latest) {
    putTag(rows, at, tag);
    rows[at + COUNT] = latest.count();
    rows[at + LINK] = latest.link();
  }

  /** Where sorted rows hold the tag of another row, or the complement of where it would go. */
  static int search(long[] sorted, int end, long[] wanted, int wantedAt) {
    int low = 0;
    int high = end / LONGS - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compare(sorted, middle * LONGS, wanted, wantedAt);
      if (order == 0) {
        return middle * LONGS;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~(low * LONGS);
  }

  /** A tag as the start of a row. */
  static long[] key(Hash tag) {
    return new long[] {tag.w0(), tag.w1(), tag.w2(), tag.w3()};
  }
}
