package org.tallyway.client.ledger;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** What became of one attempt. It is ignored unless that attempt is the slot's latest. */
public record Settlement(SlotId slot, long attempt, Ending ending) implements Wire {
  /** How an attempt ended. */
  public enum Ending {
    EXECUTED,
    REJECTED,
    /** It was not executed and never will be, so the receipt may be claimed again. */
    RELEASED
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).i64(attempt).choice(ending);
  }

  static Settlement decode(Decoder in) {
    return new Settlement(SlotId.decode(in), in.i64(), in.choice(Ending.values()));
  }
}
