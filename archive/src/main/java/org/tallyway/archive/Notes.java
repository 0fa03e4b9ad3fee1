package org.tallyway.archive;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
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

  /** Shows the notes from one number up to another, with their numbers. Neither is negative. */
  public void scan(long from, long to, ObjLongConsumer<byte[]> visitor) {
    index.scan(
        key(from),
        key(to),
        (key, note) -> {
          visitor.accept(note, ByteBuffer.wrap(key).getLong(1));
          return true;
        });
  }

  /** Deletes those same notes. */
  public void delete(long from, long to) {
    if (from < to) {
      index.write(new Batch().deleteRange(key(from), key(to)));
    }
  }

  private static byte[] key(long number) {
    return new Encoder().u8(NOTE).i64(number).toArray();
  }
}
