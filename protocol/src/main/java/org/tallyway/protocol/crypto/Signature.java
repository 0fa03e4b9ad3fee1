package org.tallyway.protocol.crypto;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An Ed25519 signature. Never an identity: a signer can make many for one message. */
public record Signature(Hash r, Hash s) implements Wire {
  public static final int BYTES = 64;

  public static Signature of(byte[] bytes) {
    require(bytes.length == BYTES, "a signature has 64 bytes");
    return decode(new Decoder(bytes));
  }

  public static Signature decode(Decoder in) {
    return new Signature(Hash.decode(in), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(r).put(s);
  }

  public byte[] raw() {
    return new Encoder(BYTES).put(this).toArray();
  }
}
