package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;

/**
 * A party's word, under its certificate authority's key, that its older TLS certificates no longer
 * count. It proves itself and can only be outdone, so anyone may pass it on.
 *
 * @param certificatesFrom the earliest start that still counts, in seconds since 1970
 * @param signature in base64
 */
public record Retirement(String party, long certificatesFrom, String signature) {
  /** Retires what the trust file does of that party's. */
  public static Retirement sign(String party, Authority authority, Trust trust) {
    long from = trust.certificatesFrom().getOrDefault(party, 0L);
    return new Retirement(party, from, authority.sign(signed(party, from, trust)));
  }

  /**
   * Whether its party signed it, and it is not dated ahead. Nothing takes a retirement back, so one
   * that was made under a fast clock would shut its party out until that date.
   */
  boolean countsIn(Trust trust) {
    return certificatesFrom <= Instant.now().getEpochSecond()
        && trust
            .party(party)
            .filter(its -> its.hasSigned(signed(party, certificatesFrom, trust), signature))
            .isPresent();
  }

  private static byte[] signed(String party, long from, Trust trust) {
    return "tallyway retirement 1\n%s\n%s\n%s"
        .formatted(trust.fingerprint(), party, from)
        .getBytes(UTF_8);
  }
}
