package org.tallyway.client.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.Patience;
import org.tallyway.client.log.Families;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;

/** Sends a list of items, and then those not yet final, until none is left or time is up. */
final class Delivery<T, R> {
  private static final long MAX_ATTEMPT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Even a last attempt gets long enough to be answered, rather than end in needless doubt. */
  private static final long MIN_ATTEMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_BACKOFF_MILLIS = 200;
  private static final long MAX_PAUSE_MILLIS = 2000;

  /** Pauses this long end on a common beat, so that many lists' holds return in one request. */
  private static final long LONG_PAUSE_MILLIS = 150;

  private static final long GATHERING_NANOS = Duration.ofMillis(25).toNanos();
  private static final String OVERLOADED = "overloaded";
  private static final String BEHIND =
      "An earlier item of its list that it is linked to has no final answer. Send both again.";

  /** One item, and what its attempts have come to so far. */
  static final class Item<T, R> {
    final Delivery<T, R> delivery;
    T value;
    private final int index;
    private boolean inDoubt;
    private int round;
    private int overloadsInARow;
    private @Nullable Family family;

    /** What to report if time runs out now. */
    private @Nullable Outcome<R> standing;

    private Item(Delivery<T, R> delivery, int index, T value) {
      this.delivery = delivery;
      this.index = index;
      this.value = value;
    }
  }

  private final Loop loop;
  private final Outbox outbox;
  private final ListApi<T, R> api;
  private final Priority priority;
  private final Progress<R> progress;
  private final long place;
  private final long beganAt;
  private final long deadline;

  /**
   * Since the last {@link #caughtUp}: the items to send again, and the shortest pause asked for.
   */
  private List<Item<T, R>> unsettled = new ArrayList<>(0);

  private long pauseMillis = MAX_PAUSE_MILLIS;

  /** And those that go straight back to their places in the queue. */
  private List<Item<T, R>> returning = new ArrayList<>(0);

  /** The first refusal of a whole request. Nothing is sent after it. */
  private Optional<Problem> refusal = Optional.empty();

  /** How many items have neither ended nor been stopped by that. */
  private int open;

  private boolean anyStopped;

  /** The items that are in a {@link Family}, by their places. */
  private final Map<Integer, Item<T, R>> linked = new HashMap<>(0);

  /** The families of which an item has ended since the last {@link #caughtUp}. */
  private final Set<Family> advanced = new LinkedHashSet<>(0);

  Delivery(
      Outbox outbox,
      ListApi<T, R> api,
      Priority priority,
      Duration patience,
      Progress<R> progress) {
    this.outbox = outbox;
    this.api = api;
    this.priority = priority;
    this.progress = progress;
    loop = outbox.loop();
    place = outbox.nextPlace();
    beganAt = loop.nanoTime();
    deadline = Patience.deadline(beganAt, patience);
  }

  ListApi<T, R> api() {
    return api;
  }

  /** Its place in line among its sender's calls. */
  long place() {
    return place;
  }

  long beganAt() {
    return beganAt;
  }

  boolean isRefused() {
    return refusal.isPresent();
  }

  /** The time limit of a request that leaves now. */
  Duration timeoutNow() {
    return timeoutWithin(deadline - loop.nanoTime());
  }

  static long backoffMillis(long failures) {
    return Math.min(MAX_BACKOFF_MILLIS, 5 * failures * failures);
  }

  static Duration timeoutWithin(long leftNanos) {
    return Duration.ofNanos(Math.clamp(leftNanos, MIN_ATTEMPT_NANOS, MAX_ATTEMPT_NANOS));
  }

  void start(List<T> values) {
    List<Item<T, R>> items = itemsOf(values);
    for (List<Integer> places : api.familiesIn(values)) {
      var family = new Family(places);
      for (int index : places) {
        items.get(index).family = family;
        linked.put(index, items.get(index));
      }
    }
    dispatch(
        items,
        new LinkedHashSet<>(0),
        (route, lot) -> {
          if (outbox.isFull(route, priority)) {
            loop.execute(() -> giveUp(lot, Outcome.NotSent.OVERLOADED));
          } else {
            enqueue(route, lot);
          }
        });
  }

