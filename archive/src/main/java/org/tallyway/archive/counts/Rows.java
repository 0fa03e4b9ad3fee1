package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * The layout of counts in a {@code long[]}: for each tag its four words, its count, and a link to
 * its newest entry. Millions of objects would cost twice the memory and slow every collection.
 */
final class Rows {
  static final int LONGS = 6;
  static final int BYTES = LONGS * Long.BYTES;
  static final int COUNT = 4;
  static final int LINK = 5;
  static final long[] NONE = {};

  private static final int TAG_LONGS = 4;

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
    for (int word = 0; word < TAG_LONGS; word++) {
      if (left[leftAt + word] != right[rightAt + word]) {
        return Long.compareUnsigned(left[leftAt + word], right[rightAt + word]);
      }
    }
    return 0;
  }

  /** Copies rows in tag order, keeping only the last of each tag, and gives where they end. */
  static int sortKeepingLast(long[] rows, long[] sorted) {
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length / LONGS);
    long[] keys = new long[rows.length / LONGS];
    Arrays.setAll(
        keys, row -> (rows[row * LONGS] ^ Long.MIN_VALUE) >> numberBits << numberBits | row);
    Arrays.sort(keys);
    int end = 0;
    // Rows whose tags begin alike are still in their first order.
    for (int i = 0, alikeFrom = 0; i < keys.length; i++) {
      alikeFrom = i > 0 && keys[i] >> numberBits == keys[i - 1] >> numberBits ? alikeFrom : end;
      end = put(sorted, alikeFrom, end, rows, (int) (keys[i] & ((1L << numberBits) - 1)) * LONGS);
    }
    return end;
  }

  /** Where sorted rows, from {@code from} on, reach the tag of another row, or their end. */
  static int firstNotBelow(long[] sorted, int from, long[] wanted, int wantedAt) {
    int at = from;
    while (at < sorted.length && compare(sorted, at, wanted, wantedAt) < 0) {
      at += LONGS;
    }
    return at;
  }

  /**
   * Puts a row among the sorted ones from {@code start} to {@code end}, in place of any with its
   * tag, and gives their new end. There must be room for it.
   */
  private static int put(long[] sorted, int start, int end, long[] row, int rowAt) {
    int at = start;
    while (at < end && compare(sorted, at, row, rowAt) < 0) {
      at += LONGS;
    }
    boolean known = at < end && compare(sorted, at, row, rowAt) == 0;
    if (!known) {
      System.arraycopy(sorted, at, sorted, at + LONGS, end - at);
    }
    System.arraycopy(row, rowAt, sorted, at, LONGS);
    return known ? end : end + LONGS;
  }

  /** Where sorted rows hold the tag of another row, or -1. */
  static int find(long[] sorted, long[] wanted, int wantedAt) {
    int low = 0;
    int high = sorted.length / LONGS - 1;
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
    return -1;
  }

  /** Where sorted rows hold a tag, or -1. */
  static int find(long[] sorted, Hash tag) {
    long[] wanted = new long[TAG_LONGS];
    putTag(wanted, 0, tag);
    return find(sorted, wanted, 0);
  }

  /** The rows as a bucket of the counts tree: each tag and its count, and no row that counts 0. */
  static byte[] encode(long[] rows) {
    var out = ByteBuffer.allocate(rows.length / LONGS * CountsTree.ROW_BYTES);
    for (int at = 0; at < rows.length; at += LONGS) {
      if (rows[at + COUNT] > 0) {
        for (int word = 0; word <= COUNT; word++) {
          out.putLong(rows[at + word]);
        }
      }
    }
    return out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array();
  }
}
