package org.tallyway.runtime.config;

import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/**
 * An organisation that runs nodes.
 *
 * @param roles the only roles for which its certificates count
 * @param authority its own certificate authority, in PEM
 */
public record Party(String name, List<Role> roles, String authority) {
  public Party {
    Names.require(name);
    roles = List.copyOf(roles);
  }

  public X509Certificate authorityCertificate() {
    try {
      return Pem.certificates(authority).getFirst();
    } catch (IllegalArgumentException damaged) {
      throw new ConfigException(
          "the authority of " + name,
          String.valueOf(damaged.getMessage()),
          "Get a fresh copy of the trust file, or of that party's card.");
    }
  }

  /** Whether its authority made this signature, which is in base64. */
  boolean hasSigned(byte[] message, String signature) {
    try {
      var verifier = Signature.getInstance(Authority.WORD_ALGORITHM);
      verifier.initVerify(authorityCertificate().getPublicKey());
      verifier.update(message);
      return verifier.verify(Base64.getDecoder().decode(signature));
    } catch (GeneralSecurityException | IllegalArgumentException forged) {
      return false;
    }
  }
}
