package org.tallyway.protocol.window;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * The operator's request for a lane's next window.
 *
 * @param expiresAtMs board time after which it is refused, so that a delayed request cannot open a
 *     window that nobody is minding
 */
public record Reservation(int lane, long window, long expiresAtMs) implements Signable {
  public static Reservation decode(Decoder in) {
    return new Reservation(Genesis.decodeLane(in), Windows.decodeWindow(in), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).number(expiresAtMs);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.RESERVATION.message(genesis.logId(lane), this);
  }
}
