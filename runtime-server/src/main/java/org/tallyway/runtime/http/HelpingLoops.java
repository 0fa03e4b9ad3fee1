package org.tallyway.runtime.http;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.runtime.Loop;

/**
 * Has a server's other loops handle the payouts of one very busy connection, whose own loop then
 * only reads and writes. One loop that does both is full at about 18,000 requests a second. Used on
 * the connection's loop. See journal/one-busy-connection.md.
 */
final class HelpingLoops {
  /** That is 10,000 a second, from which another loop helps, and then one more for each as many. */
  static final int USUAL_REQUESTS_IN_SPELL = 1000;

  static final long SPELL_NANOS = Duration.ofMillis(100).toNanos();

  /** Requests that come together stay together, and so share a round and a wake-up. */
  static final long TURN_NANOS = Duration.ofMillis(5).toNanos();

  private final List<Loop> others;
  private final int requestsForEach;
  private long spellBegan;
  private long inSpell;
  private int helping;

  HelpingLoops(List<Loop> others, int requestsForEach, long now) {
    this.others = others;
    this.requestsForEach = requestsForEach;
    spellBegan = now;
  }

  /** Counts a request, and gives the loop that is to handle it, unless its own will. */
  Optional<Loop> next(long now) {
    if (now - spellBegan >= SPELL_NANOS) {
      long inWholeSpell = inSpell * SPELL_NANOS / (now - spellBegan);
      helping = (int) Math.min(others.size(), inWholeSpell / requestsForEach);
      inSpell = 0;
      spellBegan = now;
    }
    inSpell++;
    return helping == 0
        ? Optional.empty()
        : Optional.of(others.get(Math.floorMod(now / TURN_NANOS, helping)));
  }
}
