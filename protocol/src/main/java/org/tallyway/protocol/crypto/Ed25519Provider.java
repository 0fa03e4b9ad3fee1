package org.tallyway.protocol.crypto;

/** One library's Ed25519. For a sound key, every provider gives the same verdict on any bytes. */
interface Ed25519Provider {
  /** Corretto's native code where it has a build, which is 2 to 3 times as fast. */
  Ed25519Provider IN_USE =
      CorrettoEd25519.isAvailable() ? new CorrettoEd25519() : new BouncyCastleEd25519();

  /** Signs with one key, from any thread. */
  interface Signer {
    byte[] sign(byte[] message);
  }

  /** Checks against one key, from any thread. */
  interface Verifier {
    boolean verify(byte[] message, byte[] signature);
  }

  Signer signer(byte[] seed);

  Verifier verifier(byte[] publicKey);
}
