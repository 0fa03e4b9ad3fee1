package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Stands for an id, in any of its Unicode forms, where the index keeps no text of a decision. */
record IdKey(long high, long low) implements Wire {
  static IdKey of(String id) {
    Hash hash = Sha256.of(IdForms.composed(id).getBytes(UTF_8));
    return new IdKey(hash.w0(), hash.w1());
  }

  static IdKey decode(Decoder in) {
    return new IdKey(in.i64(), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.i64(high).i64(low);
  }
}
