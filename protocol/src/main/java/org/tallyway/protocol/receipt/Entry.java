package org.tallyway.protocol.receipt;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** All that is published about one decision. */
public record Entry(Leaf leaf, Body body) implements Wire {
  public static Entry decode(Decoder in) {
    return new Entry(Leaf.decode(in), Body.decode(in));
  }

  /** Empty for a wrong key, since a body commits to its own. */
  public Optional<Decision> open(Hash bodyKey) {
    try {
      return Optional.of(body.with(bodyKey).decrypt());
    } catch (InvalidException unreadable) {
      return Optional.empty();
    }
  }

  @Override
  public void encode(Encoder out) {
    out.put(leaf).put(body);
  }
}
