package org.tallyway.protocol.crypto;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** SHA-256 and HMAC-SHA-256 from the JDK, with one reused instance for each thread. */
public final class Sha256 {
  private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);

  private final MessageDigest digest;
  private final byte[] scratch = new byte[1 + 2 * Hash.BYTES];
  private @Nullable Mac mac;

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

  static Hash hmac(Hash key, byte[] prefix, byte[] data) {
    Sha256 local = LOCAL.get();
    try {
      if (local.mac == null) {
        local.mac = Mac.getInstance("HmacSHA256");
      }
      local.mac.init(new SecretKeySpec(key.raw(), "HmacSHA256"));
      local.mac.update(prefix);
      return Hash.of(local.mac.doFinal(data));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private Hash finish() {
    try {
      digest.digest(scratch, 0, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return Hash.read(scratch, 0);
  }
}
