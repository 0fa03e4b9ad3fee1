package org.tallyway.runtime.config;

import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A TLS key with its certificate chain, own certificate first. Both live in one PEM file, so that a
 * rotation replaces them together.
 */
public record Credentials(PrivateKey key, List<X509Certificate> chain) {
  public static Credentials read(Path file) {
    String fix = "Copy it from the party's directory, or run `tallyway rotate certificates` there.";
    String text = PrivateFiles.readSecret(file, fix);
    try {
      return new Credentials(Pem.privateKey(text), Pem.certificates(text));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, String.valueOf(e.getMessage()), fix);
    }
  }

  public X509Certificate certificate() {
    return chain.getFirst();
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
