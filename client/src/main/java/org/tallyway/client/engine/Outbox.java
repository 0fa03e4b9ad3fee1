package org.tallyway.client.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;

/** A sender's queues: one for each route and priority. */
final class Outbox {
  private record Key(Route route, Priority priority) {}

  private final Loop loop;
  private final Map<Key, RouteQueue> queues = new HashMap<>();
  private final List<RouteQueue> ofLanes = new ArrayList<>();
  private int mostGathered = Integer.MAX_VALUE;
  private OptionalInt mostWaitingCashOuts = OptionalInt.empty();
  private long lastPlace;

  Outbox(Loop loop) {
    this.loop = loop;
  }

  Loop loop() {
    return loop;
  }

  void gatherAtMost(int items) {
    mostGathered = items;
  }

  int mostGathered() {
    return mostGathered;
  }

  void limitWaitingCashOuts(int most) {
    mostWaitingCashOuts = OptionalInt.of(most);
  }

  /** Whether a new call would find its queue full. Repeats always have room. */
  boolean isFull(Route route, Priority priority) {
    if (priority != Priority.INSTANT || !route.isLane()) {
      return false;
    }
    RouteQueue queue = queueOf(route, priority);
    return mostWaitingCashOuts.isPresent()
        ? queue.items() >= mostWaitingCashOuts.getAsInt()
        : queue.refusesAsOverloaded();
  }

  /** The place in line of a new call, which its repeats keep. */
  long nextPlace() {
    return ++lastPlace;
  }

  RouteQueue queueOf(Route route, Priority priority) {
    return queues.computeIfAbsent(new Key(route, priority), this::open);
  }

  private RouteQueue open(Key key) {
    Route route = key.route();
    if (!route.isLane()) {
      // Routes round gateways come and go, and nothing waits in their queues.
      return new RouteQueue(this, route, key.priority(), () -> queues.remove(key));
    }
    var queue = new RouteQueue(this, route, key.priority(), () -> {});
    ofLanes.add(queue);
    route.whenOpened(queue::resume);
    return queue;
  }

  /** For how long the oldest item that a lane has no room for has waited. */
  long pushedBackNanos() {
    return ofLanes.stream().mapToLong(RouteQueue::pushedBackNanos).max().orElse(0);
  }
}
