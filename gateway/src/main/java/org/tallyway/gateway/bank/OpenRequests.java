package org.tallyway.gateway.bank;

import org.tallyway.runtime.Loop;

/** The requests that a bank has not answered in full, and how long they have been out. */
final class OpenRequests {
  /** One request. */
  static final class Flight {
    private final long leftAt;
    private Flight older = this;
    private Flight newer = this;

    private Flight(long leftAt) {
      this.leftAt = leftAt;
    }
  }

  private final Loop loop;

  /** Closes the ring of those that are out: the next newer is the oldest. */
  private final Flight ends = new Flight(0);

  private int count;

  /** It may overflow, which does not harm the sum of their ages. */
  private long sumOfDepartures;

  OpenRequests(Loop loop) {
    this.loop = loop;
  }

  Flight leave() {
    var flight = new Flight(loop.nanoTime());
    flight.older = ends.older;
    flight.newer = ends;
    ends.older.newer = flight;
    ends.older = flight;
    count++;
    sumOfDepartures += flight.leftAt;
    return flight;
  }

  /** Gives how many nanoseconds it took. */
  long land(Flight flight) {
    flight.older.newer = flight.newer;
    flight.newer.older = flight.older;
    // Or one that has grown old would keep all later ones from being collected young.
    flight.older = flight;
    flight.newer = flight;
    count--;
    sumOfDepartures -= flight.leftAt;
    return loop.nanoTime() - flight.leftAt;
  }

  int count() {
    return count;
  }

  long oldestNanos() {
    return count == 0 ? 0 : loop.nanoTime() - ends.newer.leftAt;
  }

  long meanAgeNanos() {
    return count == 0 ? 0 : (count * loop.nanoTime() - sumOfDepartures) / count;
  }
}
