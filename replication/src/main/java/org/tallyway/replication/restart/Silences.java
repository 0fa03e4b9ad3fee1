package org.tallyway.replication.restart;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long each peer has left a roll call unanswered. An operator is told that a peer is
 * absent, and may go on without it, only once that has lasted seconds. Time is counted in the
 * caller's ticks, so its own pauses count against nobody.
 *
 * @param <P> what names a peer
 */
public final class Silences<P> {
  private static final Duration ABSENT_AFTER = Duration.ofSeconds(3);
  private static final Duration UNSURE_AFTER = Duration.ofSeconds(1);

  private final Map<P, Duration> lastHeard = new HashMap<>();
  private Duration now = Duration.ZERO;

  /** Call it at each tick in which the peers are asked. */
  public void pass(Duration tick) {
    now = now.plus(tick);
  }

  public void heard(P peer) {
    lastHeard.put(peer, now);
  }

  /** Begins again, as if nobody had been asked yet. */
  public void reset() {
    lastHeard.clear();
    now = Duration.ZERO;
  }

  /** Those of these peers that have been silent for seconds. */
  public List<P> absent(Collection<P> peers) {
    return peers.stream().filter(peer -> isSilentFor(ABSENT_AFTER, peer)).toList();
  }

  /** Whether one of these peers neither answers nor is {@link #absent} yet. */
  public boolean isUnsureOf(Collection<P> peers) {
    return peers.stream()
        .anyMatch(
            peer ->
                (!lastHeard.containsKey(peer) || isSlow(peer)) && !isSilentFor(ABSENT_AFTER, peer));
  }

  /** Whether a peer has been silent for longer than a running one would be. */
  public boolean isSlow(P peer) {
    return isSilentFor(UNSURE_AFTER, peer);
  }

  private boolean isSilentFor(Duration time, P peer) {
    return now.minus(lastHeard.getOrDefault(peer, Duration.ZERO)).compareTo(time) >= 0;
  }
}
