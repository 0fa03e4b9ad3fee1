package org.tallyway.log.ids.prints;

import java.nio.file.Path;
import org.rocksdb.LRUCache;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.RocksDBException;
import org.rocksdb.CompressionType;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import java.util.stream.IntStream;
import org.rocksdb.RocksDB;
import java.util.List;
import java.nio.file.Files;
import org.rocksdb.IndexType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import module java.base;
import org.rocksdb.*;

/**
 * A record for each id in RocksDB, with the product's options and direct reads. The filters have their true size. The
 * records are cut to short, compressed keys, so that the store fits a small disk, which flatters it.
 */
public class Today {
  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectories(Path.of(args[0]));
    long ids = Long.parseLong(args[1]);
    RocksDB.loadLibrary();
    var tables = new BlockBasedTableConfig()
        .setBlockCache(new LRUCache(512 << 20, -1, false, 0.8))
        .setFilterPolicy(new BloomFilter(10))
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setMetadataBlockSize(16 << 10)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
    var options = new Options().setCreateIfMissing(true).setTableFormatConfig(tables).setMaxOpenFiles(1024)
        .setCompressionType(CompressionType.LZ4_COMPRESSION).setUseDirectReads(true).setDisableAutoCompactions(true);
    try (RocksDB db = RocksDB.open(options, folder.toString())) {
      // Three levels, as a store that grew by itself has.
      for (int percent : new int[] {90, 9, 1}) {
        long count = ids / 100 * percent;
        int files = 4 * percent;
        List<String> level = IntStream.range(0, files).parallel()
            .mapToObj(file -> write(options, folder.resolve(percent + "-" + file), count, file * (count / files), count / files))
            .toList();
        db.ingestExternalFile(level, new IngestExternalFileOptions().setMoveFiles(true));
      }
      Meter.onThreads("look-up", 160_000, random -> {
        try {
          db.get(key(random.nextLong(1L << 40), 17));
        } catch (RocksDBException failure) {
          throw new IllegalStateException(failure);
        }
      });
    }
  }

  static String write(Options options, Path file, long ofLevel, long first, long count) {
    try (var out = new SstFileWriter(new EnvOptions(), options)) {
      out.open(file.toString());
      for (long i = first; i < first + count; i++) {
        out.put(key(i * ((1L << 40) / ofLevel), 6), new byte[0]);
      }
      out.finish();
      return file.toString();
    } catch (RocksDBException failure) {
      throw new IllegalStateException(failure);
    }
  }

  static byte[] key(long fortyBits, int length) {
    return Arrays.copyOf(ByteBuffer.allocate(9).put((byte) 'i').putLong(fortyBits << 24).array(), length);
  }
}
