package org.tallyway.protocol.decision;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * An encrypted decision together with its key: a receipt's private part. It is held as it is
 * encoded, since it is copied more often than read, and lives for as long as its bank takes.
 */
public final class KeyedBody implements Wire {
  private static final int LENGTH_AT = Hash.BYTES + Body.SALT_BYTES;

  private final byte[] encoded;
  private final int ciphertextAt;

  public KeyedBody(Hash key, Bytes salt, Bytes ciphertext) {
    require(salt.length() == Body.SALT_BYTES, "a salt has 16 bytes");
    ciphertextAt = LENGTH_AT + Encoder.bytesOfNumber(ciphertext.length());
    encoded =
        new Encoder(ciphertextAt + ciphertext.length())
            .put(key)
            .raw(salt.array())
            .bytes(ciphertext)
            .toArray();
  }

  private KeyedBody(byte[] encoded, int ciphertextAt) {
    this.encoded = encoded;
    this.ciphertextAt = ciphertextAt;
  }

  public static KeyedBody decode(Decoder in) {
    int start = in.position();
    in.skip(LENGTH_AT);
    int length = in.number(Body.MAX_CIPHERTEXT_BYTES);
    int ciphertextAt = in.position() - start;
    in.skip(length);
    return new KeyedBody(in.at(start).raw(ciphertextAt + length), ciphertextAt);
  }

  @Override
  public void encode(Encoder out) {
    out.raw(encoded);
  }

  @Override
  public byte[] toBytes() {
    return new Encoder(1 + encoded.length).u8(VERSION).raw(encoded).toArray();
  }

  public Hash key() {
    return Hash.read(encoded, 0);
  }

  public Bytes salt() {
    return Bytes.wrap(Arrays.copyOfRange(encoded, Hash.BYTES, LENGTH_AT));
  }

  public Bytes ciphertext() {
    return Bytes.wrap(Arrays.copyOfRange(encoded, ciphertextAt, encoded.length));
  }

  public Body published() {
    return new Body(Sha256.of(key().raw()), salt(), ciphertext());
  }

  public Decision decrypt() {
    return Decision.parse(BodyCipher.decrypt(key(), ciphertext().array()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyedBody that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "KeyedBody";
  }
}
