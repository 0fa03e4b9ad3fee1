package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Asks one shard for the changes to a lane's returns whose numbers are above {@code after}. */
public record ChangeQuery(int lane, long after) implements Wire {
  @Override
  public void encode(Encoder out) {
    out.number(lane).number(after);
  }

  static ChangeQuery decode(Decoder in) {
    return new ChangeQuery(Genesis.decodeLane(in), in.number());
  }
}
