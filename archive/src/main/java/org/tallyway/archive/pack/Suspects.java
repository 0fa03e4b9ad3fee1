package org.tallyway.archive.pack;

import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The objects of which a log's replica has failed to read a part. They outlast a restart, so that a
 * write-off finds what a missed demand has met without reading all history. Any thread may use it.
 */
public final class Suspects {
  /** In place of a block's first slot, where no copy of the object is whole. */
  static final long ANY_BLOCK = -1;

  /** Sets them apart from the store's other keys. */
  private static final int SUSPECT = 'k';

  private final KeyValue index;

  /** By an object's number, the first slot of the block that could not be read. */
  private final NavigableMap<Integer, Long> blocks = new TreeMap<>();

  public Suspects(KeyValue index) {
    this.index = index;
    unlessDamaged(
        () ->
            index.scan(
                key(0),
                key(Integer.MAX_VALUE),
                (key, value) -> {
                  blocks.put(ByteBuffer.wrap(key).getInt(1), new Decoder(value).i64());
                  return true;
                }));
  }

  synchronized void add(int object, long block) {
    Long known = blocks.get(object);
    if (known == null || (block == ANY_BLOCK && known != ANY_BLOCK)) {
      blocks.put(object, block);
      unlessDamaged(
          () -> index.write(new Batch().put(key(object), new Encoder().i64(block).toArray())));
    }
  }

  synchronized void remove(int object) {
    if (blocks.remove(object) != null) {
      unlessDamaged(() -> index.write(new Batch().delete(key(object))));
    }
  }

  synchronized NavigableMap<Integer, Long> all() {
    return new TreeMap<>(blocks);
  }

  private static void unlessDamaged(Runnable use) {
    try {
      use.run();
    } catch (DamagedException inTheIndex) {
      // The next read that fails names the object again.
    }
  }

  private static byte[] key(int object) {
    return new Encoder(1 + Integer.BYTES).u8(SUSPECT).i32(object).toArray();
  }
}
