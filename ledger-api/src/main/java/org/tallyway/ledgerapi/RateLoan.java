package org.tallyway.ledgerapi;

import java.time.Duration;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Asks for part of a bank's rate limit. Rates are whole requests a second.
 *
 * @param pool how many all gateways together may borrow
 */
public record RateLoan(String bank, int pool, int wanted) implements Wire {
  /** A loan may be used for this long from before it was asked for. */
  public static final Duration LENGTH = Duration.ofSeconds(1);

  static RateLoan decode(Decoder in) {
    return new RateLoan(
        in.text(Genesis.MAX_NAME_BYTES),
        in.number(Integer.MAX_VALUE),
        in.number(Integer.MAX_VALUE));
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).number(pool).number(wanted);
  }
}
