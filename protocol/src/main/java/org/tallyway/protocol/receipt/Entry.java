package org.tallyway.protocol.receipt;

import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** All that is published about one decision. */
public record Entry(Leaf leaf, Body body) implements Wire {
  public static Entry decode(Decoder in) {
    return new Entry(Leaf.decode(in), Body.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(leaf).put(body);
  }
}
