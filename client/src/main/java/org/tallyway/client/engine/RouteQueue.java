package org.tallyway.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;

/**
 * The one place where items wait for a lane. They leave oldest first, and a repeat keeps the place
 * of its first try, so the longest wait is a fault's length and not the time to drain its backlog.
 * A request gets its node and its time limit only as it leaves, which is when the leader's
 * connection has room. What leaves together shares a request, and nothing waits for company.
 *
 * <p>Items for gateways only pass through. See journal/one-queue-at-the-engine.md.
 */
final class RouteQueue {
  /** An item is under 5 KiB however it is escaped, so a request stays under 16 MiB. */
  static final int MAX_REQUEST_ITEMS = 2000;

  /** Items travel together only if their time limits are about the same. */
  private static final long TIMEOUT_STEP_MILLIS = 100;

  /** While nothing may leave, this often it ends what has waited too long, and tries again. */
  private static final Duration REVIEW = Duration.ofMillis(100);

  /** After a pause, one request leaves, and then twice as many at each step. */
  private static final Duration RAMP_STEP = Duration.ofMillis(25);

  /** Cash-outs that have not all left for this long are a backlog, to which files must give way. */
  private static final long BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** Items of one call that travel together. */
  private record Part<T, R>(
      Delivery<T, R> delivery, List<Delivery.Item<T, R>> items, long serial, long expiresAt) {
    void giveUp(String why) {
      delivery.giveUp(items, why);
    }
  }

  private record Company(ListApi<?, ?> api, long timeoutSteps) {}

  private final Outbox outbox;
  private final Loop loop;
  private final Route route;
  private final Priority priority;
  private final Runnable emptied;
  private final Runnable wake = this::wake;
  private final PriorityQueue<Part<?, ?>> parts =
      new PriorityQueue<>(
          Comparator.<Part<?, ?>>comparingLong(part -> part.delivery().place())
              .thenComparingLong(Part::serial));
  private final Overload overload;
  private int items;
  private long serial;
  private long firstExpiry;
  private long lastEmptyAt;
  private boolean waking;
  private boolean reviewing;
  private boolean pushedBack;

  /** How many requests may leave in this step of a ramp, and how many of those are left. */
  private int burst = UNLIMITED;

  private int burstLeft = UNLIMITED;
  private int pausesInARow;
  private Loop.Timer nextStep = () -> {};

  RouteQueue(Outbox outbox, Route route, Priority priority, Runnable emptied) {
    this.outbox = outbox;
    this.route = route;
    this.priority = priority;
    this.emptied = emptied;
    loop = outbox.loop();
    overload = new Overload(loop.nanoTime());
  }

  int items() {
    return items;
  }

  /** See {@link Overload}. */
  boolean refusesAsOverloaded() {
    return !parts.isEmpty() && overload.refuses(items);
  }

  /** These items have been out, and have been added again. */
  void cameBack(int count) {
    overload.cameBack(count);
  }

  long pushedBackNanos() {
    return pushedBack && !parts.isEmpty()
        ? loop.nanoTime() - parts.element().delivery().beganAt()
        : 0;
  }

  <T, R> void add(Delivery<T, R> delivery, List<Delivery.Item<T, R>> more, long expiresAt) {
    if (parts.isEmpty()) {
      lastEmptyAt = loop.nanoTime();
      overload.begin(lastEmptyAt);
    }
    if (parts.isEmpty() || expiresAt - firstExpiry < 0) {
      firstExpiry = expiresAt;
    }
    for (int from = 0; from < more.size(); from += MAX_REQUEST_ITEMS) {
      var piece = more.subList(from, Math.min(more.size(), from + MAX_REQUEST_ITEMS));
      parts.add(new Part<>(delivery, piece, serial++, expiresAt));
    }
    items += more.size();
    wake();
  }

  /**
   * The lane has turned a whole request away. Everything waits, so that nothing overtakes what was
   * refused, and refusing a backlog again and again does not keep the lane from its work.
   */
  void pause(long askedMillis) {
    if (burst > 0) {
      burst = 0;
      burstLeft = 0;
      long millis = Math.max(askedMillis, Delivery.backoffMillis(pausesInARow++));
      nextStep.cancel();
      nextStep = loop.schedule(Duration.ofMillis(millis), this::step);
    }
  }

