package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;

/**
 * Decides when transfers leave for one bank, and in what company. Used on one loop.
 *
 * <p>A payment books room before it is claimed, so a backlog waits unclaimed. Requests are spaced
 * so that the places last until the first come back: a transfer then waits for a share of the
 * bank's time, and never for the whole of it. Instant and bulk transfers never share a request.
 *
 * @param <T> a transfer
 */
final class Outbound<T> {
  /** So many requests leave as soon as they can. Later ones are spaced, and so gather more. */
  private static final int UNSPACED_REQUESTS = 4;

  private static final long LEAST_GAP_NANOS = Duration.ofMillis(2).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** While requests are younger than this, their places will be free before a grant is too old. */
  private static final long BRISK_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each priority leaves one place in so many to the other. */
  private static final int RESERVE_SHARE = 4;

  /** Once this many have been woken in a turn, other work gets one. */
  private static final int WOKEN_IN_TURN = 256;

  /** What the desk knows of the bank. */
  interface Terms {
    Capacity capacity();

    /** Whether a transfer would wait long for the others in its request. */
    boolean waitsForSlowest();

    /** Whether nothing more should be claimed for now. */
    boolean isPaused();

    /** How many more requests would soon have turns under the bank's rate limit. */
    int turnsInSight(Priority priority);

    /** The rate limit, which may be infinite. */
    double requestsPerSecond();
  }

  private final class Lane {
    final Priority priority;
    final ArrayDeque<BooleanSupplier> waitingForRoom = new ArrayDeque<>();
    final ArrayDeque<T> queue = new ArrayDeque<>();
    int booked;
    int requests;
    long leftAt;

    Lane(Priority priority, long now) {
      this.priority = priority;
      leftAt = now;
    }

    Lane other() {
      return this == instant ? bulk : instant;
    }

    int places() {
      int all = terms.capacity().requests();
      return all - Math.max(other().requests, all > UNSPACED_REQUESTS ? all / RESERVE_SHARE : 0);
    }

    int free() {
      return Math.max(0, places() - requests);
    }

    /** How many more transfers may be booked. */
    long room() {
      long soon = openRequests.meanAgeNanos() < BRISK_NANOS ? Math.max(1, places()) : free();
      long requestsSoon = Math.min(soon, terms.turnsInSight(priority));
      return terms.isPaused() ? 0 : requestsSoon * terms.capacity().transfersInRequest() - booked;
    }

    boolean hasFullList() {
      return queue.size() >= terms.capacity().transfersInRequest();
    }

    /** A list that could grow does not wait in line for a turn behind others from this lane. */
    int mayLeave() {
      return requests == 0 || hasFullList()
          ? free()
          : Math.min(free(), terms.turnsInSight(priority));
    }

    /** Under a steady load, this keeps half of the places free for a burst or a slower spell. */
    long gapNanos(int mayLeave) {
      if (requests < UNSPACED_REQUESTS || hasFullList()) {
        return 0;
      }
      return Math.max(LEAST_GAP_NANOS, 2 * openRequests.meanAgeNanos() / mayLeave);
    }
  }

  private final Loop loop;
  private final Terms terms;
  private final ToIntFunction<T> longestList;
  private final Conveyor.Carrier<T> carrier;
  private final OpenRequests openRequests;
  private final Lane instant;
  private final Lane bulk;
  private boolean turnScheduled;
  private Loop.@Nullable Timer timer;
  private long timerDue;

  /**
   * @param longestList see {@link Bank#longestListWith}
   */
  Outbound(Loop loop, Terms terms, ToIntFunction<T> longestList, Conveyor.Carrier<T> carrier) {
    this.longestList = longestList;
    this.loop = loop;
    this.terms = terms;
    this.carrier = carrier;
    openRequests = new OpenRequests(loop);
    instant = new Lane(Priority.INSTANT, loop.nanoTime());
    bulk = new Lane(Priority.BULK, loop.nanoTime());
  }

  /** Books room for one transfer, if there is any. It must then be added or unbooked. */
  boolean book(Priority priority, boolean hasWaited) {
    Lane lane = lane(priority);
    boolean room = (hasWaited || lane.waitingForRoom.isEmpty()) && lane.room() > 0;
    lane.booked += room ? 1 : 0;
    return room;
  }

  void unbook(Priority priority) {
    lane(priority).booked--;
    review();
  }

