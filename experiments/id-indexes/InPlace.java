package org.tallyway.log.ids.prints;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.tallyway.log.book.Page;
import org.tallyway.log.ids.prints.Range;
import java.io.IOException;
import org.tallyway.log.ids.prints.Cursor;
import java.nio.file.Files;
import java.util.zip.CRC32C;
import java.util.stream.Stream;
import java.nio.channels.FileChannel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import static java.nio.file.StandardOpenOption.*;

import module java.base;
import com.sun.nio.file.ExtendedOpenOption;

/**
 * The design that lost: one file of pages that are changed in place. An id costs one read at any age, and nothing is
 * ever merged. Growth, and a second write against torn pages, are left out, which flatters it.
 */
public class InPlace {
  private final FileChannel file;
  private final Page page;
  private final int pages;
  private final Object[] locks = Stream.generate(Object::new).limit(4096).toArray();
  private final ThreadLocal<ByteBuffer> buffers = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(8191).alignedSlice(4096));

  InPlace(Path path, long ids) throws IOException {
    int blocks = (int) (ids >> 14);
    page = Page.suiting(Range.ALL, ids, -blocks, 0);
    pages = (int) (page.bitsFor(ids, Range.ALL.size()) / (Page.ROOM_BITS * 0.8));
    try (var out = FileChannel.open(path, CREATE_NEW, WRITE)) {
      var all = new Spread(Range.ALL, ids, blocks);
      long[] prints = new long[page.mostEntries()];
      int[] numbers = new int[prints.length];
      for (int number = 0; number < pages; number++) {
        int count = 0;
        for (long print = all.print(); print != Cursor.END && Range.ALL.partOf(print, pages) == number; print = all.next()) {
          numbers[count] = all.block();
          prints[count++] = print;
        }
        out.write(pack(prints, numbers, count));
        if (number % 1024 == 0) {
          out.force(false);
        }
      }
    }
    file = FileChannel.open(path, READ, WRITE, ExtendedOpenOption.DIRECT);
  }

  /** Adds a fingerprint, and returns whether it was new. A follower must read the page too. */
  boolean add(long print, int block) {
    int number = Range.ALL.partOf(print, pages);
    synchronized (locks[number % locks.length]) {
      try {
        ByteBuffer stored = buffers.get().clear();
        file.read(stored, number * 4096L);
        byte[] bytes = new byte[Page.BYTES];
        if (stored.flip().get(bytes).getInt() != checksum(bytes)) {
          throw new IOException("page " + number + " is damaged");
        }
        long[] prints = new long[page.mostEntries()];
        int[] blocks = new int[prints.length];
        int count = page.read(bytes, prints, blocks);
        int at = -1 - Arrays.binarySearch(prints, 0, count, print);
        if (at >= 0) {
          System.arraycopy(prints, at, prints, at + 1, count - at);
          System.arraycopy(blocks, at, blocks, at + 1, count - at);
          prints[at] = print;
          blocks[at] = block;
          file.write(pack(prints, blocks, count + 1), number * 4096L);
        }
        return at >= 0;
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private ByteBuffer pack(long[] prints, int[] blocks, int count) {
    byte[] bytes = new byte[Page.BYTES];
    page.write(bytes, prints, blocks, count, false);
    return buffers.get().clear().put(bytes).putInt(checksum(bytes)).clear();
  }

  private static int checksum(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }

  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectories(Path.of(args[0]));
    long ids = Long.parseLong(args[1]);
    var index = new InPlace(folder.resolve("pages"), ids);
    System.out.printf("%.2f bytes an id%n", (double) Meter.bytesIn(folder) / ids);
    Queue<Long> added = new ConcurrentLinkedQueue<>();
    Meter.onThreads("look-up and add", 160_000, random -> {
      long print = random.nextLong(Range.ALL.to());
      index.add(print, 0);
      added.add(print);
    });
    System.out.println(added.stream().limit(10_000).filter(print -> index.add(print, 0)).count() + " forgotten");
  }
}
