package org.tallyway.runtime.rpc;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.tls.Tls;

/** Mutual TLS 1.3 with the newest certificate and trust file. Open connections keep their own. */
final class PeerTls {
  private record Contexts(
      Trust trust, Credentials credentials, SslContext dialling, SslContext accepting) {}

  private final Supplier<Trust> trust;
  private final Supplier<Credentials> credentials;
  private Contexts contexts;

  PeerTls(Supplier<Trust> trust, Supplier<Credentials> credentials) {
    this.trust = trust;
    this.credentials = credentials;
    contexts = build(trust.get(), credentials.get());
  }

  Trust trust() {
    return trust.get();
  }

  boolean isOwnParty(Identity peer) {
    return credentials.get().holder().filter(own -> own.party().equals(peer.party())).isPresent();
  }

  SslHandler dialling(ByteBufAllocator buffers) {
    return current().dialling().newHandler(buffers);
  }

  SslHandler accepting(ByteBufAllocator buffers) {
    return current().accepting().newHandler(buffers);
  }

  private synchronized Contexts current() {
    if (!contexts.trust().equals(trust.get())
        || !contexts.credentials().equals(credentials.get())) {
      contexts = build(trust.get(), credentials.get());
    }
    return contexts;
  }

  private static Contexts build(Trust trust, Credentials credentials) {
    KeyManagerFactory keys = Tls.presenting(credentials);
    return new Contexts(
        trust,
        credentials,
        finish(SslContextBuilder.forClient().keyManager(keys), trust),
        finish(SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE), trust));
  }

  private static SslContext finish(SslContextBuilder builder, Trust trust) {
    try {
      return builder
          .sslProvider(Tls.provider())
          .protocols("TLSv1.3")
          .trustManager(Tls.trusting(trust.authorities()))
          // The node's name and role are checked after the handshake, which says more than a host.
          .endpointIdentificationAlgorithm(null)
          .build();
    } catch (SSLException unusable) {
      throw new IllegalStateException("cannot set up TLS", unusable);
    }
  }
}
