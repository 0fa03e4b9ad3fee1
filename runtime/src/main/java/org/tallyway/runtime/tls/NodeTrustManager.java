package org.tallyway.runtime.tls;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/**
 * Believes an HTTPS server only if it is the node that the trust file lists at that address. Every
 * party is an authority, so a valid chain alone would let one party pose as another's node.
 */
public final class NodeTrustManager extends X509ExtendedTrustManager
    implements ResumableX509ExtendedTrustManager {
  private interface ChainCheck {
    void by(X509ExtendedTrustManager authorities) throws CertificateException;
  }

  /** Reading the parties' authorities costs more than a handshake, and they seldom change. */
  private record Anchors(List<Party> parties, X509ExtendedTrustManager manager) {}

  private static volatile @Nullable Anchors lastUsed;

  private final Supplier<Trust> trust;
  private final Optional<String> meant;

  public NodeTrustManager(Supplier<Trust> trust) {
    this(trust, Optional.empty());
  }

  private NodeTrustManager(Supplier<Trust> trust, Optional<String> meant) {
    this.trust = trust;
    this.meant = meant;
  }

  /** For a caller that means this node, whichever others are listed at its address. */
  public NodeTrustManager only(String node) {
    return new NodeTrustManager(trust, Optional.of(node));
  }

  /** What it goes by now. */
  public Trust trust() {
    return trust.get();
  }

  /** Whether a certificate that it once believed no longer counts. */
  public boolean hasRetired(X509Certificate certificate) {
    Trust now = trust.get();
    return meansIndex()
        ? now.isTooOld(now.genesis().operator().account(), certificate)
        : now.identify(certificate).isEmpty();
  }

  private boolean meansIndex() {
    return meant.equals(Optional.of(IndexSettings.NAME));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    check(chain, engine, authorities -> authorities.checkServerTrusted(chain, authType, engine));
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

  /** A certificate may have been retired since the session began. Its host is still the same. */
  @Override
  public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    check(chain, engine, authorities -> authorities.checkServerTrusted(chain, "UNKNOWN"));
  }

  private void check(X509Certificate[] chain, SSLEngine engine, ChainCheck checkChain)
      throws CertificateException {
    Trust now = trust.get();
    if (meansIndex()) {
      checkIndex(now, chain, checkChain);
      return;
    }
    checkChain.by(anchorsOf(now));
    Identity server =
        now.identify(chain[0])
            .orElseThrow(() -> new CertificateException("its party may not run such a node"));
    var dialled = new Address(engine.getPeerHost(), engine.getPeerPort());
    List<String> listed = meant.map(List::of).orElseGet(() -> believedAt(dialled, now));
    if (!listed.isEmpty() && !listed.contains(server.name())) {
      throw new CertificateException(server.name() + " answered in place of " + listed.getFirst());
    }
  }

  private static X509ExtendedTrustManager anchorsOf(Trust trust) {
    Anchors known = lastUsed;
    if (known == null || !known.parties().equals(trust.parties())) {
      known = new Anchors(trust.parties(), Tls.trusting(trust.authorities()));
      lastUsed = known;
    }
    return known.manager();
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
  public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    throw unsupported();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return trust.get().authorities().toArray(X509Certificate[]::new);
  }

  /**
   * A caller that names no node may be an engine with a token. So where a log node or a gateway is
   * listed, no other kind is believed, and a log node comes first since its token opens more.
   */
  private static List<String> believedAt(Address address, Trust trust) {
    List<Node> listed =
        trust.nodes().stream().filter(node -> node.httpAddress().equals(address)).toList();
    Optional<Role> first =
        Stream.of(Role.LOG, Role.GATEWAY)
            .filter(role -> listed.stream().anyMatch(node -> node.role() == role))
            .findFirst();
    return listed.stream()
        .filter(node -> node.role() == first.orElse(node.role()))
        .map(Node::name)
        .toList();
  }

  /**
   * No trust file lists the operator's index, so only the operator's own authority vouches for it.
   */
  private static void checkIndex(Trust trust, X509Certificate[] chain, ChainCheck checkChain)
      throws CertificateException {
    Party operator = trust.party(trust.genesis().operator().account()).orElseThrow();
    checkChain.by(Tls.trusting(List.of(operator.authorityCertificate())));
    if (trust.isTooOld(operator.name(), chain[0])) {
      throw new CertificateException("the operator has retired it");
    }
  }

  private static CertificateException unsupported() {
    return new CertificateException("only a server reached through an engine can be checked");
  }
}
