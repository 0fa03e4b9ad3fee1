package org.tallyway.archive.counts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.AppendFile;

/**
 * {@link Rows} in tag order, as the bytes that are stored or hashed. Each filling reuses the array.
 * For one thread.
 */
final class RowBytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** For copying, which need not turn the bytes round. */
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The rows begin where a record's content does, so that they stay where they were read. */
  private static final int FIRST = AppendFile.OVERHEAD;

  private final int width;
  private byte[] bytes = new byte[FIRST];
  private int end = FIRST;

  private RowBytes(int width) {
    this.width = width;
  }

  /** Each row is a tag, its count and its link. */
  static RowBytes stored() {
    return new RowBytes(Rows.BYTES);
  }

  /** Each row is a tag and its count, which is what the counts tree hashes. */
  static RowBytes hashed() {
    return new RowBytes(CountsTree.ROW_BYTES);
  }

  static long[] parse(byte[] record) {
    long[] rows = new long[record.length / Long.BYTES];
    ByteBuffer.wrap(record).asLongBuffer().get(rows);
    return rows;
  }

  void read(SegmentedFile file, long position, int rows) {
    resize(rows);
    if (rows > 0) {
      file.readInto(position, end - FIRST, bytes);
    }
  }

  void set(byte[] record) {
    resize(record.length / width);
    System.arraycopy(record, 0, bytes, FIRST, end - FIRST);
  }

  RowBytes set(long[] rows) {
    return set(rows, 0, rows.length);
  }

  RowBytes set(long[] rows, int from, int to) {
    resize((to - from) / Rows.LONGS);
    for (int write = FIRST, read = from; write < end; write += width, read += Rows.LONGS) {
      for (int word = 0; word < width / Long.BYTES; word++) {
        LONGS.set(bytes, write + word * Long.BYTES, rows[read + word]);
      }
    }
    return this;
  }

  /** Becomes two {@link #stored} runs as one, in which the second's rows replace the first's. */
  RowBytes merge(RowBytes older, RowBytes newer) {
    resize(older.size() + newer.size());
    end = FIRST;
    int read = FIRST;
    for (int next = FIRST; next < newer.end; next += Rows.BYTES) {
      int kept = older.firstFrom(read, newer, next);
      append(older, read, kept);
      append(newer, next, next + Rows.BYTES);
      read = kept < older.end && older.compare(kept, newer, next) == 0 ? kept + Rows.BYTES : kept;
    }
    append(older, read, older.end);
    return this;
  }

  int size() {
    return (end - FIRST) / width;
  }

  /** Which row has the tag of another row, or -1. */
  int search(long[] wanted, int wantedAt) {
    int low = 0;
    int high = size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = 0;
      for (int word = 0; order == 0 && word < Rows.HASH_LONGS; word++) {
        order = Long.compareUnsigned(word(FIRST + middle * width, word), wanted[wantedAt + word]);
      }
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return -1;
  }

  /** Where a {@link #stored} row's tag stands. */
  Latest latest(int row) {
    int at = FIRST + row * width;
    return new Latest(word(at, Rows.COUNT), word(at, Rows.LINK));
  }

  /** The hash of a bucket with these {@link #hashed} rows. */
  Hash hash() {
    return CountsTree.bucketHash(bytes, FIRST, end - FIRST);
  }

  byte[] toArray() {
    return Arrays.copyOfRange(bytes, FIRST, end);
  }

  /** A walk, since the processor guesses its branches and cannot guess those of a bisection. */
  private int firstFrom(int from, RowBytes other, int otherAt) {
    long first = other.word(otherAt, 0) + Long.MIN_VALUE;
    int at = from;
    while (at < end && word(at, 0) + Long.MIN_VALUE < first) {
      at += Rows.BYTES;
    }
    while (at < end && compare(at, other, otherAt) < 0) {
      at += Rows.BYTES;
    }
    return at;
  }

  private int compare(int at, RowBytes other, int otherAt) {
    int order = 0;
    for (int word = 0; order == 0 && word < Rows.HASH_LONGS; word++) {
      order = Long.compareUnsigned(word(at, word), other.word(otherAt, word));
    }
    return order;
  }

  private void append(RowBytes stored, int from, int to) {
    if (width == Rows.BYTES) {
      System.arraycopy(stored.bytes, from, bytes, end, to - from);
      end += to - from;
      return;
    }
    byte[] in = stored.bytes;
    byte[] out = bytes;
    int write = end;
    // A call of arraycopy for each row took a sixth of a decision's time.
    for (int read = from; read < to; read += Rows.BYTES, write += CountsTree.ROW_BYTES) {
      WORDS.set(out, write, (long) WORDS.get(in, read));
      WORDS.set(out, write + 8, (long) WORDS.get(in, read + 8));
      WORDS.set(out, write + 16, (long) WORDS.get(in, read + 16));
      WORDS.set(out, write + 24, (long) WORDS.get(in, read + 24));
      WORDS.set(out, write + 32, (long) WORDS.get(in, read + 32));
    }
    end = write;
  }

  private void resize(int rows) {
    end = Math.addExact(FIRST, Math.multiplyExact(rows, width));
    if (end > bytes.length) {
      bytes = new byte[Math.max(end, 2 * bytes.length)];
    }
  }

  private long word(int rowAt, int word) {
    return (long) LONGS.get(bytes, rowAt + word * Long.BYTES);
  }
}
