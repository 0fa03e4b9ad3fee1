package org.tallyway.ledgerapi;

import java.time.Duration;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The right to have one transfer out at a bank that has fewer places than there are gateways.
 *
 * @param places how many the bank has for all gateways together
 * @param number tells it from its gateway's other loans
 */
public record PlaceLoan(String bank, long places, long number) implements Wire {
  /** For so long the ledger keeps a gateway in line, before it says that no place is free. */
  public static final Duration LONGEST_WAIT = Duration.ofMillis(800);

  /** A place that is not given back is lent again after this, which outlasts a request's 25 s. */
  public static final Duration LENGTH = Duration.ofSeconds(30);

  static PlaceLoan decode(Decoder in) {
    return new PlaceLoan(in.text(Genesis.MAX_NAME_BYTES), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).number(places).number(number);
  }
}
