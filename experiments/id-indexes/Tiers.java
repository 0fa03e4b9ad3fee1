package org.tallyway.log.ids.prints;

import java.util.stream.LongStream;
import java.util.SplittableRandom;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.log.ids.IdSizes;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import org.tallyway.log.ids.IdIndex;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.ids.IdKey;
import java.util.concurrent.ExecutorService;
import org.tallyway.log.ids.prints.Merge;
import java.io.IOException;
import org.tallyway.runtime.store.DiskAppendFile;
import java.util.stream.IntStream;
import org.tallyway.runtime.store.RecordFile;
import org.tallyway.log.ids.StoredIds;
import java.util.List;
import org.tallyway.runtime.store.AppendFile;
import java.nio.file.Files;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.log.ids.prints.PrintFile;
import java.nio.channels.FileChannel;
import org.tallyway.log.ids.prints.Tier;
import org.tallyway.runtime.store.Batch;
import java.nio.ByteBuffer;
import org.tallyway.log.ids.prints.Input;
import org.tallyway.log.ids.prints.FileSet;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.log.ids.Placement;
import java.util.Optional;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.RocksKeyValue;
import module java.base;
import com.sun.nio.file.ExtendedOpenOption;
import org.tallyway.log.ids.*;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.*;

/** The product's index, with so many old fingerprints put straight into its third tier. Arguments: folder, old ids, new ids. */
public class Tiers {
  static final AtomicLong READS = new AtomicLong();
  static final ThreadLocal<ByteBuffer> BUFFERS = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(1 << 20).alignedSlice(4096));

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    long old = Long.parseLong(args[1]);
    long fresh = Long.parseLong(args[2]);
    KeyValue index = RocksKeyValue.open(folder.resolve("ids"), RocksKeyValue.Memory.LARGE);
    Directory prints = new DiskDirectory(folder.resolve("prints"));
    if (old > 0) {
      fill(index, prints, old);
      System.out.printf("%.2f bytes an id%n", (double) Meter.bytesIn(folder) / old);
      prints = new Direct(folder.resolve("prints"), prints);
    }
    var merger = (ThreadPoolExecutor) Executors.newFixedThreadPool(1);
    var world = new IdWorld(0, IdSizes.USUAL, prints, StoredObjects.localOnly(LocalFolder.open(folder.resolve("objects"))), merger);
    var ids = new StoredIds(index, world, StoredIds.Guard.NONE, 0);
    ids.open(StoredIds.countIn(index));
    ids.begin(Hash.ZERO, 0);
    var lane = new Lane(ids, new IdIndex(ids, 1 << 17), merger);
    for (int run = 0; run < 3; run++) {
      lane.take("follower", fresh / (old > 0 ? 3 : 6), false);
      lane.take("leader", old > 0 ? 160_000 : fresh / 6, true);
    }
    long count = ids.writeOut();
    ids.flush();
    ids.close();
    for (String part : List.of("ids", "prints", "objects")) {
      System.out.printf("%s: %,d bytes%n", part, Meter.bytesIn(folder.resolve(part)));
    }
    long start = System.nanoTime();
    var reopened = new StoredIds(index, world, StoredIds.Guard.NONE, count);
    reopened.open(count);
    System.out.println("opened in " + (System.nanoTime() - start) / 1_000_000 + " ms");
    Meter.onThreads("an old id, at random", 16_000, random -> {
      long slot = random.nextLong(count);
      var found = (Placement) reopened.statesOf(List.of(idOf(slot)), count).join().orElseThrow().getFirst();
      check(found.slot() == slot);
    });
    System.exit(0);
  }

  static IdKey idOf(long slot) {
    var random = new SplittableRandom(slot);
    return new IdKey(random.nextLong(), random.nextLong());
  }

  static void check(boolean right) {
    if (!right) {
      throw new AssertionError("a wrong answer");
    }
  }

  static final class Lane {
    static final int BATCH = 250;
    final ExecutorService disk = Executors.newFixedThreadPool(16);
    final StoredIds ids;
    final IdIndex loop;
    final ThreadPoolExecutor merger;
    long slot;

    Lane(StoredIds ids, IdIndex loop, ThreadPoolExecutor merger) {
      this.ids = ids;
      this.loop = loop;
      this.merger = merger;
    }

    void take(String role, long count, boolean looksUp) throws Exception {
      Meter start = Meter.now();
      long reads = READS.get();
      for (long end = slot + count; slot < end; slot += BATCH) {
        List<IdKey> batch = LongStream.range(slot, slot + BATCH).mapToObj(Tiers::idOf).toList();
        if (looksUp && !ids.sift(batch, disk).join().suspects().isEmpty()) {
          System.out.println("a false match");
        }
        loop.expect(batch);
        for (int i = 0; i < BATCH; i++) {
          check(loop.claim(batch.get(i), slot + i, slot + 1));
        }
        ids.add(slot, batch);
        ids.completedBelow(slot + BATCH);
        if (slot % 1_000_000 == 0) {
          long durable = ids.writeOut();
          ids.flush();
          ids.noteDurable(durable);
        }
      }
      do {
        merger.submit(() -> {}).get();
        Thread.sleep(20);
      } while (merger.getActiveCount() > 0);
      start.report("%s, to %,d, %.2f reads".formatted(role, slot, (READS.get() - reads) / (double) count), count);
    }
  }

  static void fill(KeyValue index, Directory prints, long old) {
    Tier tier = IdSizes.USUAL.tiers().get(2);
    int blocks = (int) (old / IdSizes.USUAL.blockIds());
    var files = new FileSet(prints, index, IdSizes.USUAL.tiers());
    IntStream.range(0, 1 << tier.bits()).parallel().forEach(number -> {
      long count = old >> tier.bits();
      var input = new Input(new Spread(tier.rangeOf(number), count, blocks), count, -blocks, -1, 1);
      PrintFile file = Merge.of(input, Input.none(), tier.rangeOf(number), prints, 0, 0, () -> true);
      files.replace(new FileSet.Place(2, number), Optional.of(file), new Batch());
    });
    byte[] progress = new Encoder().u8(1).put(Hash.ZERO).number(0).i32(0).i32(blocks / 32).bool(false).toArray();
    index.write(new Batch().put(new byte[] {'S'}, progress));
  }

  /** Reads finished files around the page cache. */
  record Direct(Path folder, Directory plain) implements Directory {
    public AppendFile open(String name) {
      Path path = folder.resolve(name);
      try {
        return Files.exists(path) ? new DirectFile(FileChannel.open(path, ExtendedOpenOption.DIRECT)) : plain.open(name);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    public List<String> names() { return plain.names(); }
    public void delete(String name) { plain.delete(name); }
    public boolean isShared(String name) { return false; }
    public void link(String name, Path target) { plain.link(name, target); }
  }

  static final class DirectFile extends RecordFile {
    final FileChannel file;

    DirectFile(FileChannel file) throws IOException {
      super("a file", file.size() - DiskAppendFile.HEADER_BYTES);
      this.file = file;
    }

    protected ByteBuffer readBytes(long position, ByteBuffer into) {
      long at = position + DiskAppendFile.HEADER_BYTES;
      int skipped = (int) (at % 4096);
      ByteBuffer block = BUFFERS.get().clear().limit(skipped + into.limit());
      try {
        READS.incrementAndGet();
        file.read(block, at - skipped);
      } catch (IOException closed) {
        throw new IllegalStateException(closed);
      }
      return into.put(block.flip().position(skipped)).flip();
    }

    protected void writeBytes(long position, ByteBuffer bytes) { throw new UnsupportedOperationException(); }
    protected void overwriteBytes(long position, ByteBuffer bytes) { throw new UnsupportedOperationException(); }
    protected void truncateBytes(long position) { throw new UnsupportedOperationException(); }
    public void sync() {}

    public void close() {
      try {
        file.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
