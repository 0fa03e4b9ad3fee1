package org.tallyway.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.tallyway.runtime.Halt;

/** A {@link KeyValue} in RocksDB. A module that uses it declares {@code rocksdbjni} itself. */
public final class RocksKeyValue implements KeyValue {
  /**
   * The memory outside the heap that a store may use, however large it grows.
   *
   * @param cacheBytes for blocks, indexes and filters read from disk
   * @param writeBufferBytes for unflushed writes; up to three such buffers exist at once
   */
  public record Memory(long cacheBytes, long writeBufferBytes) {
    public static final Memory SMALL = new Memory(32 << 20, 16 << 20);
    public static final Memory LARGE = new Memory(512 << 20, 64 << 20);
  }

  /** Ten bits a key let 99% of look-ups for an absent key skip a file. */
  private static final int FILTER_BITS_PER_KEY = 10;

  /** Larger pieces of filter are found sooner in the cache, but cost more when it lacks them. */
  private static final int PARTITION_BYTES = 16 << 10;

  private enum Access {
    FULL,
    NO_COMPACTION,
    READ_ONLY
  }

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  static {
    loadLibrary();
  }

  private final Path directory;
  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final WriteOptions writes = own(new WriteOptions());
  private final boolean logged;
  private final RocksDB db;

  /** Shared by every use, because a native call on a closed store would crash the process. */
  private final StampedLock inUse = new StampedLock();

  private boolean closed;
  private volatile boolean refusesWrites;

  private RocksKeyValue(Path directory, Memory memory, Access access, boolean logged) {
    this(directory, memory, access, logged, CompressionType.NO_COMPRESSION);
  }

  private RocksKeyValue(
      Path directory, Memory memory, Access access, boolean logged, CompressionType compression) {
    this.logged = logged;
    writes.setDisableWAL(!logged);
    this.directory = directory;
    try {
      Files.createDirectories(directory);
      // RocksDB syncs its own directory, but not that directory's name.
      DiskAppendFile.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
      RocksManifests.check(directory);
      Options options =
          options(memory)
              .setCompressionType(compression)
              .setDisableAutoCompactions(access != Access.FULL);
      db =
          own(
              access == Access.READ_ONLY
                  ? RocksDB.openReadOnly(options, directory.toString())
                  : RocksDB.open(options, directory.toString()));
    } catch (RocksDBException failure) {
      owned.forEach(AbstractNativeReference::close);
      throw damageOrHalt(failure);
    } catch (DamagedException damage) {
      writes.close();
      throw damage;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Opens the store in a directory, or creates it there. It may throw {@link DamagedException}. */
  public static KeyValue open(Path directory, Memory memory) {
    return open(directory, memory, false);
  }

  /**
   * Opens a store that is flushed about every second. A flush then syncs a log, where a new table
   * for each would have the store's top level rewritten after every fourth.
   */
  public static KeyValue openLogged(Path directory) {
    return open(directory, Memory.SMALL, true);
  }

  private static KeyValue open(Path directory, Memory memory, boolean logged) {
    Path newer = directory.resolve(LayeredKeyValue.NEWER);
    if (!Files.isDirectory(newer)) {
      return new RocksKeyValue(directory, memory, Access.FULL, logged);
    }
    var damaged = new RocksKeyValue(directory, memory, Access.NO_COMPACTION, false);
    return under(damaged, () -> open(newer, memory));
  }

  /** For text. The other stores hold mostly hashes, which do not compress. */
  public static KeyValue openCompressed(Path directory) {
    return new RocksKeyValue(
        directory, Memory.LARGE, Access.FULL, false, CompressionType.LZ4_COMPRESSION);
  }

  public static KeyValue open(Path directory) {
    return open(directory, Memory.SMALL);
  }

  /** Opens a store that exists and that nobody writes, and changes none of its files. */
  public static KeyValue openToRead(Path directory) {
    Path newer = directory.resolve(LayeredKeyValue.NEWER);
    var store = new RocksKeyValue(directory, Memory.SMALL, Access.READ_ONLY, false);
    return Files.isDirectory(newer) ? under(store, () -> openToRead(newer)) : store;
  }

  private static KeyValue under(RocksKeyValue damaged, Supplier<KeyValue> newer) {
    try {
      return new LayeredKeyValue(damaged, newer.get());
    } catch (DamagedException damage) {
      damaged.close();
      throw damage;
    }
  }

  private Options options(Memory memory) {
    var tables =
        new BlockBasedTableConfig()
            .setBlockCache(own(new LRUCache(memory.cacheBytes(), -1, false, 0.8)))
            .setFilterPolicy(own(new BloomFilter(FILTER_BITS_PER_KEY)))
            // Split up and kept in the cache, so that memory does not grow with the data.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setMetadataBlockSize(PARTITION_BYTES)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    Options options = own(new Options());
    options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
    return options
        .setCreateIfMissing(true)
        // Only a torn last write may be dropped. A bad record before it is damage.
        .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
        .setTableFormatConfig(tables)
        .setWriteBufferSize(memory.writeBufferBytes())
        .setTargetFileSizeBase(memory.writeBufferBytes())
        .setMaxWriteBufferNumber(3)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.05)
        .setMaxBackgroundJobs(4)
        .setMaxOpenFiles(1024)
        // Writing out steadily keeps a big flush from delaying the Raft log's syncs.
        .setBytesPerSync(1 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>use(() -> db.get(key));
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    scan(from, to, true, visitor);
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    scan(from, to, false, visitor);
  }

  private void scan(byte[] from, byte[] to, boolean forward, Visitor visitor) {
    use(
        () -> {
          try (var lower = new Slice(from);
              var upper = new Slice(to);
              var bounds =
                  new ReadOptions().setIterateLowerBound(lower).setIterateUpperBound(upper);
              RocksIterator entries = db.newIterator(bounds)) {
            Runnable step = forward ? entries::next : entries::prev;
            Runnable start = forward ? entries::seekToFirst : entries::seekToLast;
            start.run();
            while (entries.isValid() && visitor.visit(entries.key(), entries.value())) {
              step.run();
            }
            entries.status();
          }
          return true;
        });
  }

  @Override
  public void write(Batch batch) {
    change(
        () -> {
          try (var out = new WriteBatch(roomFor(batch))) {
            for (Batch.Change change : batch.changes()) {
              switch (change) {
                case Batch.Put(byte[] key, byte[] value) -> out.put(key, value);
                case Batch.PutLater(byte[] key, var value) -> out.put(key, value.get());
                case Batch.Delete(byte[] key) -> out.delete(key);
                case Batch.DeleteRange(byte[] from, byte[] to) -> out.deleteRange(from, to);
              }
            }
            db.write(writes, out);
          }
          return true;
        });
  }

  /** A batch that doubles its way to tens of megabytes spends most of its time on fresh pages. */
  private static int roomFor(Batch batch) {
    long known = 0;
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(byte[] key, byte[] value)) {
        known += key.length + value.length;
      }
    }
    return Math.clamp(2 * known, 0, Integer.MAX_VALUE);
  }

