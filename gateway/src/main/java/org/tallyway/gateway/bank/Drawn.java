package org.tallyway.gateway.bank;

import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** What one waiting payment has been refused for, and how many executions it has outlasted. */
final class Drawn {
  private final Map<Fault, Long> firstAt = new EnumMap<>(Fault.class);
  private long lastAt;
  private int rounds;

  /**
   * @param lastGoodSending when the latest transfer was sent that the bank has executed
   */
  void add(Fault fault, OptionalLong lastGoodSending, long now) {
    if (!firstAt.isEmpty() && isSince(lastGoodSending, lastAt)) {
      rounds++;
    }
    firstAt.putIfAbsent(fault, now);
    lastAt = now;
  }

  Set<Fault> faults() {
    return firstAt.keySet();
  }

  /** Whether it had drawn this kind of code by then. Another kind may have had another cause. */
  boolean hadDrawn(Fault fault, OptionalLong then) {
    Long at = firstAt.get(fault);
    return at != null && isSince(then, at);
  }

  /** How often it was refused again after the bank had executed another transfer. */
  int rounds() {
    return rounds;
  }

  private static boolean isSince(OptionalLong time, long start) {
    return time.isPresent() && time.getAsLong() - start >= 0;
  }
}
