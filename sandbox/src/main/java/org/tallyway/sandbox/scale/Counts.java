package org.tallyway.sandbox.scale;

import java.util.Map;
import java.util.TreeMap;

/** How often each thing happened. Any thread may count. */
final class Counts {
  private final Map<String, Long> counts = new TreeMap<>();

  synchronized void add(String what, long times) {
    if (times > 0) {
      counts.merge(what, times, Long::sum);
    }
  }

  void add(String what) {
    add(what, 1);
  }

  /** Counts a fault, unless what should hold does. */
  void unless(boolean holds, String fault) {
    if (!holds) {
      add(fault);
    }
  }

  synchronized Map<String, Long> byName() {
    return new TreeMap<>(counts);
  }
}
