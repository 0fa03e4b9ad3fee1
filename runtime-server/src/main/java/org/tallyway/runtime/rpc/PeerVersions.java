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
 * Decides which programs may call each other, and remembers who was refused.
 *
 * <p>Among the log, the ledger and the gateways, a greeting names the caller's program. A node
 * takes the next release's too, since that speaks as this one does until its upgrade is finished.
 * Board nodes and watches may belong to other parties, who upgrade when they choose. Their calls
 * must stay as release 0.4.0 knows them.
 */
final class PeerVersions {
  /** Every release before 0.5.0 greets so in calls to or from a board node or a watch. */
  static final int FIRST = 1;

  /** That of release 0.4.0. Any earlier release hangs up on it. */
  private static final int OF_OTHER_PARTIES = 4;

  static final int NEWEST = SameRelease.PEER_VERSION;

  /** The highest that a caller may greet with. */
  static final int NEXT = NEWEST + 1;

  private static final System.Logger LOG = System.getLogger(PeerVersions.class.getName());

  /** A refused node dials four times a second, so one that is silent for this long has stopped. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Role own;
  private final Map<String, Long> refusedAtNanos = new ConcurrentSkipListMap<>();

  PeerVersions(Role own) {
    this.own = own;
  }

  /** The version that this node dials such a peer with. */
  int with(Role peer) {
    return isUpgradedWith(peer) ? NEWEST : OF_OTHER_PARTIES;
  }

  /** The caller's role is not known yet. */
  static int answerTo(int greeting) {
    return greeting == FIRST ? OF_OTHER_PARTIES : Math.min(greeting, NEWEST);
  }

  /** Whether this node works with a peer that greeted or answered with this version. */
  boolean worksWith(Role peer, int version) {
    return !isUpgradedWith(peer) || version >= SameRelease.least();
  }

  private boolean isUpgradedWith(Role peer) {
    return own.isUpgradedTogether() && peer.isUpgradedTogether();
  }

  /** Whether to serve a caller that greeted with this version. Any thread. */
  boolean admits(Identity caller, int version) {
    if (worksWith(caller.role(), version)) {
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
        + " runs an older release, so its calls are refused. Upgrade it,"
        + " as docs/operating/install.md describes.";
  }
}
