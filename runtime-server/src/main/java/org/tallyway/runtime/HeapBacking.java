package org.tallyway.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;

/**
 * Has the kernel find the memory for a heap while the node starts and serves. A heap that grows on
 * demand stalls every thread that allocates, and Java's own way to take it all holds the start up
 * for 1 to 2 s a gigabyte.
 */
final class HeapBacking {
  /**
   * Off unless a node's options set it, since it costs the memory of the whole heap. Turn it on,
   * with {@code -XX:-ZUncommit}, on a host that has that to spare. See journal/starting-fast.md.
   */
  private static final String WHOLE = "tallyway.wholeHeap";

  /**
   * The same for G1, as far as {@code -Xms}. G1 copies live objects while every thread stands
   * still, so all wait if it copies them to fresh memory.
   */
  private static final String FIRST = "tallyway.firstHeap";

  /** Gets pages as a write would, and changes no byte. Linux has it since 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  private static final String HEAP_FILE = "/memfd:java_heap";

  /** A step locks the process's memory map, so steps are short. */
  private static final long STEP_BYTES = 4 << 20;

  private HeapBacking() {}

  static void fillIfAsked() {
    if (Boolean.getBoolean(WHOLE)) {
      Thread.ofPlatform().name("heap-backing").daemon().start(HeapBacking::fillWhole);
    } else if (Boolean.getBoolean(FIRST)) {
      Thread.ofPlatform().name("heap-backing").daemon().start(HeapBacking::fillFirst);
    }
  }

  private record Mapping(long start, long end) {
    static Mapping of(String line) {
      String[] fields = line.split("[- ]", 3);
      return new Mapping(Long.parseLong(fields[0], 16), Long.parseLong(fields[1], 16));
    }
  }

  /** As a node starts, its heap is by far the largest memory of its own that it may write. */
  private static void fillFirst() {
    try {
      Mapping heap =
          Files.readAllLines(Path.of("/proc/self/maps")).stream()
              .filter(line -> line.contains(" rw-p "))
              .map(Mapping::of)
              .max(Comparator.comparingLong(mapping -> mapping.end - mapping.start))
              .orElseThrow();
      MethodHandle advise =
          MachineGeneration.libc("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
      for (long at = heap.start; at < heap.end; at += STEP_BYTES) {
        long bytes = Math.min(STEP_BYTES, heap.end - at);
        if ((int) advise.invokeExact(at, bytes, MADV_POPULATE_WRITE) != 0) {
          throw new IOException("the kernel refused");
        }
      }
    } catch (Throwable failure) {
      warn(FIRST + " needs Linux 5.14", failure);
    }
  }

  /**
   * ZGC keeps its heap in a file in memory, so reading that file through a mapping gets its pages,
   * and can change nothing.
   */
  private static void fillWhole() {
    try (FileChannel heap = FileChannel.open(heapFile())) {
      for (long at = 0; at < heap.size(); at += STEP_BYTES) {
        try (Arena arena = Arena.ofConfined()) {
          long bytes = Math.min(STEP_BYTES, heap.size() - at);
          heap.map(FileChannel.MapMode.READ_ONLY, at, bytes, arena).load();
        }
      }
    } catch (IOException e) {
      warn(WHOLE + " needs ZGC on Linux", e);
    }
  }

  private static void warn(String need, Throwable failure) {
    System.getLogger(HeapBacking.class.getName())
        .log(Level.WARNING, "{0}, so the heap grows on demand: {1}", need, failure);
  }

  private static Path heapFile() throws IOException {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      // Java opens its heap before any file that it might close again, and they are listed in
      // order.
      for (Path file : open) {
        if (Files.readSymbolicLink(file).toString().startsWith(HEAP_FILE)) {
          return file;
        }
      }
    }
    throw new NoSuchFileException(HEAP_FILE);
  }
}
