package org.tallyway.sandbox.scale.preload;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tables that are too large for the heap. */
final class MappedFile {
  private MappedFile() {}

  static MemorySegment create(Path path, long bytes, Arena arena) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
    }
  }

  /** Its disk is free again once the arena is closed. */
  static MemorySegment scratch(Path path, long bytes, Arena arena) throws IOException {
    MemorySegment table = create(path, bytes, arena);
    Files.delete(path);
    return table;
  }
}
