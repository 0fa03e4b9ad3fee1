package org.tallyway.log.state;

import org.tallyway.log.ids.IdKey;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An encrypted decision that lacks only its slot and its ordinal. */
public record Draft(IdKey id, Hash tag, Hash commitment, Body body) implements Wire {

  static Draft decode(Decoder in) {
    return new Draft(IdKey.decode(in), Hash.decode(in), Hash.decode(in), Body.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(id).put(tag).put(commitment).put(body);
  }
}
