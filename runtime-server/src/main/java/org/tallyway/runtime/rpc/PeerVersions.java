package org.tallyway.runtime.rpc;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.SameRelease;

/**
 * Decides which version of the peer protocol two nodes must share, and remembers who was refused.
 *
 * <p>The log, the ledger and the gateways are upgraded together, so they speak only the newest
 * version among themselves, and their calls need no fallback. Board nodes and watches may belong to
 * other parties, who upgrade when they choose. Their calls must stay as they are in the first.
 */
final class PeerVersions {
  static final int FIRST = 1;

  static final int NEWEST = SameRelease.PEER_VERSION;

  private static final System.Logger LOG = System.getLogger(PeerVersions.class.getName());

  /** A refused node dials four times a second, so one that is silent for this long has stopped. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Role own;
  private final Map<String, Long> refusedAtNanos = new ConcurrentSkipListMap<>();

  PeerVersions(Role own) {
    this.own = own;
  }

  /** The version that this node dials such a peer with, and the least that it takes from one. */
  int with(Role peer) {
    return own.isUpgradedTogether() && peer.isUpgradedTogether() ? NEWEST : FIRST;
  }

  /** Whether to serve a caller that greeted with this version. Any thread. */
  boolean admits(Identity caller, int version) {
    if (version >= with(caller.role())) {
      return true;
    }
    forgetStopped();
    if (refusedAtNanos.put(caller.name(), System.nanoTime()) == null) {
      LOG.log(Level.WARNING, explain(caller.name()));
    }
    return false;
  }

  /** A sentence for each node that is being refused. */
  List<String> concerns() {
    forgetStopped();
    return refusedAtNanos.keySet().stream().map(PeerVersions::explain).toList();
  }

  private void forgetStopped() {
    refusedAtNanos.values().removeIf(at -> System.nanoTime() - at >= MEMORY_NANOS);
  }

  private static String explain(String node) {
    return node
        + " runs an older release, so its calls are refused. Upgrade the log, the ledger and the"
        + " gateways together, as docs/operating/install.md describes.";
  }
}
