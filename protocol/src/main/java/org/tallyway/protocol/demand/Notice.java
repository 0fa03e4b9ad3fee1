package org.tallyway.protocol.demand;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The board's word on a demand. Notices form a list under the certified status. */
public record Notice(Event event, Hash demandId, long timeMs, long deadlineMs) implements Wire {
  /** What happened to the demand. */
  public enum Event {
    FILED,
    ANSWERED
  }

  public static Notice decode(Decoder in) {
    return new Notice(in.choice(Event.values()), Hash.decode(in), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.choice(event).put(demandId).number(timeMs).number(deadlineMs);
  }
}
