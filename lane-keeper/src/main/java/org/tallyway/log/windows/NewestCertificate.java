package org.tallyway.log.windows;

import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The board's newest certificate, and how long ago its height was seen to rise. */
public record NewestCertificate(Certificate certificate, long ageMs) implements Wire {
  /** An idle board makes four blocks in this time. */
  private static final long FRESH_MS = 1000;

  static NewestCertificate decode(Decoder in) {
    return new NewestCertificate(Certificate.decode(in), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.put(certificate).number(ageMs);
  }

  public Status status() {
    return certificate.status();
  }

  /** Board time if it has run on unseen, which a silent board's time may have. */
  public long boardNowMs() {
    return status().timeMs() + ageMs;
  }

  boolean fresh() {
    return ageMs < FRESH_MS;
  }
}
