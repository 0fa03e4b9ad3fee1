package org.tallyway.protocol.decision;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * Encrypts what replicas store, so that each makes the same bytes. A record's key follows from its
 * text, so none is used twice. Any thread may use it.
 */
public record RecordCipher(Hash secret) {
  private static final int PADDED_TO = 256;

  /** A cipher of its own for another kind of record. */
  public RecordCipher forKind(String kind) {
    return new RecordCipher(Domain.JOURNAL.hmac(secret, kind.getBytes(StandardCharsets.US_ASCII)));
  }

  public byte[] encrypt(long block, byte[] text) {
    Hash salt = Domain.SALT.hmac(secret, text);
    return new Encoder().put(salt).raw(BodyCipher.encrypt(keyOf(block, salt), text)).toArray();
  }

  /** Refuses bytes that were changed, or were made for another block or by another cipher. */
  public byte[] decrypt(long block, byte[] stored) {
    var in = new Decoder(stored);
    return BodyCipher.decrypt(keyOf(block, Hash.decode(in)), in.raw(in.remaining()));
  }

  /** For a text whose length would tell the size of a number in it. */
  public static byte[] padded(byte[] text) {
    byte[] whole = new Encoder().number(text.length).raw(text).toArray();
    return Arrays.copyOf(whole, Math.ceilDiv(whole.length, PADDED_TO) * PADDED_TO);
  }

  public static byte[] unpadded(byte[] padded) {
    var in = new Decoder(padded);
    return in.raw(in.number(padded.length));
  }

  private Hash keyOf(long block, Hash salt) {
    return Domain.KEY.hmac(secret, new Encoder().i64(block).put(salt).toArray());
  }

  @Override
  public String toString() {
    return "RecordCipher";
  }
}
