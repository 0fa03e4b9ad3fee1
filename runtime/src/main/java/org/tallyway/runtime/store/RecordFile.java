package org.tallyway.runtime.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The record format of an {@link AppendFile}, over any bytes. A record is its length, a CRC-32C of
 * its position, length and content, and then the content. The position is in the checksum so that a
 * misplaced write, or a run of zeros, cannot pass.
 */
public abstract class RecordFile implements AppendFile {
  private final String name;
  private volatile long size;

  protected RecordFile(String name, long size) {
    this.name = name;
    this.size = size;
  }

  /** Reads bytes that lie within the size. */
  protected abstract ByteBuffer readBytes(long position, int length);

  protected abstract void writeBytes(long position, ByteBuffer bytes);

  /** Durably drops the bytes from a position on. */
  protected abstract void truncateBytes(long position);

  @Override
  public final long appendAll(List<byte[]> records) {
    long start = size;
    int total = 0;
    for (byte[] record : records) {
      total = Math.addExact(total, OVERHEAD + record.length);
    }
    ByteBuffer out = ByteBuffer.allocate(total);
    for (byte[] record : records) {
      int checksum = checksum(start + out.position(), record);
      out.putInt(record.length).putInt(checksum).put(record);
    }
    writeBytes(start, out.flip());
    size = start + total;
    return start;
  }

  @Override
  public final byte[] read(long position) {
    int length = span(position, position + OVERHEAD).getInt();
    return next(span(position, position + OVERHEAD + Math.max(0, length)), position);
  }

  @Override
  public final List<byte[]> readAll(long from, long to) {
    ByteBuffer in = span(from, to);
    var records = new ArrayList<byte[]>();
    while (in.hasRemaining()) {
      records.add(next(in, from + in.position()));
    }
    return records;
  }

  @Override
  public final long size() {
    return size;
  }

  @Override
  public final long soundSize(long from) {
    long position = from;
    try {
      while (position < size) {
        position += OVERHEAD + read(position).length;
      }
      return position;
    } catch (DamagedException torn) {
      return position;
    }
  }

  @Override
  public final void truncate(long newSize) {
    if (newSize < 0 || newSize > size) {
      throw new DamagedException(name + " holds " + size + " bytes, and should hold " + newSize);
    }
    size = newSize;
    truncateBytes(newSize);
  }

  private ByteBuffer span(long from, long to) {
    if (from < 0 || to < from || to > size || to - from > Integer.MAX_VALUE) {
      throw damaged(from);
    }
    return readBytes(from, (int) (to - from));
  }

  private byte[] next(ByteBuffer in, long position) {
    int length = in.remaining() < OVERHEAD ? -1 : in.getInt();
    if (length < 0 || length > in.remaining() - Integer.BYTES) {
      throw damaged(position);
    }
    int expected = in.getInt();
    byte[] record = new byte[length];
    in.get(record);
    if (checksum(position, record) != expected) {
      throw damaged(position);
    }
    return record;
  }

  private DamagedException damaged(long position) {
    return new DamagedException(name + " has no sound record at " + position);
  }

  private static int checksum(long position, byte[] record) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(12).putLong(position).putInt(record.length).array());
    crc.update(record);
    return (int) crc.getValue();
  }
}
