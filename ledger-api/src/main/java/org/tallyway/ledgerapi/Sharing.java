package org.tallyway.ledgerapi;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A gateway's wish to send a held attempt again.
 *
 * @param forLog whether the log sent the receipt by itself, so that a parked slot is refused
 */
public record Sharing(HeldAttempt held, boolean forLog) implements Wire {
  public static final LedgerWire.Format<Sharing> FORMAT =
      new LedgerWire.Format<>(Sharing::encode, Sharing::decode);

  /** Releases up to 0.3.0 logged only the attempt. */
  static Sharing decode(Decoder in) {
    return new Sharing(HeldAttempt.decode(in), in.remaining() > 0 && in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.put(held).bool(forLog);
  }
}
