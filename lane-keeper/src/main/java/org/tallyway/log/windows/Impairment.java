package org.tallyway.log.windows;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.Loop;

/**
 * Decides when a replica that can only seal leaves service: for a copy, once no seal depends on it,
 * or to try its own files again, if no peer has better. Used on the replica's loop.
 */
final class Impairment {
  /** Outlasts the reports of peers that are sound, or are about to be. */
  private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MOST_PATIENCE_NANOS = Duration.ofMinutes(5).toNanos();

  private final Lane lane;
  private final Loop loop;
  private final Peers peers;
  private boolean impaired;
  private long impairedSinceNanos;
  private long aloneSinceNanos;
  private long patienceNanos = FIRST_PATIENCE_NANOS;

  Impairment(Lane lane, Loop loop, Peers peers) {
    this.lane = lane;
    this.loop = loop;
    this.peers = peers;
  }

  /**
   * Of two replicas that are impaired, the later always hears of the earlier, since it goes by
   * answers that it got afterwards.
   *
   * @param owesNothing whether the replica is serving, and no window is open or on its way
   */
  void review(BooleanSupplier owesNothing) {
    long now = loop.nanoTime();
    if (!impaired) {
      impairedSinceNanos = now;
      aloneSinceNanos = now;
    }
    impaired = lane.isImpaired();
    if (!impaired) {
      return;
    }
    boolean allSealed = owesNothing.getAsBoolean();
    long sound = peers.sound(impairedSinceNanos);
    if (peers.isQuorum(sound) || (allSealed && sound > 0)) {
      lane.giveUpIfImpaired();
    } else if (!allSealed) {
      aloneSinceNanos = now;
    } else if (now - aloneSinceNanos >= patienceNanos) {
      patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
      impaired = false;
      lane.reopen();
    }
  }
}
