package org.tallyway.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;

/** Gathers what one turn of the loop has for the same place into one request. It never waits. */
final class Outbox {
  /** An item is under 5 KiB however it is escaped, so a request stays under 16 MiB. */
  private static final int MAX_REQUEST_ITEMS = 2000;

  /** Items travel together only if their time limits are about the same. */
  private static final long TIMEOUT_STEP_MILLIS = 100;

  private record Key(ListApi<?, ?> api, Route route, Priority priority, long timeoutSteps) {}

  private final Loop loop;
  private final Map<Key, Attempt<?, ?>> filling = new HashMap<>();
  private List<Attempt<?, ?>> leaving = new ArrayList<>();

  private boolean gathering = true;

  Outbox(Loop loop) {
    this.loop = loop;
  }

  void stopGathering() {
    gathering = false;
  }

  Loop loop() {
    return loop;
  }

  <T, R> void post(
      ListApi<T, R> api,
      Route route,
      Priority priority,
      Duration timeout,
      List<Delivery.Item<T, R>> items) {
    var key = new Key(api, route, priority, Math.ceilDiv(timeout.toMillis(), TIMEOUT_STEP_MILLIS));
    // Gathered cash-outs stay a short list, so that none waits long for the others.
    int room = priority == Priority.INSTANT ? Priority.LONGEST_INSTANT_LIST : MAX_REQUEST_ITEMS;
    for (int from = 0; from < items.size(); from += MAX_REQUEST_ITEMS) {
      var piece = items.subList(from, Math.min(items.size(), from + MAX_REQUEST_ITEMS));
      @SuppressWarnings("unchecked") // Its key has this API.
      var attempt = (Attempt<T, R>) filling.get(key);
      if (attempt == null || !gathering || attempt.size() + piece.size() > room) {
        attempt = new Attempt<>(api, route, priority, timeout);
        filling.put(key, attempt);
        if (leaving.isEmpty()) {
          loop.execute(this::sendAll);
        }
        leaving.add(attempt);
      }
      attempt.add(piece);
    }
  }

  private void sendAll() {
    List<Attempt<?, ?>> all = leaving;
    leaving = new ArrayList<>();
    filling.clear();
    all.forEach(Attempt::send);
  }
}
