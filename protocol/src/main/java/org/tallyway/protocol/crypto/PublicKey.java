package org.tallyway.protocol.crypto;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An Ed25519 public key. Decoding one is cheap; an unsound one verifies nothing. */
public record PublicKey(Hash point) implements Wire {
  private static final int MAX_PREPARED = 4096;

  /** Preparing a key costs more than a signature, and each status repeats the same few keys. */
  private static final Map<PublicKey, Ed25519Provider.Verifier> PREPARED =
      new ConcurrentHashMap<>();

  /** So many checks in plain Java take about as long as loading the native library does. */
  private static final int PLAIN_CHECKS = 100;

  private static final AtomicInteger PLAIN_CHECKS_LEFT = new AtomicInteger();

  public static PublicKey fromBase64(String text) {
    return new PublicKey(Hash.fromBase64(text));
  }

  public static PublicKey decode(Decoder in) {
    return new PublicKey(Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(point);
  }

  public String base64() {
    return point.base64();
  }

  /** Whether this is a point of prime order. Check it wherever a key is registered. */
  public boolean isSound() {
    return Ed25519.validatePublicKeyFull(point.raw(), 0);
  }

  /**
   * For a process that may check only a few signatures. It checks the first ones in plain Java, and
   * loads the native library only if there are more. The verdicts are the same.
   */
  public static void expectFewChecks() {
    PLAIN_CHECKS_LEFT.set(PLAIN_CHECKS);
  }

  public boolean verifies(byte[] message, Signature signature) {
    if (PLAIN_CHECKS_LEFT.get() > 0 && PLAIN_CHECKS_LEFT.decrementAndGet() >= 0) {
      return isSound()
          && new BouncyCastleEd25519().verifier(point.raw()).verify(message, signature.raw());
    }
    if (PREPARED.size() > MAX_PREPARED) {
      PREPARED.clear();
    }
    return PREPARED.computeIfAbsent(this, PublicKey::prepare).verify(message, signature.raw());
  }

  private Ed25519Provider.Verifier prepare() {
    return isSound() ? Ed25519Provider.IN_USE.verifier(point.raw()) : (_, _) -> false;
  }
}
