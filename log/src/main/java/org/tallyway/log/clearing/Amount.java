package org.tallyway.log.clearing;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a decision counts for in its limits and its batch. A command carries it unencrypted, since
 * there is no key that every replica must have.
 */
public record Amount(String currency, long minor) implements Wire {
  static final int CURRENCY_BYTES = 3;

  /** Takes an amount's place in a command while no limit or batch needs it. */
  public static final Amount UNSTATED = new Amount("", 0);

  public static Amount of(Decision decision) {
    return new Amount(decision.currency(), decision.amountMinor());
  }

  public static Amount decode(Decoder in) {
    return new Amount(in.text(CURRENCY_BYTES), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.text(currency).number(minor);
  }
}
