package org.tallyway.protocol.crypto;

import java.util.random.RandomGenerator;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.jspecify.annotations.Nullable;

/** An Ed25519 private key. Signing is deterministic, and safe from any thread. */
public final class SigningKey {
  private final Hash seed;
  private final PublicKey publicKey;
  private Ed25519Provider.@Nullable Signer signer;

  public SigningKey(Hash seed) {
    this.seed = seed;
    publicKey =
        new PublicKey(
            Hash.of(new Ed25519PrivateKeyParameters(seed.raw()).generatePublicKey().getEncoded()));
  }

  /** Outside tests, {@code random} must be a {@code SecureRandom}. */
  public static SigningKey generate(RandomGenerator random) {
    return new SigningKey(Hash.random(random));
  }

  public Hash seed() {
    return seed;
  }

  public PublicKey publicKey() {
    return publicKey;
  }

  public Signature sign(byte[] message) {
    Ed25519Provider.Signer prepared = signer;
    if (prepared == null) {
      // Two threads may both get here, and then make equal signers.
      prepared = Ed25519Provider.IN_USE.signer(seed.raw());
      signer = prepared;
    }
    return Signature.of(prepared.sign(message));
  }
}