  /** Asks {@code wake}, in its turn, until it says that it waits no longer. */
  void awaitRoom(Priority priority, BooleanSupplier wake) {
    lane(priority).waitingForRoom.add(wake);
    pause(LONGEST_PAUSE_NANOS);
  }

  /** How many more transfers could be booked, if none waited. */
  long room(Priority priority) {
    return Math.max(0, lane(priority).room());
  }

  int waitingForRoom(Priority priority) {
    return lane(priority).waitingForRoom.size();
  }

  /** About how many transfers the bank takes in a second, by its limit and by how it answers. */
  double transfersPerSecond(Priority priority) {
    double byPlaces = lane(priority).places() * 1e9 / (2 * openRequests.meanAgeNanos() + 1);
    return Math.min(byPlaces, terms.requestsPerSecond()) * terms.capacity().transfersInRequest();
  }

  void add(Priority priority, T transfer) {
    lane(priority).queue.add(transfer);
    review();
  }

  /** Takes back the transfers that have not left. */
  List<T> takeQueued() {
    var taken = new ArrayList<T>();
    for (Lane lane : List.of(instant, bulk)) {
      taken.addAll(lane.queue);
      lane.booked -= lane.queue.size();
      lane.queue.clear();
    }
    return taken;
  }

  /** Looks at what can go, at the end of the loop's turn. */
  void review() {
    if (!turnScheduled && (hasWork(instant) || hasWork(bulk))) {
      turnScheduled = true;
      loop.execute(this::turn);
    }
  }

  private boolean hasWork(Lane lane) {
    return !lane.queue.isEmpty() || !lane.waitingForRoom.isEmpty();
  }

  private Lane lane(Priority priority) {
    return priority == Priority.INSTANT ? instant : bulk;
  }

  private void turn() {
    turnScheduled = false;
    // With too few places for a reserve, bulk has the next one whenever it has none.
    boolean bulkFirst = bulk.requests == 0 && instant.leftAt - bulk.leftAt > 0;
    Lane first = bulkFirst ? bulk : instant;
    depart(first);
    depart(first.other());
    wake(instant);
    wake(bulk);
  }

  private void depart(Lane lane) {
    while (!lane.queue.isEmpty() && lane.free() > 0) {
      int mayLeave = lane.mayLeave();
      if (mayLeave == 0) {
        pause(LONGEST_PAUSE_NANOS);
        return;
      }
      long early = lane.gapNanos(mayLeave) - (loop.nanoTime() - lane.leftAt);
      int spare =
          terms.waitsForSlowest() ? Math.min(lane.places() / 2 - lane.requests, mayLeave / 2) : 0;
      if (spare <= 0 && early > 0) {
        pause(early);
        return;
      }
      int share = Math.ceilDiv(lane.queue.size(), Math.max(1, spare));
      send(lane, Math.min(share, terms.capacity().transfersInRequest()));
    }
  }

  private void send(Lane lane, int most) {
    int longest = longestList.applyAsInt(lane.queue.element());
    int count = Math.min(most, longest);
    var list = new ArrayList<T>(count);
    do {
      list.add(lane.queue.remove());
    } while (list.size() < count && longestList.applyAsInt(lane.queue.element()) == longest);
    lane.booked -= list.size();
    lane.requests++;
    lane.leftAt = loop.nanoTime();
    OpenRequests.Flight flight = openRequests.leave();
    carrier.carry(
        list,
        () -> {
          openRequests.land(flight);
          lane.requests--;
          review();
        });
  }

  private void wake(Lane lane) {
    for (int woken = 0; !lane.waitingForRoom.isEmpty(); woken++) {
      if (woken == WOKEN_IN_TURN) {
        pause(0);
        return;
      }
      if (!lane.waitingForRoom.element().getAsBoolean()) {
        pause(LONGEST_PAUSE_NANOS);
        return;
      }
      lane.waitingForRoom.remove();
    }
  }

  private void pause(long nanos) {
    long wait = Math.min(nanos, LONGEST_PAUSE_NANOS);
    long due = loop.nanoTime() + wait;
    if (timer == null || timerDue - due > LEAST_GAP_NANOS) {
      if (timer != null) {
        timer.cancel();
      }
      timerDue = due;
      timer =
          loop.schedule(
              Duration.ofNanos(wait),
              () -> {
                timer = null;
                review();
              });
    }
  }
}
