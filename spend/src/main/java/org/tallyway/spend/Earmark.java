package org.tallyway.spend;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The log's guess at a slot's leaf and bank, and the one attempt that a leader of release 0.2.0 or
 * 0.2.1 may have granted for it without asking its quorum again. That is the attempt to fence.
 */
public record Earmark(SlotId slot, Hash leaf, String bank, long attempt) implements Wire {

  @Override
  public void encode(Encoder out) {
    out.put(slot).put(leaf).text(bank).i64(attempt);
  }

  public static Earmark decode(Decoder in) {
    return new Earmark(
        SlotId.decode(in), Hash.decode(in), in.text(Genesis.MAX_NAME_BYTES), in.i64());
  }
}
