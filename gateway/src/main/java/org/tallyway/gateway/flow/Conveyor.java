package org.tallyway.gateway.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.runtime.Loop;

/**
 * Sends items off in batches of whatever has arrived: at the end of the loop's turn, or as soon as
 * an earlier batch returns. Its owner bounds the queue. Used on one loop.
 *
 * @param <T> an item
 */
public final class Conveyor<T> {
  /** Takes a batch away, and runs {@code returned} once, on the loop, when it is dealt with. */
  public interface Carrier<T> {
    void carry(List<T> batch, Runnable returned);
  }

  private final Loop loop;
  private final int batchLimit;
  private final int inFlightLimit;
  private final Carrier<T> carrier;
  private final ArrayDeque<T> queue = new ArrayDeque<>();
  private int inFlight;
  private boolean departureScheduled;

  public Conveyor(Loop loop, int batchLimit, int inFlightLimit, Carrier<T> carrier) {
    this.loop = loop;
    this.batchLimit = batchLimit;
    this.inFlightLimit = inFlightLimit;
    this.carrier = carrier;
  }

  public void add(T item) {
    queue.add(item);
    scheduleDeparture();
  }

  /** Whether a new item would have to wait for a batch to return. */
  public boolean isFull() {
    return inFlight >= inFlightLimit;
  }

  private void scheduleDeparture() {
    if (!departureScheduled && !queue.isEmpty() && !isFull()) {
      departureScheduled = true;
      loop.execute(this::depart);
    }
  }

  private void depart() {
    departureScheduled = false;
    while (!queue.isEmpty() && !isFull()) {
      var batch = new ArrayList<T>(Math.min(queue.size(), batchLimit));
      while (!queue.isEmpty() && batch.size() < batchLimit) {
        batch.add(queue.remove());
      }
      inFlight++;
      carrier.carry(batch, this::returned);
    }
  }

  private void returned() {
    inFlight--;
    scheduleDeparture();
  }
}
