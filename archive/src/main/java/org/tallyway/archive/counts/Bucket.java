package org.tallyway.archive.counts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * A bucket's rows. At 200 million accounts they take 9 KB, so they stay in the bytes that were
 * read.
 *
 * @param base the stored rows, in tag order
 * @param later the {@link Rows} that have changed since, in tag order
 */
record Bucket(byte[] base, long[] later) {
  static final byte[] NO_ROWS = {};

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static long[] parse(byte[] record) {
    if (record.length == 0) {
      return Rows.NONE;
    }
    long[] rows = new long[record.length / Long.BYTES];
    ByteBuffer.wrap(record).asLongBuffer().get(rows);
    return rows;
  }

  /** Where the tag of another row stands. */
  Latest latest(long[] wanted, int wantedAt) {
    int at = Rows.search(later, later.length, wanted, wantedAt);
    int row = at >= 0 ? -1 : search(base, Rows.BYTES, wanted, wantedAt);
    return row < 0
        ? Latest.at(later, at)
        : new Latest(
            word(base, row * Rows.BYTES, Rows.COUNT), word(base, row * Rows.BYTES, Rows.LINK));
  }

  Bucket with(long[] changes) {
    return new Bucket(base, Rows.merge(later, changes));
  }

  long[] rows() {
    return parse(toRecord());
  }

  byte[] toRecord() {
    return later.length == 0 ? base : merged(Rows.BYTES);
  }

  /** What the counts tree hashes: each tag and its count. */
  byte[] encoded() {
    return merged(CountsTree.ROW_BYTES);
  }

  Hash hash() {
    byte[] encoded = encoded();
    return CountsTree.bucketHash(encoded, 0, encoded.length);
  }

  /** Which of some rows of a given width has a tag, or the complement of where it would go. */
  static int search(byte[] rows, int width, long[] wanted, int wantedAt) {
    int low = 0;
    int high = rows.length / width - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = 0;
      for (int word = 0; order == 0 && word < Rows.HASH_LONGS; word++) {
        order = Long.compareUnsigned(word(rows, middle * width, word), wanted[wantedAt + word]);
      }
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return ~low;
  }

  /** The first {@code width} bytes of every row. */
  private byte[] merged(int width) {
    int baseRows = base.length / Rows.BYTES;
    int[] places = new int[later.length / Rows.LONGS];
    int rows = baseRows;
    for (int i = 0; i < places.length; i++) {
      places[i] = search(base, Rows.BYTES, later, i * Rows.LONGS);
      rows += places[i] < 0 ? 1 : 0;
    }
    byte[] out = new byte[rows * width];
    for (int write = 0, read = 0, next = 0; write < out.length; write += width) {
      if (next < places.length && (places[next] == read || ~places[next] == read)) {
        for (int word = 0; word < width / Long.BYTES; word++) {
          LONGS.set(out, write + word * Long.BYTES, later[next * Rows.LONGS + word]);
        }
        read += places[next++] < 0 ? 0 : 1;
      } else {
        System.arraycopy(base, read++ * Rows.BYTES, out, write, width);
      }
    }
    return out;
  }

  private static long word(byte[] rows, int rowAt, int word) {
    return (long) LONGS.get(rows, rowAt + word * Long.BYTES);
  }
}
