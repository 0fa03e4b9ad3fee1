package org.tallyway.runtime.http;

import java.net.InetAddress;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.Identity;

/**
 * Whose share pays for a request.
 *
 * @param known whether it showed the {@link Pass} of one of the deployment's gateways or watches
 */
public record Requester(String name, boolean known) {
  /** The groups of an IPv6 address that name one subscriber. */
  private static final int IPV6_PREFIX_GROUPS = 4;

  /** A party can certify any number of nodes, so all that it has in one role share. */
  public static Requester of(Identity node) {
    return new Requester(node.party() + "/" + node.role().label(), true);
  }

  /** An IPv4 address, or an IPv6 /64. */
  public static Requester at(InetAddress address) {
    return new Requester(
        Arrays.stream(address.getHostAddress().split(":", -1))
            .limit(IPV6_PREFIX_GROUPS)
            .collect(Collectors.joining(":")),
        false);
  }

  /**
   * Behind a proxy on loopback, whom the proxy says that it heard from, which is the last address
   * in its header. Otherwise all its callers would have one share.
   */
  static InetAddress addressBehind(InetAddress peer, @Nullable String forwardedFor) {
    if (forwardedFor != null && peer.isLoopbackAddress()) {
      try {
        return InetAddress.ofLiteral(
            forwardedFor.substring(forwardedFor.lastIndexOf(',') + 1).strip());
      } catch (IllegalArgumentException noAddress) {
        // It counts as the proxy's own request.
      }
    }
    return peer;
  }
}
