package org.tallyway.watch.audit;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A count above the mirror's that a bond may seal from one of its windows on, because an earlier
 * bond has paid for the entries that it claims. It hides nothing: the account sees the gap.
 */
record Concession(Hash tag, long count, long bond, long fromWindow) implements Wire {
  static Concession decode(Decoder in) {
    return new Concession(Hash.decode(in), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.put(tag).number(count).number(bond).number(fromWindow);
  }
}
