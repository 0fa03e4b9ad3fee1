package org.tallyway.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.tallyway.protocol.wire.Encoder;

/** Ed25519 from the Amazon Corretto Crypto Provider. */
final class CorrettoEd25519 implements Ed25519Provider {
  private static final String ALGORITHM = "Ed25519";
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final Hash IDENTITY_POINT = new Hash(1L << 56, 0, 0, 0);

  private static final AmazonCorrettoCryptoProvider PROVIDER = withKeyFactory();

  /**
   * Without its own key factory, the provider parses the key again for every signature. It reads
   * the setting when it is built, and the JDK may have built the shared instance already.
   */
  private static AmazonCorrettoCryptoProvider withKeyFactory() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    return new AmazonCorrettoCryptoProvider();
  }

  static boolean isAvailable() {
    return PROVIDER.getLoadingError() == null;
  }

  @Override
  public Signer signer(byte[] seed) {
    var spec = new PKCS8EncodedKeySpec(new Encoder().raw(PKCS8_PREFIX).raw(seed).toArray());
    var key = call(() -> keys().generatePrivate(spec));
    return message ->
        call(
            () -> {
              var signer = newSignature();
              signer.initSign(key);
              signer.update(message);
              return signer.sign();
            });
  }

  @Override
  public Verifier verifier(byte[] publicKey) {
    var spec = new X509EncodedKeySpec(new Encoder().raw(X509_PREFIX).raw(publicKey).toArray());
    var key = call(() -> keys().generatePublic(spec));
    // BouncyCastle's check of R refuses the identity point, so this one does too.
    return (message, signature) ->
        !Hash.read(signature, 0).equals(IDENTITY_POINT)
            && call(
                () -> {
                  var verifier = newSignature();
                  verifier.initVerify(key);
                  verifier.update(message);
                  try {
                    return verifier.verify(signature);
                  } catch (SignatureException malformed) {
                    return false;
                  }
                });
  }

  private static KeyFactory keys() throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM, PROVIDER);
  }

  private static java.security.Signature newSignature() throws GeneralSecurityException {
    return java.security.Signature.getInstance(ALGORITHM, PROVIDER);
  }

  private interface ProviderCall<T> {
    T run() throws GeneralSecurityException;
  }

  private static <T> T call(ProviderCall<T> call) {
    try {
      return call.run();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
