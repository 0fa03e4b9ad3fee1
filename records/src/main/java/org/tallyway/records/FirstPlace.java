package org.tallyway.records;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.wire.Decoder;

/**
 * Finds from when an empty index keeps its lane, and the last decision that it may pass over. That
 * can take a hundred questions, so a search that fails goes on from where it was. Used by the
 * lane's follower alone.
 */
final class FirstPlace {
  /** {@code slot} is 0 if nothing is passed over. */
  record Found(long keptFromMs, long slot) {}

  private final LaneSource source;

  /** The first decision from each slot on that this search has asked about. */
  private final Map<Long, Optional<LoggedDecision>> heard = new HashMap<>();

  FirstPlace(LaneSource source) {
    this.source = source;
  }

  /** {@code keptFromMs} is as for {@link Lanes}. */
  Found find(LongUnaryOperator keptFromMs) {
    Found found = after(keptFromMs.applyAsLong(Long.MAX_VALUE));
    if (found.slot() > 0) {
      // This clock may be wrong, so a day is passed over only if it is old by the lane's too.
      long newestMs = lastBefore(Long.MAX_VALUE).map(LoggedDecision::loggedAtMs).orElse(0L);
      found = after(keptFromMs.applyAsLong(newestMs));
    }
    heard.clear();
    return found;
  }

  private Found after(long keptFromMs) {
    return new Found(
        keptFromMs,
        lastBefore(keptFromMs - LaneIndex.CLOCK_SLACK_MS).map(last -> last.slot() + 1).orElse(0L));
  }

  private Optional<LoggedDecision> lastBefore(long utcMs) {
    Optional<LoggedDecision> last = Optional.empty();
    for (long low = 0, high = Decoder.MAX_NUMBER, probe = 0; low < high; probe = (low + high) / 2) {
      Optional<LoggedDecision> next =
          heard.computeIfAbsent(probe, slot -> source.decisions(slot).stream().findFirst());
      if (next.isPresent() && next.get().loggedAtMs() < utcMs) {
        last = next;
        low = next.get().slot() + 1;
      } else {
        high = probe;
      }
    }
    return last;
  }
}
