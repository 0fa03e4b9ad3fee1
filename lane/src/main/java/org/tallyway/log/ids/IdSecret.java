package org.tallyway.log.ids;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.tallyway.log.ids.prints.Fingerprints;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.runtime.Halt;

/**
 * The lane's key for its ids. Ids can be guessed, so without it a caller could choose some that all
 * need an object store, and a store could tell which ids exist. Any thread may use it.
 */
public final class IdSecret {
  private final RecordCipher records;
  private final SecretKeySpec printKey;
  private final Queue<Cipher> idle = new ConcurrentLinkedQueue<>();

  public IdSecret(Hash secret) {
    records = new RecordCipher(secret);
    printKey = new SecretKeySpec(Domain.ID.hmac(secret, new byte[0]).raw(), "AES");
  }

  /** A key of its own for another kind of object. */
  public IdSecret forKind(String kind) {
    return new IdSecret(records.forKind(kind).secret());
  }

  /** An id is one block of AES, so a whole batch takes one call. */
  long[] fingerprints(int count, IntFunction<IdKey> ids) {
    ByteBuffer plain = ByteBuffer.allocate(count * IdKey.BYTES);
    for (int i = 0; i < count; i++) {
      IdKey id = ids.apply(i);
      plain.putLong(id.high()).putLong(id.low());
    }
    ByteBuffer mixed = ByteBuffer.wrap(mix(plain.array()));
    long[] prints = new long[count];
    for (int i = 0; i < count; i++) {
      prints[i] = mixed.getLong(i * IdKey.BYTES) >>> (Long.SIZE - Fingerprints.BITS);
    }
    return prints;
  }

  /** See {@link RecordCipher}. */
  public byte[] encrypt(long block, byte[] text) {
    return records.encrypt(block, text);
  }

  /** Refuses bytes that were changed, or were made for another block or lane. */
  public byte[] decrypt(long block, byte[] stored) {
    return records.decrypt(block, stored);
  }

  @SuppressWarnings("InsecureCryptoUsage") // Equal ids must have equal fingerprints.
  private byte[] mix(byte[] ids) {
    try {
      Cipher cipher = idle.poll();
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/ECB/NoPadding");
        cipher.init(Cipher.ENCRYPT_MODE, printKey);
      }
      byte[] mixed = cipher.doFinal(ids);
      idle.add(cipher);
      return mixed;
    } catch (GeneralSecurityException impossible) {
      throw Halt.because("AES failed", impossible);
    }
  }
}
