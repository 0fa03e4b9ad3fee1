package org.tallyway.archive.pack;

import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.Halt;

/**
 * Where a block lies.
 *
 * @param position of its first entry in the stream of entries
 * @param object the number of the object that holds it
 * @param digest the start of its SHA-256. It covers the links, which no root does.
 */
public record BlockRow(
    long firstSlot, long position, int object, long offset, int length, long digest) {
  static final int BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

  public static BlockRow of(long firstSlot, long position, int object, long offset, byte[] block) {
    return new BlockRow(firstSlot, position, object, offset, block.length, digestOf(block));
  }

  boolean fits(byte[] block) {
    return block.length == length && digestOf(block) == digest;
  }

  private static long digestOf(byte[] block) {
    return Sha256.of(block).w0();
  }

  static BlockRow parse(byte[] row) {
    var in = new Decoder(row);
    return new BlockRow(
        in.i64(), in.i64(), in.i32(), Integer.toUnsignedLong(in.i32()), in.i32(), in.i64());
  }

  byte[] toRow() {
    Halt.check(offset >>> Integer.SIZE == 0, "an object of history is under 4 GiB");
    return new Encoder(BYTES)
        .i64(firstSlot)
        .i64(position)
        .i32(object)
        .i32((int) offset)
        .i32(length)
        .i64(digest)
        .toArray();
  }
}
