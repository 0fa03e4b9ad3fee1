package org.tallyway.log.book;

import org.tallyway.log.ids.Placement;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The engine's request to pay a decision that already has its slot. */
public record Ask(Placement placement, Handling handling) implements Wire {
  public static Ask decode(Decoder in) {
    return new Ask(Placement.decode(in), Handling.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(placement).put(handling);
  }
}
