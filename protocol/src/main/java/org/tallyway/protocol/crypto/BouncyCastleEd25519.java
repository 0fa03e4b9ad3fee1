package org.tallyway.protocol.crypto;

import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Ed25519 in plain Java. */
final class BouncyCastleEd25519 implements Ed25519Provider {
  @Override
  public Signer signer(byte[] seed) {
    var key = new Ed25519PrivateKeyParameters(seed);
    return message -> {
      byte[] signature = new byte[Signature.BYTES];
      key.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
      return signature;
    };
  }

  @Override
  public Verifier verifier(byte[] publicKey) {
    // This library forgives a small-order part in R and Corretto does not, so R is checked first.
    return (message, signature) ->
        Ed25519.validatePublicKeyFull(signature, 0)
            && Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
  }
}
