package org.tallyway.protocol.crypto;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Spares a simulation from checking, at every node, a signature that it saw being made. Signing is
 * real, and any other signature is really checked. It reaches in by reflection so that the product
 * needs no way to replace a verifier.
 */
public final class KnownSignatures {
  private static final ThreadLocal<Map<ByteBuffer, Made>> MADE =
      ThreadLocal.withInitial(HashMap::new);

  private static final ThreadLocal<Runnable> ON_SIGNING = ThreadLocal.withInitial(() -> () -> {});

  private record Made(PublicKey key, byte[] message) {}

  private KnownSignatures() {}

  /** A key whose signatures are remembered on the thread that makes them. */
  public static SigningKey key(Hash seed) {
    var key = new SigningKey(seed);
    PublicKey own = key.publicKey();
    Ed25519Provider.Signer signer = Ed25519Provider.IN_USE.signer(seed.raw());
    Ed25519Provider.Verifier verifier = Ed25519Provider.IN_USE.verifier(own.point().raw());
    Ed25519Provider.Signer remembering =
        message -> {
          ON_SIGNING.get().run();
          byte[] signature = signer.sign(message);
          MADE.get().put(ByteBuffer.wrap(signature), new Made(own, message.clone()));
          return signature;
        };
    Ed25519Provider.Verifier recalling =
        (message, signature) -> {
          Made made = MADE.get().get(ByteBuffer.wrap(signature));
          return (made != null && made.key().equals(own) && Arrays.equals(made.message(), message))
              || verifier.verify(message, signature);
        };
    try {
      field(SigningKey.class, "signer").set(key, remembering);
      @SuppressWarnings("unchecked")
      var prepared =
          (Map<PublicKey, Ed25519Provider.Verifier>) field(PublicKey.class, "PREPARED").get(null);
      prepared.put(own, recalling);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the keys have changed shape", e);
    }
    return key;
  }

  /** Tells of each signature that this thread makes, until {@link #forget}. */
  public static void onSigning(Runnable listener) {
    ON_SIGNING.set(listener);
  }

  /** Drops what this thread remembers. */
  public static void forget() {
    MADE.remove();
    ON_SIGNING.remove();
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
