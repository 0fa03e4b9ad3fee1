package org.tallyway.runtime.tls;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;

/**
 * The authorities that this machine believes, for banks and object stores. A release's Java runtime
 * knows nothing of them, and a copy would keep one that the machine has since removed.
 */
public final class SystemAuthorities {
  private SystemAuthorities() {}

  /**
   * Empty where Java's own store decides: if one was named, or in a program that is not this
   * product's launcher, such as an engine that uses the library.
   */
  public static Optional<TrustManager> get() {
    if (System.getProperty("javax.net.ssl.trustStore") != null
        || System.getProperty("tallyway.home") == null) {
      return Optional.empty();
    }
    return Optional.ofNullable(System.getenv("SSL_CERT_FILE"))
        .filter(named -> !named.isEmpty())
        .map(Path::of)
        .or(SystemAuthorities::usualBundle)
        .map(SystemAuthorities::read);
  }

  /** Those of Debian and its like, of Red Hat, and of SUSE. */
  private static Optional<Path> usualBundle() {
    return Stream.of(
            "/etc/ssl/certs/ca-certificates.crt",
            "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
            "/etc/ssl/ca-bundle.pem")
        .map(Path::of)
        .filter(Files::exists)
        .findFirst();
  }

  private static TrustManager read(Path bundle) {
    try (InputStream in = Files.newInputStream(bundle)) {
      return Tls.trusting(
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList());
    } catch (IOException | CertificateException unreadable) {
      // Believing nobody stops only the calls outside, whose errors then name the certificate.
      System.getLogger(SystemAuthorities.class.getName())
          .log(System.Logger.Level.WARNING, bundle + " cannot be read (" + unreadable + ").");
      return Tls.trusting(List.of());
    }
  }
}
