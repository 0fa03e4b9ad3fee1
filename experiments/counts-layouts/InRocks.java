import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * The counts in RocksDB, with a key for each account or for each bucket. A seal only stores and
 * hashes the changed buckets. It keeps no tree, no undo records and no leaves, which flatters it.
 */
final class InRocks implements Layout {
  private static final int ROW_BYTES = 48;

  private final ForkJoinPool readers = new ForkJoinPool(16);
  private final KeyValue store;
  private final boolean byBucket;
  private final Map<Hash, Long> open = new HashMap<>();

  InRocks(Path path, boolean byBucket) {
    store = RocksKeyValue.open(path, RocksKeyValue.Memory.LARGE);
    this.byBucket = byBucket;
  }

  @Override
  public long[] number(List<Hash> tags) {
    List<Hash> unread = tags.stream().filter(tag -> !open.containsKey(tag)).toList();
    List<Long> counts = each(unread, this::stored);
    for (int i = 0; i < unread.size(); i++) {
      open.put(unread.get(i), counts.get(i));
    }
    return tags.stream().mapToLong(tag -> open.merge(tag, 1L, Long::sum)).toArray();
  }

  @Override
  public void enrol(List<Hash> tags) {
    tags.forEach(tag -> open.put(tag, 1L));
  }

  @Override
  public void seal() {
    var buckets = new TreeMap<Integer, TreeMap<Hash, Long>>();
    open.forEach(
        (tag, count) ->
            buckets.computeIfAbsent(CountsTree.bucketOf(tag), _ -> new TreeMap<>()).put(tag, count));
    open.clear();
    List<Integer> changed = List.copyOf(buckets.keySet());
    List<byte[]> merged = each(changed, bucket -> hashed(merge(rows(bucket), buckets.get(bucket))));
    var batch = new Batch();
    for (int i = 0; i < changed.size(); i++) {
      if (byBucket) {
        batch.put(key(changed.get(i)), merged.get(i));
      } else {
        buckets.get(changed.get(i)).forEach((tag, count) -> batch.put(tag.raw(), value(count)));
      }
    }
    store.write(batch);
  }

  @Override
  public void persist() {
    store.flush();
  }

  @Override
  public void close() {
    store.close();
  }

  private long stored(Hash tag) {
    if (!byBucket) {
      return ByteBuffer.wrap(store.get(tag.raw())).getLong();
    }
    byte[] rows = rows(CountsTree.bucketOf(tag));
    int at = 0;
    while (!Hash.read(rows, at).equals(tag)) {
      at += ROW_BYTES;
    }
    return ByteBuffer.wrap(rows).getLong(at + Hash.BYTES);
  }

  private byte[] rows(int bucket) {
    if (byBucket) {
      byte[] rows = store.get(key(bucket));
      return rows == null ? new byte[0] : rows;
    }
    var rows = ByteBuffer.allocate(CountsTree.MAX_BUCKET_ROWS * ROW_BYTES);
    byte[] end = bucket + 1 < CountsTree.BUCKETS ? key(bucket + 1) : new Hash(-1, -1, -1, -1).raw();
    store.scan(key(bucket), end, (tag, value) -> rows.put(tag).put(value).hasRemaining());
    return java.util.Arrays.copyOf(rows.array(), rows.position());
  }

  private static byte[] merge(byte[] rows, TreeMap<Hash, Long> changes) {
    var out = ByteBuffer.allocate(rows.length + changes.size() * ROW_BYTES);
    int at = 0;
    for (Map.Entry<Hash, Long> change : changes.entrySet()) {
      int from = at;
      while (at < rows.length && Hash.read(rows, at).compareTo(change.getKey()) < 0) {
        at += ROW_BYTES;
      }
      out.put(rows, from, at - from).put(change.getKey().raw()).put(value(change.getValue()));
      at += at < rows.length && Hash.read(rows, at).equals(change.getKey()) ? ROW_BYTES : 0;
    }
    out.put(rows, at, rows.length - at);
    return java.util.Arrays.copyOf(out.array(), out.position());
  }

  /** Hashes as many bytes as the bucket's public form has. */
  private static byte[] hashed(byte[] rows) {
    CountsTree.bucketHash(rows, 0, rows.length / ROW_BYTES * CountsTree.ROW_BYTES);
    return rows;
  }

  private static byte[] key(int bucket) {
    return ByteBuffer.allocate(4).putInt(bucket << (Integer.SIZE - CountsTree.DEPTH)).array();
  }

  private static byte[] value(long count) {
    return ByteBuffer.allocate(16).putLong(count).array();
  }

  private <T, R> List<R> each(List<T> items, Function<T, R> step) {
    return readers.submit(() -> new ArrayList<>(items).parallelStream().map(step).toList()).join();
  }
}
