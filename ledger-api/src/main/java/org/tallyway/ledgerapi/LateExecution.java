package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A bank's word that it executes an attempt which it, or a person, had said it would not.
 *
 * @param settled false if it has only accepted the attempt so far
 */
public record LateExecution(SlotId slot, long attempt, String bank, boolean settled)
    implements Wire {
  @Override
  public void encode(Encoder out) {
    out.put(slot).i64(attempt).text(bank).bool(settled);
  }

  static LateExecution decode(Decoder in) {
    return new LateExecution(
        SlotId.decode(in), in.i64(), in.text(Genesis.MAX_NAME_BYTES), in.bool());
  }
}
