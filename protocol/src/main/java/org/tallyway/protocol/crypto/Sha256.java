package org.tallyway.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;

/** SHA-256 from the JDK, with one reused instance for each thread, and HMAC over it. */
public final class Sha256 {
  private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int BLOCK_BYTES = 64;
  private static final byte INNER_PAD = 0x36;
  private static final byte OUTER_PAD = 0x5c;

  private final MessageDigest digest;
  private final byte[] scratch = new byte[1 + 2 * Hash.BYTES];
  private final byte[] paddedKey = new byte[BLOCK_BYTES];

  private Sha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public static Hash of(byte[] data) {
    Sha256 local = LOCAL.get();
    local.digest.update(data);
    return local.finish();
  }

  public static Hash of(byte[] prefix, byte[] data) {
    Sha256 local = LOCAL.get();
    local.digest.update(prefix);
    local.digest.update(data);
    return local.finish();
  }

  public static Hash of(byte prefix, byte[] data, int offset, int length) {
    Sha256 local = LOCAL.get();
    local.digest.update(prefix);
    local.digest.update(data, offset, length);
    return local.finish();
  }

  public static Hash of(byte prefix, Hash left, Hash right) {
    Sha256 local = LOCAL.get();
    local.scratch[0] = prefix;
    left.write(local.scratch, 1);
    right.write(local.scratch, 1 + Hash.BYTES);
    local.digest.update(local.scratch);
    return local.finish();
  }

  /** The same for two hashes that lie side by side, as eight words. */
  public static Hash of(byte prefix, long[] words, int at) {
    Sha256 local = LOCAL.get();
    local.scratch[0] = prefix;
    for (int word = 0; word < 2 * Hash.BYTES / Long.BYTES; word++) {
      LONGS.set(local.scratch, 1 + word * Long.BYTES, words[at + word]);
    }
    local.digest.update(local.scratch);
    return local.finish();
  }

  /**
   * RFC 2104. Nearly every key is used once, and the JDK's {@code Mac} is slow to take a new one.
   */
  static Hash hmac(Hash key, byte[] prefix, byte[] data) {
    Sha256 local = LOCAL.get();
    local.beginWith(key, INNER_PAD);
    local.digest.update(prefix);
    local.digest.update(data);
    local.finishInScratch();
    local.beginWith(key, OUTER_PAD);
    local.digest.update(local.scratch, 0, Hash.BYTES);
    return local.finish();
  }

  private void beginWith(Hash key, byte pad) {
    long mask = pad * 0x0101_0101_0101_0101L;
    new Hash(key.w0() ^ mask, key.w1() ^ mask, key.w2() ^ mask, key.w3() ^ mask)
        .write(paddedKey, 0);
    Arrays.fill(paddedKey, Hash.BYTES, BLOCK_BYTES, pad);
    digest.update(paddedKey);
  }

  private Hash finish() {
    finishInScratch();
    return Hash.read(scratch, 0);
  }

  private void finishInScratch() {
    try {
      digest.digest(scratch, 0, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }
}
