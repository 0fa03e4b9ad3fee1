package org.tallyway.runtime.config;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * One party's certificate authority. Its certificates bind a P-256 key to a node's name and role.
 */
public record Authority(Credentials credentials) {
  /**
   * Every node of a role is also certified under one name, which no look-up gives, since nginx
   * checks one name for all of its upstream servers.
   */
  private static final String ROLE_DOMAIN = ".tallyway.invalid";

  private static final Duration AUTHORITY_LIFE = Duration.ofDays(30 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);

  /** Certificates are backdated, so that a machine whose clock is behind still accepts them. */
  private static final Duration CLOCK_MARGIN = Duration.ofDays(7);

  private static final int SERIAL_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  static final String WORD_ALGORITHM = "SHA256withECDSA";

  /** The party's own word, in base64, which {@link Party#hasSigned} checks. */
  String sign(byte[] message) {
    try {
      var signer = Signature.getInstance(WORD_ALGORITHM);
      signer.initSign(credentials.key());
      signer.update(message);
      return Base64.getEncoder().encodeToString(signer.sign());
    } catch (GeneralSecurityException unusable) {
      throw new IllegalStateException("cannot sign with the authority's key", unusable);
    }
  }

  public static Authority create(String party) {
    var subject = new X500Principal("CN=Tallyway authority,O=" + Names.require(party));
    try {
      KeyPair keys = newKeys();
      var draft = draft(subject, subject, keys, Instant.now(), AUTHORITY_LIFE);
      draft.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
      draft.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(
          new Credentials(keys.getPrivate(), List.of(sign(draft, keys.getPrivate()))));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create a certificate authority", e);
    }
  }

  /** The start of a node's certificate that ends then, both in seconds since 1970. */
  public static long startOf(long end) {
    return end - NODE_LIFE.plus(CLOCK_MARGIN).toSeconds();
  }

  /** The public certificate, in PEM. */
  public String certificateText() {
    return Pem.of(credentials.certificate());
  }

  /** Issues a fresh key and certificate, good for serving and calling, at the node's addresses. */
  public Credentials issue(Node node) {
    return issue(node, Instant.now());
  }

  /** The same, on a machine whose date is {@code now}. */
  public Credentials issue(Node node, Instant now) {
    return issue(
        new Identity(node.name(), node.role(), node.party()).subject(),
        Stream.concat(
            Stream.concat(Stream.of(node.httpAddress()), Stream.ofNullable(node.peer()))
                .map(Address::host),
            Stream.of(node.role().label() + ROLE_DOMAIN)),
        now);
  }

  /** It names no role, so no node takes its holder for a peer. */
  public Credentials issueToIndex(Address address) {
    return issue(
        new X500Principal("CN=" + IndexSettings.NAME), Stream.of(address.host()), Instant.now());
  }

  private Credentials issue(X500Principal subject, Stream<String> hosts, Instant now) {
    X509Certificate issuer = credentials.certificate();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = newKeys();
      var draft = draft(issuer.getSubjectX500Principal(), subject, keys, now, NODE_LIFE);
      draft.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
      draft.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
      draft.addExtension(Extension.subjectAlternativeName, false, names(hosts));
      draft.addExtension(
          Extension.authorityKeyIdentifier,
          false,
          new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
      return new Credentials(keys.getPrivate(), List.of(sign(draft, credentials.key()), issuer));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + subject, e);
    }
  }

  private static GeneralNames names(Stream<String> hosts) {
    return new GeneralNames(
        hosts
            .map(host -> host.replaceAll("[\\[\\]]", ""))
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static JcaX509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Instant now, Duration life)
      throws GeneralSecurityException, IOException {
    var draft =
        new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, RANDOM),
            Date.from(now.minus(CLOCK_MARGIN)),
            Date.from(now.plus(life)),
            subject,
            keys.getPublic());
    draft.addExtension(
        Extension.subjectKeyIdentifier,
        false,
        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    return draft;
  }

  private static X509Certificate sign(JcaX509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }
}
