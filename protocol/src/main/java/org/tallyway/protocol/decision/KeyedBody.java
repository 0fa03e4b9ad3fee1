package org.tallyway.protocol.decision;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An encrypted decision together with its key: a receipt's private part. */
public record KeyedBody(Hash key, Bytes salt, Bytes ciphertext) implements Wire {
  public static KeyedBody decode(Decoder in) {
    return new KeyedBody(
        Hash.decode(in), Bytes.wrap(in.raw(Body.SALT_BYTES)), in.bytes(Body.MAX_CIPHERTEXT_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.put(key).raw(salt.array()).bytes(ciphertext);
  }

  public Body published() {
    return new Body(Sha256.of(key.raw()), salt, ciphertext);
  }

  public Decision decrypt() {
    return Decision.parse(BodyCipher.decrypt(key, ciphertext.array()));
  }

  @Override
  public String toString() {
    return "KeyedBody";
  }
}
