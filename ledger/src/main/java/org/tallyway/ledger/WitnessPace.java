package org.tallyway.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.ledgerapi.Mark;

/**
 * Finds the witnesses that keep calling and are slow to show a mark that they were given, as when
 * their disks are slow. It does no I/O, and has no clock.
 */
final class WitnessPace {
  /** One sync of 2 s, and a far link. */
  static final Duration SLOW = Duration.ofSeconds(3);

  /** So that a witness stays named between two of its syncs. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private record LastCall(Optional<Mark> held, long at) {}

  private final Map<String, LastCall> calls = new TreeMap<>();
  private final Map<String, Long> owesSince = new TreeMap<>();
  private final Map<String, Long> slowAt = new TreeMap<>();

  /** Notes that it was given a later mark than the one that it showed. */
  void gave(String witness, Optional<Mark> shown, long now) {
    LastCall last = calls.get(witness);
    if (last != null && last.held().equals(shown)) {
      owesSince.putIfAbsent(witness, now);
    }
  }

  void heard(String witness, Optional<Mark> held, long now) {
    LastCall last = calls.put(witness, new LastCall(held, now));
    if (last == null
        || now - last.at() > WitnessReplies.PRESENT_NANOS
        || !last.held().equals(held)) {
      owesSince.remove(witness);
    } else if (lag(witness, now).compareTo(SLOW) > 0) {
      slowAt.put(witness, now);
    }
  }

  /** For how long it has shown the same mark, though it was given a later one. */
  Duration lag(String witness, long now) {
    return Duration.ofNanos(now - owesSince.getOrDefault(witness, now));
  }

  List<String> slow(long now) {
    slowAt.values().removeIf(at -> now - at > MEMORY_NANOS);
    return List.copyOf(slowAt.keySet());
  }
}