  /** The lane has ended an item. */
  void progressed() {
    pausesInARow = 0;
  }

  /** A leader has been found, of whom earlier refusals say nothing. */
  void resume() {
    nextStep.cancel();
    burst = UNLIMITED;
    burstLeft = UNLIMITED;
    wake();
  }

  private void step() {
    if (burst > items) {
      resume();
    } else {
      burst = Math.max(1, 2 * burst);
      burstLeft = burst;
      nextStep = loop.schedule(RAMP_STEP, this::step);
      wake();
    }
  }

  private void wake() {
    if (!waking && !parts.isEmpty()) {
      waking = true;
      loop.execute(this::sendWhatMayLeave);
    }
  }

  private void sendWhatMayLeave() {
    waking = false;
    if (!parts.isEmpty()) {
      reviewLater();
    }
    while (!parts.isEmpty()) {
      if (route.awaitsLeader()) {
        pushedBack = false;
        return;
      }
      Server server = route.pick();
      pushedBack = burstLeft == 0 || (route.isLane() && server.isBackedUp(priority, wake));
      if (pushedBack) {
        return;
      }
      burstLeft -= burst == UNLIMITED ? 0 : 1;
      boolean backlog =
          priority == Priority.INSTANT && loop.nanoTime() - lastEmptyAt >= BACKLOG_NANOS;
      takeOldest().forEach(attempt -> attempt.send(server, backlog));
    }
    emptied.run();
  }

  /** Gathered cash-outs stay a short list, so that none waits long for the others. */
  private List<Attempt<?, ?>> takeOldest() {
    int most = priority == Priority.INSTANT ? Priority.LONGEST_INSTANT_LIST : MAX_REQUEST_ITEMS;
    int room = Math.min(most, outbox.mostGathered());
    Map<Company, Attempt<?, ?>> byCompany = new HashMap<>();
    List<Attempt<?, ?>> attempts = new ArrayList<>(1);
    long now = loop.nanoTime();
    do {
      Part<?, ?> part = parts.remove();
      items -= part.items().size();
      if (now - part.expiresAt() > 0) {
        part.giveUp(whyItWaits());
      } else if (part.delivery().isRefused()) {
        part.giveUp("");
      } else {
        room -= part.items().size();
        overload.left(part.items().size());
        board(part, byCompany, attempts);
      }
    } while (!parts.isEmpty() && parts.element().items().size() <= room);
    return attempts;
  }

  private <T, R> void board(
      Part<T, R> part, Map<Company, Attempt<?, ?>> byCompany, List<Attempt<?, ?>> attempts) {
    ListApi<T, R> api = part.delivery().api();
    Duration timeout = part.delivery().timeoutNow();
    var company = new Company(api, Math.ceilDiv(timeout.toMillis(), TIMEOUT_STEP_MILLIS));
    @SuppressWarnings("unchecked") // Its company has this API.
    var attempt = (Attempt<T, R>) byCompany.get(company);
    if (attempt == null) {
      attempt = new Attempt<>(outbox, api, route, priority, timeout);
      byCompany.put(company, attempt);
      attempts.add(attempt);
    }
    attempt.add(part.items());
  }

  private void reviewLater() {
    if (!reviewing && route.isLane()) {
      reviewing = true;
      loop.schedule(REVIEW, this::review);
    }
  }

  private void review() {
    reviewing = false;
    wake();
    long now = loop.nanoTime();
    overload.review(items, now);
    if (parts.isEmpty() || now - firstExpiry <= 0) {
      return;
    }
    List<Part<?, ?>> expired = parts.stream().filter(part -> now - part.expiresAt() > 0).toList();
    parts.removeIf(part -> now - part.expiresAt() > 0);
    items -= expired.stream().mapToInt(part -> part.items().size()).sum();
    firstExpiry = now + parts.stream().mapToLong(part -> part.expiresAt() - now).min().orElse(0);
    String why = whyItWaits();
    expired.forEach(part -> part.giveUp(why));
  }

  private String whyItWaits() {
    return route.awaitsLeader()
        ? "No node of its lane could be found to lead in time."
        : "Its time ran out before a node had room for it.";
  }
}
