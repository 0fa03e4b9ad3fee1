package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.store.SegmentedFile;

/** Gathers records into large writes, and tells each its position at once. For one thread. */
final class Appender implements AutoCloseable {
  private static final int WRITE_BYTES = 256 << 10;

  private final SegmentedFile file;
  private final List<byte[]> waiting = new ArrayList<>();
  private long next;

  Appender(SegmentedFile file) {
    this.file = file;
    next = file.size();
  }

  long add(byte[] record) {
    long position = next;
    waiting.add(record);
    next += SegmentedFile.span(record.length);
    if (next - file.size() >= WRITE_BYTES) {
      write();
    }
    return position;
  }

  /** Makes every record readable. */
  @Override
  public void close() {
    write();
  }

  private void write() {
    file.append(waiting);
    waiting.clear();
  }
}
