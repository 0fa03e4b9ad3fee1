package org.tallyway.log.ids.prints;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;

/**
 * How one file packs sorted fingerprints and their blocks' numbers into pages, by Elias and Fano's
 * code. A page has its first fingerprint and its count; then for each entry the low bits of its
 * distance from the first, and its block; and then the distances' high bits, in unary.
 */
record Page(int lowBits, int leastBlock, int blockBits) {
  /** With a record's header and the file's, the first page just fills a block of the disk. */
  static final int BYTES = 4080;

  private static final int HEADER_BITS = 80;

  /** Whole words are read and written at any byte, and the unary part begins at a whole byte. */
  static final int ROOM_BITS = (BYTES - Long.BYTES - 1) * Byte.SIZE - HEADER_BITS;

  private static final int MOST_FIELD_BITS = Long.SIZE - Byte.SIZE;
  private static final long SPILLS = Long.MIN_VALUE;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The tightest for so many fingerprints, spread evenly over a range. */
  static Page suiting(Range range, long count, int leastBlock, int mostBlock) {
    int lowBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(range.size() / Math.max(1, count));
    return new Page(
        Math.min(lowBits, MOST_FIELD_BITS),
        leastBlock,
        Integer.SIZE - Integer.numberOfLeadingZeros(mostBlock - leastBlock));
  }

  /** The bits that entries take if the last is so far from the first. */
  long bitsFor(long count, long distance) {
    return count * (lowBits + blockBits + 1) + (distance >>> lowBits);
  }

  int mostEntries() {
    return ROOM_BITS / (lowBits + blockBits + 1);
  }

  /** {@code spills} if the next page has entries that belong in this one or an earlier one. */
  void write(byte[] page, long[] prints, int[] blocks, int count, boolean spills) {
    long first = count == 0 ? 0 : prints[0];
    WORD.set(page, 0, spills ? first | SPILLS : first);
    var fields = new BitWriter(page, Long.BYTES);
    fields.put(count, Short.SIZE);
    for (int i = 0; i < count; i++) {
      fields.put((prints[i] - first) & mask(lowBits), lowBits);
      fields.put(blocks[i] - leastBlock, blockBits);
    }
    int unary = unaryAt(count);
    for (int i = 0; i < count; i++) {
      int bit = (int) ((prints[i] - first) >>> lowBits) + i;
      page[unary + (bit >>> 3)] |= (byte) (1 << (bit & 7));
    }
  }

  /** Unpacks a page, and returns its count. */
  int read(byte[] page, long[] prints, int[] blocks) {
    long first = word(page, 0) & ~SPILLS;
    int count = countOf(page);
    for (int i = 0, at = unaryAt(count), bits = 0; i < count; at += Long.BYTES, bits += Long.SIZE) {
      for (long ones = word(page, at); ones != 0; ones &= ones - 1, i++) {
        long high = (long) bits + Long.numberOfTrailingZeros(ones) - i;
        prints[i] = first + ((high << lowBits) | low(page, i));
        blocks[i] = block(page, i);
      }
    }
    return count;
  }

  /** Gives each block that has the fingerprint, and returns whether the next page may name more. */
  boolean search(byte[] page, long print, IntConsumer matches) {
    long distance = print - (word(page, 0) & ~SPILLS);
    if (distance < 0) {
      return false;
    }
    int count = countOf(page);
    for (int i = 0, at = unaryAt(count), bits = 0; i < count; at += Long.BYTES, bits += Long.SIZE) {
      long ones = word(page, at);
      if (bits + Long.SIZE - i - Long.bitCount(ones) < distance >>> lowBits) {
        i += Long.bitCount(ones);
        continue;
      }
      for (; ones != 0; ones &= ones - 1, i++) {
        long high = (long) bits + Long.numberOfTrailingZeros(ones) - i;
        long found = (high << lowBits) | low(page, i);
        if (found > distance) {
          return false;
        } else if (found == distance) {
          matches.accept(block(page, i));
        }
      }
    }
    return word(page, 0) < 0;
  }

  private long low(byte[] page, int entry) {
    return field(page, fieldsEnd(entry), lowBits);
  }

  private int block(byte[] page, int entry) {
    return leastBlock + (int) field(page, fieldsEnd(entry) + lowBits, blockBits);
  }

  private int fieldsEnd(int count) {
    return HEADER_BITS + count * (lowBits + blockBits);
  }

  private int unaryAt(int count) {
    return Math.ceilDiv(fieldsEnd(count), Byte.SIZE);
  }

  private static int countOf(byte[] page) {
    return (int) field(page, Long.SIZE, Short.SIZE);
  }

  private static long field(byte[] page, int bit, int bits) {
    return (word(page, bit >>> 3) >>> (bit & 7)) & mask(bits);
  }

  private static long mask(int bits) {
    return (1L << bits) - 1;
  }

  private static long word(byte[] page, int at) {
    return (long) WORD.get(page, at);
  }

  private static final class BitWriter {
    private final byte[] page;
    private int at;
    private long pending;
    private int pendingBits;

    BitWriter(byte[] page, int at) {
      this.page = page;
      this.at = at;
    }

    void put(long value, int bits) {
      pending |= value << pendingBits;
      pendingBits += bits;
      WORD.set(page, at, pending);
      at += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }
}
