package org.tallyway.protocol.wire;

/** A value with exactly one byte encoding. Each has a static {@code decode(Decoder)} to match. */
public interface Wire {
  /** The format version that leads every value stored, hashed or sent on its own. */
  int VERSION = 1;

  /** Writes the fields alone, as they appear inside another value. */
  void encode(Encoder out);

  /** The version byte and the fields. {@link Decoder#parse} reads it back. */
  default byte[] toBytes() {
    return new Encoder().u8(VERSION).put(this).toArray();
  }
}
