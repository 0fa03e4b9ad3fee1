package org.tallyway.ledgerapi;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A place among one shard's facts. A shard that resumes after a rollback begins a higher epoch, so
 * a place in the history that it lost still lies before all that it records from then on.
 *
 * @param epoch rises with the shard's generation. Epoch zero holds the changes to returns that it
 *     listed before it kept facts.
 */
public record FactPosition(long epoch, long number) implements Wire {
  public static final FactPosition START = new FactPosition(0, 0);

  public boolean isAfter(FactPosition other) {
    return epoch != other.epoch ? epoch > other.epoch : number > other.number;
  }

  @Override
  public void encode(Encoder out) {
    out.number(epoch).number(number);
  }

  public static FactPosition decode(Decoder in) {
    return new FactPosition(in.number(), in.number());
  }
}
