package org.tallyway.runtime.http;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The version of the calls and stored data that the log, the ledger and the gateways share. A
 * program knows its own and the one before, and uses the earlier until its upgrade is finished. The
 * log gives its token to a gateway under a scheme that names the version in use. See "Changing a
 * call or a format" in runtime/README.md.
 */
public final class SameRelease {
  /** Raise it in each release that changes such a call, or what those nodes store. */
  public static final int PEER_VERSION = 6;

  /** The version that this program can run beside, which is that of release 0.5.0. */
  public static final int PREVIOUS = 5;

  /** The fields of a node's health. Releases before 0.4.0 have neither. */
  public static final String FIELD = "peer_version";

  public static final String ACTIVE_FIELD = "active_version";

  /** Where a replica is told to give up its way back, and then to finish. */
  public static final String UPGRADE_PATH = "/v1/upgrade";

  private static final String SCHEME = "Tallyway-";
  private static final Pattern ANY_SCHEME = Pattern.compile(SCHEME + "(\\d{1,4}) ");

  // A process runs one node, and these belong to its program. A node sets them as it starts.
  private static volatile int least = PEER_VERSION;
  private static volatile int active = PEER_VERSION;

  private SameRelease() {}

  /** The version that this node sends and stores. It never falls while the node serves. */
  public static int active() {
    return active;
  }

  /**
   * Whether this node may send, propose and store what the previous release cannot read. Never ask
   * while applying a command, since replicas learn it at different moments.
   */
  public static boolean isFinished() {
    return active == PEER_VERSION;
  }

  /** The oldest program that this node works with. */
  public static int least() {
    return least;
  }

  /** Only before the node serves. */
  public static void usePrevious() {
    least = PREVIOUS;
    active = PREVIOUS;
  }

  /** Only once the node's disk says so, like the next. */
  public static void refuseOlderPrograms() {
    least = PEER_VERSION;
  }

  public static void useNewest() {
    refuseOlderPrograms();
    active = PEER_VERSION;
  }

  /** Stands in place of "Bearer ". */
  public static String scheme() {
    return SCHEME + active + " ";
  }

  public static Request authorize(Request request, String token) {
    return request.withHeader("authorization", scheme() + token);
  }

  /** Whether the header is a log's, of any version. */
  public static boolean hasScheme(String authorization) {
    return authorization.startsWith(SCHEME);
  }

  /** Throws the 503 that a log takes as a reason to wait, unless this program knows its version. */
  public static void require(@Nullable String authorization) {
    var scheme = ANY_SCHEME.matcher(authorization == null ? "" : authorization);
    int version = scheme.lookingAt() ? Integer.parseInt(scheme.group(1)) : 0;
    if (version < PREVIOUS || version > PEER_VERSION) {
      throw refusal();
    }
  }

  public static Problem refusal() {
    return Problem.unavailable(
        "This gateway's release does not work with the log's. Upgrade the older, as docs/operating/install.md describes.");
  }
}