  private List<Item<T, R>> itemsOf(List<T> values) {
    var items = new ArrayList<Item<T, R>>(values.size());
    for (T value : values) {
      items.add(new Item<>(this, items.size(), value));
    }
    open = items.size();
    return items;
  }

  private void send(List<Item<T, R>> items) {
    dispatch(
        items,
        new LinkedHashSet<>(0),
        (route, lot) -> {
          enqueue(route, lot);
          outbox.queueOf(route, priority).cameBack(lot.size());
        });
  }

  /**
   * Passes on these items, and what may now leave of these families. A family goes by one route,
   * and within one request.
   */
  private void dispatch(
      List<Item<T, R>> items, Set<Family> families, BiConsumer<Route, List<Item<T, R>>> to) {
    var byRoute = new LinkedHashMap<Route, List<Item<T, R>>>();
    for (Item<T, R> item : items) {
      if (item.family == null) {
        byRoute.computeIfAbsent(api.routeOf(item.value), _ -> new ArrayList<>()).add(item);
      } else {
        item.family.ready(item.index);
        families.add(item.family);
      }
    }
    var together = new LinkedHashMap<Route, List<List<Integer>>>(0);
    List<Item<T, R>> behind = new ArrayList<>(0);
    for (Family family : families) {
      if (family.isBroken()) {
        behind.addAll(linkedAt(family.takeAll()));
        continue;
      }
      List<Integer> leaving = family.take(RouteQueue.MAX_REQUEST_ITEMS);
      if (!leaving.isEmpty()) {
        Route route = api.routeOf(requireNonNull(linked.get(family.head())).value);
        together.computeIfAbsent(route, _ -> new ArrayList<>()).add(leaving);
      }
    }
    byRoute.forEach(to);
    together.forEach(
        (route, all) ->
            Families.inLots(all, RouteQueue.MAX_REQUEST_ITEMS)
                .forEach(lot -> to.accept(route, linkedAt(lot))));
    if (!behind.isEmpty()) {
      loop.execute(() -> giveUp(behind, BEHIND));
    }
  }

  private List<Item<T, R>> linkedAt(List<Integer> places) {
    return places.stream().map(index -> requireNonNull(linked.get(index))).toList();
  }

  /** It is out of the way of its family's later items, or if it is not settled, stops them. */
  private void leave(Item<T, R> item, boolean settled) {
    if (item.family != null) {
      item.family.ended(item.index);
      if (!settled) {
        item.family.breakOff();
      }
      advanced.add(item.family);
    }
  }

  /**
   * A last attempt has a moment to find room. Nothing leaves later than that, even after a pause of
   * the process, since whoever set the deadline may be counting on it.
   */
  private void enqueue(Route route, List<Item<T, R>> items) {
    long grace = Math.clamp(loop.nanoTime() - deadline + MIN_ATTEMPT_NANOS, 0, MIN_ATTEMPT_NANOS);
    outbox.queueOf(route, priority).add(this, items, deadline + grace);
  }

  /** These will not be sent, so each ends as it stands. */
  void giveUp(List<Item<T, R>> items, String why) {
    for (Item<T, R> item : items) {
      leave(item, false);
      if (refusal.isPresent()) {
        refuse(item, refusal.get());
      } else {
        end(item, requireNonNullElse(item.standing, new Outcome.NotSent<>(why)));
      }
    }
    caughtUp();
  }

  void end(Item<T, R> item, Outcome<R> outcome) {
    open--;
    leave(item, true);
    progress.ended(item.index, outcome);
  }