  @Override
  public void flush() {
    change(
        () -> {
          if (logged) {
            db.syncWal();
            return true;
          }
          try (var waiting = new FlushOptions().setWaitForFlush(true)) {
            db.flush(waiting);
          }
          return true;
        });
  }

  @Override
  public void purge(byte[] first, byte[] last) {
    try (var options = new CompactRangeOptions();
        var compactor = Executors.newSingleThreadExecutor()) {
      options.setBottommostLevelCompaction(
          CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      Future<?> compaction = compactor.submit(() -> change(() -> compact(first, last, options)));
      try {
        compaction.get();
      } catch (InterruptedException stopping) {
        options.setCanceled(true);
        Thread.currentThread().interrupt();
      } catch (ExecutionException failed) {
        if (failed.getCause() instanceof DamagedException damage) {
          throw damage;
        }
        throw Halt.because("cannot compact " + directory, failed);
      }
    }
  }

  private boolean compact(byte[] first, byte[] last, CompactRangeOptions options)
      throws RocksDBException {
    try {
      db.compactRange(db.getDefaultColumnFamily(), first, last, options);
      return true;
    } catch (RocksDBException failure) {
      if (options.canceled()) {
        return false;
      }
      throw failure;
    }
  }

  @Override
  public void checkpoint(Path target) {
    flush();
    use(
        () -> {
          try (var checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(target.toString());
          }
          return true;
        });
  }

  @Override
  public void verify() {
    use(
        () -> {
          db.verifyChecksum();
          return true;
        });
  }

  @Override
  public void setDamageAside() {
    if (refusesWrites) {
      FileWork.orHalt(
          "begin a store above " + directory,
          () -> Files.createDirectories(directory.resolve(LayeredKeyValue.NEWER)));
    }
  }

  /** RocksDB flushes writes that have no log as it closes. */
  @Override
  public void close() {
    long stamp = inUse.writeLock();
    try {
      if (!closed) {
        closed = true;
        db.closeE();
      }
    } catch (RocksDBException failure) {
      throw damageOrHalt(failure);
    } finally {
      owned.forEach(AbstractNativeReference::close);
      inUse.unlockWrite(stamp);
    }
  }

  /** Once a compaction has met a bad block, RocksDB refuses every change. */
  private void change(Operation<Boolean> operation) {
    try {
      use(operation);
    } catch (DamagedException damage) {
      refusesWrites = true;
      throw damage;
    }
  }

  private <T extends @Nullable Object> T use(Operation<T> operation) {
    long stamp = inUse.tryReadLock();
    try {
      if (stamp == 0 || closed) {
        throw new IllegalStateException(directory + " is closed");
      }
      return operation.run();
    } catch (RocksDBException failure) {
      throw damageOrHalt(failure);
    } finally {
      if (stamp != 0) {
        inUse.unlockRead(stamp);
      }
    }
  }

  private DamagedException damageOrHalt(RocksDBException failure) {
    Status status = failure.getStatus();
    boolean missing = String.valueOf(failure.getMessage()).contains("No such file");
    if (missing || (status != null && status.getCode() == Status.Code.Corruption)) {
      return new DamagedException(directory + " is damaged", failure);
    }
    throw Halt.because("cannot use " + directory, failure);
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  /** Left to itself, RocksDB would leave a copy of its library behind at every kill. */
  private static void loadLibrary() {
    try {
      Path unpacked = Files.createTempDirectory("tallyway-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
      RocksDB.loadLibrary();
      try (Stream<Path> files = Files.list(unpacked)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(unpacked);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot unpack RocksDB", failure);
    }
  }
}
