package org.tallyway.client.ledger;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A claim whose outcome the ledger has not been told.
 *
 * @param ageMillis at least how long ago it was granted. It only paces enquiries: no promise rests
 *     on it. The ledger understates it to give more time to a payment that was fenced before.
 */
public record Doubt(SlotId slot, String bank, long attempt, long ageMillis) implements Wire {
  /** A working gateway has reported the outcome long before this, so an older claim is fenced. */
  public static final long GRACE_MILLIS = 2_000;

  public boolean isOverdue() {
    return ageMillis >= GRACE_MILLIS;
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).text(bank).i64(attempt).number(ageMillis);
  }

  static Doubt decode(Decoder in) {
    return new Doubt(SlotId.decode(in), in.text(Genesis.MAX_NAME_BYTES), in.i64(), in.number());
  }
}
