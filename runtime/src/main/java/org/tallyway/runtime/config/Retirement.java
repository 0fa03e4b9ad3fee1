package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.Signature;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;

/**
 * A party's word, under its certificate authority's key, that its older TLS certificates no longer
 * count. It proves itself and can only be outdone, so anyone may pass it on.
 *
 * @param certificatesFrom the earliest start that still counts, in seconds since 1970
 * @param signature in base64
 */
public record Retirement(String party, long certificatesFrom, String signature) {
  private static final String ALGORITHM = "SHA256withECDSA";

  /** Retires what the trust file does of that party's. */
  public static Retirement sign(String party, Authority authority, Trust trust) {
    long from = trust.certificatesFrom().getOrDefault(party, 0L);
    try {
      var signer = Signature.getInstance(ALGORITHM);
      signer.initSign(authority.credentials().key());
      signer.update(signed(party, from, trust));
      return new Retirement(party, from, Base64.getEncoder().encodeToString(signer.sign()));
    } catch (GeneralSecurityException unusable) {
      throw new IllegalStateException("cannot sign with the authority's key", unusable);
    }
  }

  /**
   * Whether its party signed it, and it is not dated ahead. Nothing takes a retirement back, so one
   * that was made under a fast clock would shut its party out until that date.
   */
  boolean countsIn(Trust trust) {
    Optional<Party> signer = trust.party(party);
    if (signer.isEmpty() || certificatesFrom > Instant.now().getEpochSecond()) {
      return false;
    }
    try {
      var verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(signer.get().authorityCertificate().getPublicKey());
      verifier.update(signed(party, certificatesFrom, trust));
      return verifier.verify(Base64.getDecoder().decode(signature));
    } catch (GeneralSecurityException | IllegalArgumentException forged) {
      return false;
    }
  }

  private static byte[] signed(String party, long from, Trust trust) {
    return "tallyway retirement 1\n%s\n%s\n%s"
        .formatted(trust.fingerprint(), party, from)
        .getBytes(UTF_8);
  }
}
