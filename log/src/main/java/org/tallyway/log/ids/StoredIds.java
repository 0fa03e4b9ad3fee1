package org.tallyway.log.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Every id's placement, on disk. One thread writes and any may read.
 *
 * <p>After a crash the store may be ahead of the lane, whose commands are then applied again. So a
 * reader names a slot, and placements from that slot on do not exist for it.
 */
public final class StoredIds {
  private static final int PREFIX = 'i';
  private static final int PLACEMENT_BYTES = 13;

  private final KeyValue store;
  private volatile long completeBelow;

  public StoredIds(KeyValue store, long completeBelow) {
    this.store = store;
    this.completeBelow = completeBelow;
  }

  /** Every id with a slot below this one is in the store. */
  public long completeBelow() {
    return completeBelow;
  }

  /** The placement of each id that has one below the given slot. May read the disk. */
  public List<Optional<Placement>> find(List<IdKey> ids, long below) {
    List<byte[]> keys = new ArrayList<>(ids.size());
    ids.forEach(id -> keys.add(key(id)));
    List<Optional<Placement>> found = new ArrayList<>(ids.size());
    store.getAll(keys).forEach(value -> found.add(placement(value, below)));
    return found;
  }

  /** It reads one placement, so a store of a newer version is refused when its lane opens. */
  public boolean isEmpty() {
    var empty = new AtomicBoolean(true);
    store.scan(
        new byte[] {PREFIX},
        new byte[] {PREFIX + 1},
        (_, value) -> {
          var _ = Decoder.parse(value, Placement::decode);
          empty.set(false);
          return false;
        });
    return empty.get();
  }

  /** Adds the ids of one signed batch to a write. */
  public static void place(Batch write, long firstSlot, List<IdKey> ids) {
    for (int i = 0; i < ids.size(); i++) {
      var value = new Encoder(PLACEMENT_BYTES).u8(Wire.VERSION);
      write.put(key(ids.get(i)), value.put(new Placement(firstSlot, ids.size(), i)).toArray());
    }
  }

  /** Says that every id below this slot has been written. */
  public void completedBelow(long slot) {
    completeBelow = slot;
  }

  private static Optional<Placement> placement(byte @Nullable [] value, long below) {
    return value == null
        ? Optional.empty()
        : Optional.of(Decoder.parse(value, Placement::decode)).filter(at -> at.slot() < below);
  }

  private static byte[] key(IdKey id) {
    return new Encoder(1 + IdKey.BYTES).u8(PREFIX).put(id).toArray();
  }
}
