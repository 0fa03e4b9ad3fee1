package org.tallyway.archive.window;

import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * An entry on disk. Each links to its tag's entry before, so an account's history is a chain.
 *
 * @param previous that entry's {@link #linkTo link}, or 0
 */
public record StoredEntry(long previous, RawEntry raw) {
  /** Room for an ordinary entry, so that encoding it allocates once. */
  private static final int USUAL_BYTES = 384;

  static long linkTo(long position) {
    return position + 1;
  }

  static long positionOf(long link) {
    return link - 1;
  }

  static StoredEntry parse(byte[] record) {
    var in = new Decoder(record);
    return new StoredEntry(in.number(), RawEntry.decode(in));
  }

  byte[] toRecord() {
    return new Encoder(USUAL_BYTES).number(previous).put(raw).toArray();
  }

  /** The leaf of an entry that a link led to, which is always well formed. */
  Leaf leaf() {
    return Decoder.parse(raw.leaf().array(), Leaf::decode);
  }
}
