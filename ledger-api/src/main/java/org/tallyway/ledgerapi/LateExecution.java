package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A bank's word that it has executed an attempt which it, or a person, had said it would not. */
public record LateExecution(SlotId slot, long attempt, String bank) implements Wire {
  @Override
  public void encode(Encoder out) {
    out.put(slot).i64(attempt).text(bank);
  }

  static LateExecution decode(Decoder in) {
    return new LateExecution(SlotId.decode(in), in.i64(), in.text(Genesis.MAX_NAME_BYTES));
  }
}
