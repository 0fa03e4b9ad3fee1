package org.tallyway.log.ids;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * How far the ids have moved into volumes. It is written together with the fingerprints' list, so
 * those cover exactly these volumes.
 *
 * @param firstSlot the slot that was next when the lane began to keep volumes
 * @param old how many volumes hold {@link OldIds}
 * @param oldLeft whether some of those are still in the index
 */
record Progress(Hash secret, long firstSlot, int closed, int old, boolean oldLeft) implements Wire {
  static final byte[] KEY = {'S'};

  static Optional<Progress> in(KeyValue index) {
    return Optional.ofNullable(index.get(KEY))
        .map(
            stored ->
                Decoder.parse(
                    stored,
                    in ->
                        new Progress(Hash.decode(in), in.number(), in.i32(), in.i32(), in.bool())));
  }

  @Override
  public void encode(Encoder out) {
    out.put(secret).number(firstSlot).i32(closed).i32(old).bool(oldLeft);
  }

  Progress withClosed(int volumes) {
    return new Progress(secret, firstSlot, volumes, old, oldLeft);
  }

  Progress withOld(int volumes, boolean left) {
    return new Progress(secret, firstSlot, closed, volumes, left);
  }

  Batch toWrite() {
    return new Batch().put(KEY, toBytes());
  }
}
