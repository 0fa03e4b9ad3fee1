package org.tallyway.log.ids;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The ids from before the lane kept volumes, with a record each in the index, as earlier releases
 * wrote them. They move into volumes in the background. Any thread may read.
 */
public final class OldIds {
  private static final int PREFIX = 'i';
  private static final byte[] END = {PREFIX + 1};

  /** A bar is stored among the placements. It has no fields. */
  private static final byte[] BAR = {Wire.VERSION};

  private OldIds() {}

  /** Adds an id that is placed or barred to a write. */
  public static void put(Batch write, IdKey id, IdState state) {
    write.put(key(id), state instanceof Placement at ? at.toBytes() : BAR);
  }

  static @Nullable IdState get(KeyValue index, IdKey id) {
    byte[] stored = index.get(key(id));
    return stored == null ? null : decode(stored);
  }

  /** Up to a power of two of them, from this one on, in the order of their bytes. */
  static IdList from(KeyValue index, IdKey first, int most) {
    var ids = new IdList(most);
    index.scan(
        key(first),
        END,
        (key, value) -> {
          var id = new Decoder(key, 1, IdKey.BYTES);
          Placement at = decode(value).placement().orElse(new Placement(0, 0, 0));
          ids.add(id.i64(), id.i64(), at.batchStart(), at.batchSize(), at.position());
          return !ids.isFull();
        });
    return ids;
  }

  /** Adds to a write that what {@link #from} gave is gone. */
  static Batch delete(Batch write, IdList ids) {
    byte[] last = key(ids.id(ids.size() - 1));
    return write.deleteRange(key(ids.id(0)), Arrays.copyOf(last, last.length + 1));
  }

  private static IdState decode(byte[] stored) {
    return Arrays.equals(stored, BAR)
        ? IdState.Unplaced.BARRED
        : Decoder.parse(stored, Placement::decode);
  }

  private static byte[] key(IdKey id) {
    return new Encoder(1 + IdKey.BYTES).u8(PREFIX).put(id).toArray();
  }
}
