package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.tls.NodeTrustManager;

/**
 * Ends one client's connections to nodes whose certificates are retired. A trust manager alone
 * cannot: it is not asked again on an open connection. Used on the client's loop.
 */
final class ServerCertificates {
  private final @Nullable NodeTrustManager nodes;
  private final Map<Channel, X509Certificate> open = new HashMap<>();

  /** Whether each is retired, which takes a signature to find out. */
  private final Map<X509Certificate, Boolean> verdicts = new HashMap<>();

  private @Nullable Trust judgedBy;

  ServerCertificates(@Nullable TrustManager trust) {
    nodes = trust instanceof NodeTrustManager manager ? manager : null;
  }

  /** Takes a connection whose handshake is over, and says whether it may be used. */
  boolean admit(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (nodes == null || tls == null) {
      return true;
    }
    closeRetired();
    try {
      var shown = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      open.put(channel, shown);
      channel.closeFuture().addListener(_ -> open.remove(channel));
      return !verdicts.computeIfAbsent(shown, nodes::hasRetired);
    } catch (SSLPeerUnverifiedException none) {
      return false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // It runs for each request.
  void closeRetired() {
    if (nodes == null || verdicts.isEmpty() || nodes.trust() == judgedBy) {
      return;
    }
    judgedBy = nodes.trust();
    verdicts.clear();
    for (var each : Map.copyOf(open).entrySet()) {
      if (verdicts.computeIfAbsent(each.getValue(), nodes::hasRetired)) {
        each.getKey().close();
      }
    }
  }
}
