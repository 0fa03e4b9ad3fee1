package org.tallyway.log.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How much room the data directory has left. Any thread may read it. */
final class DiskGauge {
  /** Ten seconds of the fastest intake, and a compaction of the id index, fit in this. */
  static final long DEFAULT_RESERVE_BYTES = 2L << 30;

  private final Path directory;
  private final long reserveBytes;
  private volatile long freeBytes;

  DiskGauge(Path directory, long reserveBytes) {
    this.directory = directory;
    this.reserveBytes = reserveBytes;
    measure();
  }

  /** Asks the file system, so call it from no loop. */
  void measure() {
    try {
      freeBytes = Files.getFileStore(Files.createDirectories(directory)).getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long freeBytes() {
    return freeBytes;
  }

  boolean low() {
    return freeBytes < reserveBytes;
  }
}
