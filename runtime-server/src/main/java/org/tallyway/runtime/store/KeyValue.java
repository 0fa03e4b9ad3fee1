package org.tallyway.runtime.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of bytes, in unsigned order, with no write-ahead log of its own.
 *
 * <p>A write is visible at once, and durable only after {@link #flush}. A crash keeps a prefix of
 * the batches, whole ones only, that includes all the flushed ones. So put the position to resume
 * from in the same batch as the data.
 *
 * <p>Any thread may call any method. Reads throw {@link DamagedException} on a bad checksum. The
 * caller must not change an array that it handed over or got back.
 */
public interface KeyValue extends AutoCloseable {
  /** Sees entries in order, and returns whether to go on. */
  interface Visitor {
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  /** The keys' values, in order. RocksDB's own batched look-up takes a damaged key for absent. */
  default List<byte @Nullable []> getAll(List<byte[]> keys) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    keys.forEach(key -> values.add(get(key)));
    return values;
  }

  /** Visits keys from {@code from} up to but not {@code to}, as they all were at one moment. */
  void scan(byte[] from, byte[] to, Visitor visitor);

  /** Visits the same keys as {@link #scan}, last first. */
  void scanBackward(byte[] from, byte[] to, Visitor visitor);

  /** Applies all of a batch or none of it. */
  void write(Batch batch);

  /** Blocks until every earlier write is durable. */
  void flush();

  /**
   * Rewrites the files that hold keys from {@code first} through {@code last}, so that what was
   * deleted or replaced there leaves the disk. It may take minutes, and an interrupt ends it early.
   */
  default void purge(byte[] first, byte[] last) {}

  /** Flushes, and hard-links a consistent copy into a directory that does not exist yet. */
  void checkpoint(Path directory);

  /** Reads everything stored, and throws {@link DamagedException} if a checksum fails. */
  void verify();

  /**
   * For a store that no sound copy can replace. If damage has made it refuse writes, it will take
   * them again once it is next opened, and only reads of the damaged part will fail.
   */
  default void setDamageAside() {}

  /** Whether it was opened after {@link #setDamageAside} had found damage. */
  default boolean hasDamageAside() {
    return false;
  }

  /** Flushes and closes. */
  @Override
  void close();
}
