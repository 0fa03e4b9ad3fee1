package org.tallyway.sandbox.bank;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/**
 * Hands items on at the first tick that is not before their time. A tick's items share one timer
 * and one wake-up, and their answers to one gateway share a packet. Used on one loop.
 *
 * @param <T> an item
 */
final class Calendar<T> {
  private final Loop loop;
  private final long tickNanos;
  private final Consumer<T> whenDue;
  private final Map<Long, List<T>> byTick = new HashMap<>();

  Calendar(Loop loop, Duration tick, Consumer<T> whenDue) {
    this.loop = loop;
    this.whenDue = whenDue;
    tickNanos = tick.toNanos();
  }

  void add(T item, long atNanos) {
    byTick.computeIfAbsent(Math.ceilDiv(atNanos, tickNanos), this::open).add(item);
  }

  private List<T> open(long tick) {
    var items = new ArrayList<T>();
    loop.schedule(
        Duration.ofNanos(Math.max(0, tick * tickNanos - loop.nanoTime())),
        () -> {
          byTick.remove(tick);
          items.forEach(whenDue);
        });
    return items;
  }
}
