package org.tallyway.protocol.decision;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.InvalidException;

/** AES-256-GCM with a zero nonce, which is safe because each key encrypts one message. */
public final class BodyCipher {
  private static final GCMParameterSpec ZERO_NONCE = new GCMParameterSpec(128, new byte[12]);
  private static final ThreadLocal<BodyCipher> LOCAL = ThreadLocal.withInitial(BodyCipher::new);

  private Cipher cipher = newCipher();
  private @Nullable Hash lastEncryptingKey;

  private BodyCipher() {}

  public static byte[] encrypt(Hash key, byte[] plaintext) {
    BodyCipher local = LOCAL.get();
    // A cipher refuses to encrypt twice running under one key, which is just what a retry does.
    if (key.equals(local.lastEncryptingKey)) {
      local.cipher = newCipher();
    }
    local.lastEncryptingKey = key;
    return local.run(Cipher.ENCRYPT_MODE, key, plaintext);
  }

  public static byte[] decrypt(Hash key, byte[] ciphertext) {
    return LOCAL.get().run(Cipher.DECRYPT_MODE, key, ciphertext);
  }

  private byte[] run(int mode, Hash key, byte[] input) {
    try {
      cipher.init(mode, new SecretKeySpec(key.raw(), "AES"), ZERO_NONCE);
      return cipher.doFinal(input);
    } catch (AEADBadTagException e) {
      throw new InvalidException("the key does not open the body");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
