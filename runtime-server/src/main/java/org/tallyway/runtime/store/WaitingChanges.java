package org.tallyway.runtime.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One scan of a store, as it will be after some batches. The store may have had any first few of
 * them already, or get them meanwhile.
 */
final class WaitingChanges {
  private final byte[] from;
  private final byte[] to;
  private final KeyValue.Visitor visitor;

  /** The last change to each key in the range, until the scan has passed it. */
  private final NavigableMap<byte[], Batch.Change> byKey = new TreeMap<>(Arrays::compareUnsigned);

  private final List<Batch.DeleteRange> deleted = new ArrayList<>();
  private boolean going = true;

  /** The oldest batch comes first. */
  WaitingChanges(Iterable<Batch> batches, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    this.from = from;
    this.to = to;
    this.visitor = visitor;
    batches.forEach(batch -> batch.changes().forEach(this::add));
  }

  void scan(KeyValue store) {
    store.scan(from, to, (key, value) -> meet(byKey, key, value));
    show(byKey);
  }

  void scanBackward(KeyValue store) {
    store.scanBackward(from, to, (key, value) -> meet(byKey.descendingMap(), key, value));
    show(byKey.descendingMap());
  }

  private void add(Batch.Change change) {
    switch (change) {
      case Batch.Put put -> add(put.key(), put);
      case Batch.PutLater put -> add(put.key(), put);
      case Batch.Delete delete -> add(delete.key(), delete);
      case Batch.DeleteRange range -> {
        byKey.keySet().removeIf(range::touches);
        deleted.add(range);
      }
    }
  }

  private void add(byte[] key, Batch.Change change) {
    if (Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0) {
      byKey.put(key, change);
    }
  }

  private boolean meet(NavigableMap<byte[], Batch.Change> inOrder, byte[] key, byte[] stored) {
    boolean replaced = byKey.containsKey(key);
    show(inOrder.headMap(key, true));
    if (going && !replaced && deleted.stream().noneMatch(range -> range.touches(key))) {
      going = visitor.visit(key, stored);
    }
    return going;
  }

  private void show(NavigableMap<byte[], Batch.Change> changes) {
    while (going && !changes.isEmpty()) {
      Map.Entry<byte[], Batch.Change> next = changes.pollFirstEntry();
      byte[] value = next.getValue().result();
      going = value == null || visitor.visit(next.getKey(), value);
    }
  }
}
