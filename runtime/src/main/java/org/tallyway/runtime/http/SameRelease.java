package org.tallyway.runtime.http;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the log from paying through a gateway of another release. The log gives its token under a
 * scheme that names its version, since that is a mark which no older gateway overlooks.
 */
public final class SameRelease {
  /** Raise it in each release that changes a call among the log, the ledger and the gateways. */
  public static final int PEER_VERSION = 5;

  /** The field of a node's health that gives it. Releases before 0.4.0 have none. */
  public static final String FIELD = "peer_version";

  /** Stands in place of "Bearer ". */
  public static final String SCHEME = "Tallyway-" + PEER_VERSION + " ";

  private SameRelease() {}

  public static Request authorize(Request request, String token) {
    return request.withHeader("authorization", SCHEME + token);
  }

  /** Throws the 503 that an older log takes as a reason to wait. */
  public static void require(@Nullable String authorization) {
    if (authorization == null || !authorization.startsWith(SCHEME)) {
      throw refusal();
    }
  }

  public static Problem refusal() {
    return Problem.unavailable(
        "This gateway pays only for a log of its own release. Upgrade the log, the ledger and the gateways together.");
  }
}
