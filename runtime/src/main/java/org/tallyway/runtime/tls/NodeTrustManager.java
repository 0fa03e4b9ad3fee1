package org.tallyway.runtime.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Trust;

/**
 * Believes an HTTPS server only if it is the node that the trust file lists at that address. Every
 * party is an authority, so a valid chain alone would let one party pose as another's node.
 */
public final class NodeTrustManager extends X509ExtendedTrustManager {
  private final Supplier<Trust> trust;

  public NodeTrustManager(Supplier<Trust> trust) {
    this.trust = trust;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    Trust now = trust.get();
    Tls.trusting(now.authorities()).checkServerTrusted(chain, authType, engine);
    Identity server =
        now.identify(chain[0])
            .orElseThrow(() -> new CertificateException("its party may not run such a node"));
    var dialled = new Address(engine.getPeerHost(), engine.getPeerPort());
    List<String> listed =
        now.nodes().stream()
            .filter(node -> node.httpAddress().equals(dialled))
            .map(Node::name)
            .toList();
    if (!listed.isEmpty() && !listed.contains(server.name())) {
      throw new CertificateException(server.name() + " answered in place of " + listed.getFirst());
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return trust.get().authorities().toArray(X509Certificate[]::new);
  }

  private static CertificateException unsupported() {
    return new CertificateException("only a server reached through an engine can be checked");
  }
}