  /**
   * Says whether the item will be sent again. "Nothing was done" speaks for one attempt, so it
   * never replaces an earlier doubt.
   *
   * @param pausesAlone false if the delay is its whole lane's, so that it waits in the queue
   */
  boolean keep(Item<T, R> item, ListApi.Again again, Outcome<R> outcome, boolean pausesAlone) {
    if (again.mayHaveHappened() || !item.inDoubt) {
      item.standing = outcome;
    }
    item.inDoubt |= again.mayHaveHappened();
    if (again.byCaller() || !progress.keepsTrying(item.index, again.reason())) {
      leave(item, again.byCaller());
      end(item, requireNonNull(item.standing));
      return false;
    }
    item.overloadsInARow = again.reason().equals(OVERLOADED) ? item.overloadsInARow + 1 : 0;
    if (pausesAlone) {
      unsettled.add(item);
      pauseMillis = Math.min(pauseMillis, again.afterMillis());
    } else {
      returning.add(item);
    }
    progress.delayed(item.index, again.reason(), again.mayHaveHappened());
    return true;
  }

  void left(Item<T, R> item) {
    progress.left(item.index);
  }

  void taken() {
    progress.taken();
  }

  /** Its request was refused as a whole. That speaks for one attempt, so a doubt stands. */
  void refuse(Item<T, R> item, Problem problem) {
    refusal = refusal.or(() -> Optional.of(problem));
    leave(item, false);
    if (!item.inDoubt) {
      open--;
      anyStopped = true;
    } else if (item.standing instanceof Outcome.Unknown<R>(String why)) {
      end(item, new Outcome.Unknown<>(why + " A repeat was refused by " + problem.detail()));
    } else {
      end(item, requireNonNull(item.standing));
    }
  }

  /** All that has come of an answer so far has been dealt with. */
  void caughtUp() {
    if (!returning.isEmpty()) {
      List<Item<T, R>> items = returning;
      returning = new ArrayList<>(0);
      if (!endedIfLate(items)) {
        send(items);
      }
    }
    if (!unsettled.isEmpty()) {
      List<Item<T, R>> items = unsettled;
      long askedMillis = pauseMillis;
      unsettled = new ArrayList<>(0);
      pauseMillis = MAX_PAUSE_MILLIS;
      sendAgain(items, askedMillis);
    }
    if (!advanced.isEmpty()) {
      Set<Family> families = new LinkedHashSet<>(advanced);
      advanced.clear();
      dispatch(List.of(), families, this::enqueue);
    }
    if (open == 0 && anyStopped) {
      anyStopped = false;
      progress.rejected(refusal.orElseThrow());
    } else {
      progress.caughtUp();
    }
  }

  private void sendAgain(List<Item<T, R>> items, long askedMillis) {
    if (endedIfLate(items)) {
      return;
    }
    long round = Integer.MAX_VALUE;
    long earlierOverloads = Integer.MAX_VALUE;
    for (Item<T, R> item : items) {
      round = Math.min(round, item.round++);
      earlierOverloads = Math.clamp(item.overloadsInARow - 1, 0, earlierOverloads);
    }
    // Refusing costs a node too, so a backlog that kept coming back would leave it no time to work.
    long backoffMillis =
        Math.max(
            backoffMillis(round),
            Math.min(MAX_PAUSE_MILLIS, MAX_BACKOFF_MILLIS * earlierOverloads * earlierOverloads));
    long pauseNanos = Duration.ofMillis(Math.max(askedMillis, backoffMillis)).toNanos();
    if (askedMillis >= LONG_PAUSE_MILLIS) {
      pauseNanos += Math.floorMod(-(loop.nanoTime() + pauseNanos), GATHERING_NANOS);
    }
    pauseNanos = Math.min(pauseNanos, deadline - loop.nanoTime());
    loop.schedule(Duration.ofNanos(pauseNanos), () -> send(items));
  }

  private boolean endedIfLate(List<Item<T, R>> items) {
    boolean late = loop.nanoTime() - deadline >= 0;
    if (late) {
      for (Item<T, R> item : items) {
        leave(item, false);
        end(item, requireNonNull(item.standing));
      }
    }
    return late;
  }
}
