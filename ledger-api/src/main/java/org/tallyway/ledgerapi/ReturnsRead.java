package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A gateway's word that the ledger has heard of every return that a bank's rail made before a time.
 * The first shard keeps it.
 *
 * @param rail see {@link org.tallyway.spend.AttemptNumber#railOf}
 * @param utcMillis by the board's calendar, or zero to change nothing
 */
public record ReturnsRead(String bank, long rail, long utcMillis) implements Wire {
  public static final LedgerWire.Format<ReturnsRead> FORMAT =
      new LedgerWire.Format<>(ReturnsRead::encode, ReturnsRead::decode);

  @Override
  public void encode(Encoder out) {
    out.text(bank).i64(rail).number(utcMillis);
  }

  public static ReturnsRead decode(Decoder in) {
    return new ReturnsRead(in.text(Genesis.MAX_NAME_BYTES), in.i64(), in.number());
  }
}
