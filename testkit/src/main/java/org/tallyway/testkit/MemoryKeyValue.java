package org.tallyway.testkit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** A {@link KeyValue} in memory that loses what a real one could. It stays usable once closed. */
public final class MemoryKeyValue implements KeyValue {
  private final NavigableMap<byte[], byte[]> durable = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], byte[]> visible = new TreeMap<>(Arrays::compareUnsigned);
  private final List<List<Batch.Change>> unflushed = new ArrayList<>();

  private BiConsumer<Path, MemoryKeyValue> checkpoints =
      (_, _) -> {
        throw new UnsupportedOperationException("a store in memory has no files; use copy()");
      };

  private Runnable reads = () -> {};

  public void onRead(Runnable listener) {
    reads = listener;
  }

  /** Says where the copy goes that {@link #checkpoint} makes. */
  void onCheckpoint(BiConsumer<Path, MemoryKeyValue> keep) {
    checkpoints = keep;
  }

  /** What a restart finds if every unflushed batch was lost. This store is left as it is. */
  public MemoryKeyValue afterCrash() {
    return keeping(0);
  }

  /** What a restart finds if some of the earliest unflushed batches had reached the disk. */
  public synchronized MemoryKeyValue afterCrash(RandomGenerator random) {
    return keeping(random.nextInt(unflushed.size() + 1));
  }

  /** An independent store with all that is visible now, as a checkpoint would hold. */
  public synchronized MemoryKeyValue copy() {
    return keeping(unflushed.size());
  }

  private synchronized MemoryKeyValue keeping(int batches) {
    var survivor = new MemoryKeyValue();
    survivor.durable.putAll(durable);
    unflushed.subList(0, batches).forEach(batch -> apply(batch, survivor.durable));
    survivor.visible.putAll(survivor.durable);
    return survivor;
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    reads.run();
    return visible.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    visit(entries(from, to), visitor);
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    visit(entries(from, to).reversed(), visitor);
  }

  private synchronized List<Map.Entry<byte[], byte[]>> entries(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) >= 0
        ? List.of()
        : visible.subMap(from, to).entrySet().stream().map(Map.Entry::copyOf).toList();
  }

  private void visit(List<Map.Entry<byte[], byte[]>> entries, Visitor visitor) {
    reads.run();
    for (Map.Entry<byte[], byte[]> entry : entries) {
      if (!visitor.visit(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public synchronized void write(Batch batch) {
    unflushed.add(List.copyOf(batch.changes()));
    apply(batch.changes(), visible);
  }

  @Override
  public synchronized void flush() {
    unflushed.forEach(batch -> apply(batch, durable));
    unflushed.clear();
  }

  /** Only a store on a {@link MemoryDisk} can do this. Otherwise use {@link #copy}. */
  @Override
  public void checkpoint(Path directory) {
    flush();
    checkpoints.accept(directory, copy());
  }

  /** Memory is never damaged. */
  @Override
  public void verify() {}

  @Override
  public void close() {
    flush();
  }

  private static void apply(List<Batch.Change> batch, NavigableMap<byte[], byte[]> map) {
    for (Batch.Change change : batch) {
      switch (change) {
        case Batch.Put(byte[] key, byte[] value) -> map.put(key, value);
        case Batch.PutLater(byte[] key, var value) -> map.put(key, value.get());
        case Batch.Delete(byte[] key) -> map.remove(key);
        case Batch.DeleteRange(byte[] from, byte[] to) -> map.subMap(from, to).clear();
      }
    }
  }
}
