package org.tallyway.watch.audit;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A tag's ordinals above {@code after} and up to {@code last}, whose leaves the mirror lacks. */
record Gap(Hash tag, long after, long last) implements Wire {
  static Gap decode(Decoder in) {
    return new Gap(Hash.decode(in), in.i64(), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.put(tag).i64(after).i64(last);
  }
}
