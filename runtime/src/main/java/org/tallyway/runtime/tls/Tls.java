package org.tallyway.runtime.tls;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.tallyway.runtime.config.Credentials;

/** Turns keys and certificates into what a TLS engine takes. */
public final class Tls {
  /** HTTP/2 if both sides have it, and otherwise HTTP/1.1. */
  public static final ApplicationProtocolConfig EITHER_HTTP =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2,
          ApplicationProtocolNames.HTTP_1_1);

  private static final char[] NO_PASSWORD = {};

  private Tls() {}

  /** BoringSSL where it has a native build, and otherwise the JDK's own. */
  public static SslProvider provider() {
    return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }

  public static KeyManagerFactory presenting(Credentials credentials) {
    try {
      KeyStore store = emptyStore();
      X509Certificate[] chain = credentials.chain().toArray(X509Certificate[]::new);
      store.setKeyEntry("self", credentials.key(), NO_PASSWORD, chain);
      var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, NO_PASSWORD);
      return factory;
    } catch (GeneralSecurityException | IOException unusable) {
      throw new IllegalStateException("cannot use the TLS key", unusable);
    }
  }

  /** Believes whatever these authorities have certified, and nothing else. */
  public static X509ExtendedTrustManager trusting(List<X509Certificate> authorities) {
    try {
      KeyStore store = emptyStore();
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException unusable) {
      throw new IllegalStateException("cannot use the trusted certificates", unusable);
    }
  }

  /** JKS, because PKCS12 would spend 10,000 hash rounds on a key that never leaves memory. */
  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
