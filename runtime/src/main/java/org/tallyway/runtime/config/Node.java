package org.tallyway.runtime.config;

import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.InvalidException;

/**
 * One node, as everybody may know it.
 *
 * @param group the lane of a log node, the shard of a ledger node, a process's place in its {@link
 *     WatchTeam}, otherwise 0
 * @param party who runs it, and whose authority issues its certificate
 * @param url its HTTP API. In a {@link Trust} that lists another node there too, it names this one,
 *     as in {@code https://log-1-a@host:7110}.
 * @param peer its mutual TLS port, if its role is replicated
 * @param key a board node's signing key or a watch's vouch key, in base64
 */
public record Node(
    String name,
    Role role,
    int group,
    String party,
    URI url,
    @Nullable Address peer,
    @Nullable String key) {

  public Node {
    Names.require(name);
    Address address = Address.of(url);
    if (!"https".equals(url.getScheme()) && !url.equals(address.url())) {
      throw new IllegalArgumentException("the url of " + name + " must be https off loopback");
    }
    if (role.replicated() != (peer != null)) {
      throw new IllegalArgumentException(
          name + ": board, log and ledger nodes have a peer address, and no others do");
    }
  }

  /** Where others reach its HTTP API. */
  public Address httpAddress() {
    return Address.of(url);
  }

  /** Where others reach its peer port. Only for replicated roles. */
  public Address peerAddress() {
    return Objects.requireNonNull(peer, "this role has no peer port");
  }

  /** A board node's signing key, or a watch's vouch key. */
  public PublicKey publicKey() {
    try {
      return PublicKey.fromBase64(Objects.requireNonNullElse(key, ""));
    } catch (InvalidException wrong) {
      throw new ConfigException(
          "the key of " + name, "it is missing or damaged", "Get a fresh copy of the trust file.");
    }
  }

  /** Whether its HTTP API is served over TLS. The peer port always is. */
  public boolean https() {
    return "https".equals(url.getScheme());
  }

  /** With a URL that says which node a caller means. Only TLS can show that. */
  Node named() {
    return https() ? withUser(name + "@") : this;
  }

  /** As files and amendments have it. */
  public Node unnamed() {
    return url.getRawUserInfo() == null ? this : withUser("");
  }

  private Node withUser(String user) {
    URI other = URI.create("https://" + user + httpAddress() + url.getRawPath());
    return new Node(name, role, group, party, other, peer, key);
  }
}
