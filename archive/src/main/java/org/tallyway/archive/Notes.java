package org.tallyway.archive;

import java.util.Optional;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Numbered bytes of an archive's owner, which do not go back to the persisted point after a crash.
 * A note is durable after the next {@link Archive#persist} or {@link Archive#syncNotes}.
 */
public final class Notes {
  /** Sets them apart from the store's other keys. */
  private static final int NOTE = 'o';

  private final KeyValue index;

  public Notes(KeyValue index) {
    this.index = index;
  }

  public void put(long number, byte[] note) {
    index.write(new Batch().put(key(number), note));
  }

  public Optional<byte[]> get(long number) {
    return Optional.ofNullable(index.get(key(number)));
  }

  private static byte[] key(long number) {
    return new Encoder().u8(NOTE).i64(number).toArray();
  }
}
