package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Names the attempt that a gateway believes a slot to hold. */
public record HeldAttempt(SlotId slot, long attempt) implements Wire {
  /** Stored Raft logs have a bank and an age here too, which nothing reads. */
  @Override
  public void encode(Encoder out) {
    out.put(slot).text("").i64(attempt).number(0);
  }

  static HeldAttempt decode(Decoder in) {
    SlotId slot = SlotId.decode(in);
    var _ = in.text(Genesis.MAX_NAME_BYTES);
    long attempt = in.i64();
    var _ = in.number();
    return new HeldAttempt(slot, attempt);
  }
}
