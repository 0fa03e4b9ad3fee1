package org.tallyway.board.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** Changes on top of the store. They are written together, or dropped after a trial run. */
final class Draft {
  private final KeyValue store;
  private final Map<Bytes, Optional<byte[]>> changed = new HashMap<>();
  private final Batch batch = new Batch();

  Draft(KeyValue store) {
    this.store = store;
  }

  Optional<byte[]> find(byte[] key) {
    Optional<byte[]> own = changed.get(Bytes.wrap(key));
    return own != null ? own : Optional.ofNullable(store.get(key));
  }

  <T> Optional<T> find(byte[] key, Function<Decoder, T> read) {
    return find(key).map(value -> Decoder.parse(value, read));
  }

  void put(byte[] key, byte[] value) {
    changed.put(Bytes.wrap(key), Optional.of(value));
    batch.put(key, value);
  }

  void delete(byte[] key) {
    changed.put(Bytes.wrap(key), Optional.empty());
    batch.delete(key);
  }

  void commit() {
    store.write(batch);
  }
}
