package org.tallyway.log.clearing;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a decision counts for in its limits and its batch. It is stored only through {@link
 * AmountCipher}, and has a fixed width, so that no length tells of its size.
 */
public record Amount(String currency, long minor) implements Wire {
  static final int CURRENCY_BYTES = 3;

  /** Takes an amount's place in a command while no limit or batch needs it. */
  public static final Amount UNSTATED = new Amount("", 0);

  public static Amount of(Decision decision) {
    return new Amount(decision.currency(), decision.amountMinor());
  }

  public static Amount decode(Decoder in) {
    return new Amount(in.text(CURRENCY_BYTES), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.text(currency).i64(minor);
  }
}
