package org.tallyway.testkit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.tallyway.runtime.store.RecordFile;

/** An append file in memory that loses what a real one could. It stays usable once closed. */
public final class MemoryAppendFile extends RecordFile {
  private byte[] bytes;
  private int written;
  private int synced;
  private Runnable reads = () -> {};

  public MemoryAppendFile() {
    this(new byte[0]);
  }

  private MemoryAppendFile(byte[] bytes) {
    super("a file in memory", bytes.length);
    this.bytes = bytes;
    written = bytes.length;
    synced = bytes.length;
  }

  /** What a restart finds if everything unsynced was lost. This file is left as it is. */
  public synchronized MemoryAppendFile afterCrash() {
    return new MemoryAppendFile(Arrays.copyOf(bytes, synced));
  }

  /** What a restart finds if the unsynced tail was torn at any byte. */
  public synchronized MemoryAppendFile afterCrash(RandomGenerator random) {
    return new MemoryAppendFile(Arrays.copyOf(bytes, random.nextInt(synced, written + 1)));
  }

  /** An independent file with all that is readable now. */
  public synchronized MemoryAppendFile copy() {
    return new MemoryAppendFile(Arrays.copyOf(bytes, written));
  }

  void onRead(Runnable listener) {
    reads = listener;
  }

  /** Flips one stored bit. */
  public synchronized void damage(long position) {
    bytes[Math.toIntExact(position)] ^= 1;
  }

  @Override
  protected synchronized ByteBuffer readBytes(long position, ByteBuffer into) {
    reads.run();
    return into.put(bytes, (int) position, into.limit()).flip();
  }

  @Override
  protected synchronized void writeBytes(long position, ByteBuffer more) {
    written = Math.toIntExact(position + more.remaining());
    if (written > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(written, 2 * bytes.length));
    }
    more.get(bytes, (int) position, more.remaining());
  }

  @Override
  protected synchronized void overwriteBytes(long position, ByteBuffer sound) {
    sound.get(bytes, (int) position, sound.remaining());
  }

  @Override
  protected synchronized void truncateBytes(long position) {
    written = (int) position;
    synced = written;
  }

  @Override
  public synchronized void sync() {
    synced = written;
  }

  @Override
  public void close() {}
}
