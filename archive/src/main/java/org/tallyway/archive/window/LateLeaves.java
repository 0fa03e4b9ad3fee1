package org.tallyway.archive.window;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The proven leaves that came after a mirror had saved stand-ins for them. They are in no chain and
 * no tree. Any thread may use it.
 */
public final class LateLeaves {
  /** Set them apart from the store's other keys. */
  private static final int BY_SLOT = 'L';

  private static final int BY_TAG = 'T';

  private final KeyValue index;

  public LateLeaves(KeyValue index) {
    this.index = index;
  }

  /** Takes leaves by their slots. They are durable with the next save. */
  public void keep(Map<Long, Bytes> leaves) {
    var batch = new Batch();
    leaves.forEach(
        (slot, bytes) -> {
          batch.put(key(slot), bytes.array());
          Leaf.tagged(bytes, slot)
              .ifPresent(leaf -> batch.put(key(leaf.tag(), slot), bytes.array()));
        });
    if (!leaves.isEmpty()) {
      index.write(batch);
    }
  }

  public Optional<Bytes> at(long slot) {
    return Optional.ofNullable(index.get(key(slot))).map(Bytes::wrap);
  }

  /** Shows a tag's leaves below a slot to {@code visitor}, in order, while it returns true. */
  void visit(Hash tag, long endSlot, Predicate<Leaf> visitor) {
    if (endSlot > 0) {
      index.scan(
          key(tag, 0),
          key(tag, endSlot),
          (key, bytes) -> {
            long slot = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
            return visitor.test(Leaf.tagged(Bytes.wrap(bytes), slot).orElseThrow());
          });
    }
  }

  private static byte[] key(long slot) {
    return new Encoder().u8(BY_SLOT).i64(slot).toArray();
  }

  private static byte[] key(Hash tag, long slot) {
    return new Encoder().u8(BY_TAG).put(tag).i64(slot).toArray();
  }
}
