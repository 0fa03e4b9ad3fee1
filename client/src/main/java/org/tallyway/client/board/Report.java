package org.tallyway.client.board;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Evidence, and the board account that gets the reward if it forfeits a bond. */
public record Report(Evidence evidence, @Nullable String reporter) implements Wire {
  public static Report decode(Decoder in) {
    return new Report(Evidence.decode(in), in.optionalText(Genesis.MAX_NAME_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.put(evidence).optionalText(reporter);
  }
}
