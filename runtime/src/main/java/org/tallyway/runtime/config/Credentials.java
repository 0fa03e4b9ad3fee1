package org.tallyway.runtime.config;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A TLS key with its certificate chain, own certificate first. Both live in one PEM file, so that a
 * rotation replaces them together.
 */
public record Credentials(PrivateKey key, List<X509Certificate> chain) {
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final String FIX =
      "Copy it from the party's directory, or run `tallyway rotate certificates` there.";

  public static Credentials read(Path file) {
    String text = PrivateFiles.readSecret(file, FIX);
    Credentials read;
    try {
      read = new Credentials(Pem.privateKey(text), Pem.certificates(text));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, String.valueOf(e.getMessage()), FIX);
    }
    if (!read.keyFits()) {
      throw new ConfigException(file, "its key is damaged, or is not its certificate's", FIX);
    }
    return read;
  }

  /** Refuses any that the node's peers would not take for its own. */
  static Credentials readOwn(Path file, Node self, Trust trust) {
    Credentials read = read(file);
    // An outside watch has no party in the trust file, and brings a certificate of its own.
    Optional<X509Certificate> authority =
        trust.party(self.party()).map(Party::authorityCertificate);
    if (authority.isPresent()
        && (trust.identify(read.certificate()).filter(it -> it.name().equals(self.name())).isEmpty()
            || !read.chain.stream().skip(1).allMatch(authority.get()::equals))) {
      throw new ConfigException(
          file, "its certificate is damaged or retired, or was not issued to " + self.name(), FIX);
    }
    return read;
  }

  /** Starts the code that checks a key, which takes a fifth of a second the first time. */
  public static void prepare() {
    try {
      var keys = KeyPairGenerator.getInstance("EC");
      keys.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = keys.generateKeyPair();
      var _ = fit(pair.getPrivate(), pair.getPublic());
    } catch (GeneralSecurityException lacking) {
      throw new IllegalStateException(lacking);
    }
  }

  private boolean keyFits() {
    return fit(key, certificate().getPublicKey());
  }

  private static boolean fit(PrivateKey key, PublicKey publicKey) {
    try {
      var signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(key);
      byte[] ofNothing = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(ofNothing);
    } catch (GeneralSecurityException unusable) {
      return false;
    }
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** The second since 1970 from which a certificate is valid. */
  public static long startOf(X509Certificate certificate) {
    return certificate.getNotBefore().toInstant().getEpochSecond();
  }

  public boolean isValidAt(Instant now) {
    return !now.isBefore(certificate().getNotBefore().toInstant())
        && !now.isAfter(certificate().getNotAfter().toInstant());
  }

  /**
   * Refuses a certificate that was issued on a machine whose date was ahead. Peers would refuse it,
   * so each node that started with it would be lost to its group.
   */
  public void requireBegun(Path file, Instant now) {
    Instant start = certificate().getNotBefore().toInstant();
    if (now.isBefore(start)) {
      throw new ConfigException(
          file,
          "its certificate is not valid until " + start,
          "Check this machine's date. If that is right, run `tallyway rotate certificates` on a machine whose date is right too.");
    }
  }

  /** Open connections outlive a certificate, so nothing else shows its end before a restart. */
  public Optional<String> concernAt(Instant now) {
    Instant end = certificate().getNotAfter().toInstant();
    return Optional.of(
            "Its certificate %s at %s. Run `tallyway rotate certificates` before any node restarts."
                .formatted(end.isAfter(now) ? "expires" : "expired", end))
        .filter(_ -> end.minus(NOTICE).isBefore(now));
  }

  /** Whom the certificate names. Nothing is checked. */
  public Optional<Identity> holder() {
    return Identity.claimedBy(certificate().getSubjectX500Principal());
  }

  public void write(Path file) {
    PrivateFiles.write(
        file, Pem.of(key) + chain.stream().map(Pem::of).collect(Collectors.joining()));
  }

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().toString();
  }
}
