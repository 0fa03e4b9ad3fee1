package org.tallyway.log.book;

import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One version of what is reserved of a decision, encrypted. The book takes only the next version.
 * So two leaders cannot both change one, and a journal that is replayed twice ends as it did once.
 */
public record StoredReservations(long key, long version, Bytes content) implements Wire {
  /** The ways in which a decision can be named. */
  static final int LINKS = 2;

  public static long keyOf(long slot, int link) {
    return slot * LINKS + link;
  }

  public static StoredReservations decode(Decoder in) {
    return new StoredReservations(in.i64(), in.number(), in.bytes(in.remaining()));
  }

  @Override
  public void encode(Encoder out) {
    out.i64(key).number(version).bytes(content);
  }

  /** Whether anything was ever stored. */
  public boolean exists() {
    return version > 0;
  }

  public StoredReservations next(Bytes changed) {
    return new StoredReservations(key, version + 1, changed);
  }
}
