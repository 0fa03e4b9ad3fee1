package org.tallyway.protocol.decision;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An encrypted decision as it is published. Anyone can check it against a leaf's commitment. */
public record Body(Hash keyHash, Bytes salt, Bytes ciphertext) implements Wire {
  public static final int SALT_BYTES = 16;

  /** The longest decision of version 1, 1,166 bytes, with its 16-byte tag and some room. */
  public static final int MAX_CIPHERTEXT_BYTES = 1200;

  public static final int MAX_BYTES = Hash.BYTES + SALT_BYTES + 2 + MAX_CIPHERTEXT_BYTES;

  public static Body decode(Decoder in) {
    return new Body(
        Hash.decode(in), Bytes.wrap(in.raw(SALT_BYTES)), in.bytes(MAX_CIPHERTEXT_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.put(keyHash).raw(salt.array()).bytes(ciphertext);
  }

  /** It binds the key too, so that one body cannot open to two decisions. */
  public Hash commitment() {
    return Domain.BODY.hash(
        new Encoder(Hash.BYTES + SALT_BYTES + ciphertext.length())
            .put(keyHash)
            .raw(salt.array())
            .raw(ciphertext.array())
            .toArray());
  }

  /** Refuses any key but the one committed to. */
  public KeyedBody with(Hash key) {
    require(Sha256.of(key.raw()).equals(keyHash), "the key does not open the body");
    return new KeyedBody(key, salt, ciphertext);
  }
}
