package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.tallyway.runtime.Loop;

/**
 * Sends items off in batches of whatever has arrived: at the end of the loop's turn, or as soon as
 * an earlier batch returns. Its owner bounds the queue. Used on one loop.
 *
 * @param <T> an item
 */
public final class Conveyor<T> {
  private static final long SPACING_NANOS = Duration.ofMillis(2).toNanos();

  /** Takes a batch away, and runs {@code returned} once, on the loop, when it is dealt with. */
  public interface Carrier<T> {
    void carry(List<T> batch, Runnable returned);
  }

  private final Loop loop;
  private final ToIntFunction<T> weight;
  private final int batchLimit;
  private final int inFlightLimit;
  private final Carrier<T> carrier;
  private final ArrayDeque<T> queue = new ArrayDeque<>();
  private long queuedWeight;
  private int spacedLimit;
  private int fullLimit;
  private long spacingNanos = SPACING_NANOS;
  private long departedAt;
  private int inFlight;
  private Pace pace = Pace.none();
  private Loop.Timer paceTimer = () -> {};
  private boolean departureScheduled;
  private boolean awaitingSpace;

  /** On a short way a batch returns before a timer could pay for its wake-up. */
  private boolean farAway = true;

  /** A conveyor whose batches hold at most {@code batchLimit} items. */
  public Conveyor(Loop loop, int batchLimit, int inFlightLimit, Carrier<T> carrier) {
    this(loop, _ -> 1, batchLimit, inFlightLimit, carrier);
  }

  /** A conveyor whose batches take no further item once they weigh {@code batchLimit}. */
  public Conveyor(
      Loop loop, ToIntFunction<T> weight, int batchLimit, int inFlightLimit, Carrier<T> carrier) {
    this.weight = weight;
    this.loop = loop;
    this.batchLimit = batchLimit;
    this.inFlightLimit = inFlightLimit;
    this.carrier = carrier;
  }

  /**
   * Lets further batches leave evenly, and at least 2 ms apart, up to {@code limit} in flight.
   * Otherwise, over a long way, every item would wait for much of an earlier batch's trip.
   */
  public Conveyor<T> spacedUpTo(int limit) {
    spacedLimit = limit;
    return this;
  }

  /**
   * Lets full batches leave at once, up to {@code limit} in flight, so a backlog fills a long way.
   */
  public Conveyor<T> fullUpTo(int limit) {
    fullLimit = limit;
    return this;
  }

  /** Also holds light batches back until their instant. */
  public Conveyor<T> at(Pace wanted) {
    pace = wanted;
    pace.begin(loop.nanoTime());
    return this;
  }

  public void add(T item) {
    queue.add(item);
    queuedWeight += weight.applyAsInt(item);
    pace.arrived(loop.nanoTime());
    scheduleDeparture();
  }

  /** Takes back the items that have not left yet. */
  public List<T> takeQueued() {
    List<T> taken = List.copyOf(queue);
    queue.clear();
    queuedWeight = 0;
    return taken;
  }

  /** The weight of the items that have not left yet. */
  public long queuedWeight() {
    return queuedWeight;
  }

  private boolean isDue() {
    return pace.waitNanos(queuedWeight, loop.nanoTime()) <= 0;
  }

  private boolean mayLeave() {
    return inFlight < inFlightLimit
        || (inFlight < fullLimit && queuedWeight >= batchLimit)
        || (inFlight < spacedLimit && loop.nanoTime() - departedAt >= spacingNanos);
  }

  private void scheduleDeparture() {
    if (departureScheduled || queue.isEmpty()) {
      return;
    }
    paceTimer.cancel();
    long waitNanos = pace.waitNanos(queuedWeight, loop.nanoTime());
    if (waitNanos > 0) {
      paceTimer = loop.schedule(Duration.ofNanos(waitNanos), this::scheduleDeparture);
    } else if (mayLeave()) {
      departureScheduled = true;
      loop.execute(this::depart);
    } else if (farAway && !awaitingSpace && inFlight < spacedLimit && queuedWeight < batchLimit) {
      // A backlog is left to the returns, which tell how fast the far end really is.
      awaitingSpace = true;
      loop.schedule(
          Duration.ofNanos(spacingNanos - (loop.nanoTime() - departedAt)),
          () -> {
            awaitingSpace = false;
            scheduleDeparture();
          });
    }
  }

  private void depart() {
    departureScheduled = false;
    while (!queue.isEmpty() && isDue() && mayLeave()) {
      var batch = new ArrayList<T>(Math.min(queue.size(), batchLimit));
      long load = 0;
      while (!queue.isEmpty() && load < batchLimit) {
        batch.add(queue.remove());
        load += weight.applyAsInt(batch.getLast());
      }
      queuedWeight -= load;
      inFlight++;
      long now = loop.nanoTime();
      departedAt = now;
      pace.departed(load, now);
      carrier.carry(batch, () -> returned(now));
    }
    scheduleDeparture();
  }

  private void returned(long leftAt) {
    long tripNanos = loop.nanoTime() - leftAt;
    farAway = tripNanos > 2 * SPACING_NANOS;
    // Otherwise all would leave together, and later items wait a whole trip for one to return.
    spacingNanos = Math.max(SPACING_NANOS, tripNanos / Math.max(1, spacedLimit));
    inFlight--;
    scheduleDeparture();
  }
}
