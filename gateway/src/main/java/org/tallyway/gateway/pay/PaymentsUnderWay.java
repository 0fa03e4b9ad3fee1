package org.tallyway.gateway.pay;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.client.payout.Priority;

/**
 * How many payments a gateway has under way, on all its loops. Loops that ask at once may each
 * overshoot a limit by one list. Any thread may use it.
 */
public final class PaymentsUnderWay {
  private final int limit;
  private final AtomicInteger instant = new AtomicInteger();
  private final AtomicInteger bulk = new AtomicInteger();
  private final AtomicInteger queuedBulk = new AtomicInteger();
  private final Map<String, AtomicInteger> byBank = new ConcurrentHashMap<>();

  public PaymentsUnderWay(int limit) {
    this.limit = limit;
  }

  /** Bulk payments that wait to be checked are left out. */
  public int size() {
    return instant.get() + bulk.get();
  }

  /**
   * Takes a list in, if there is room. A bulk one only joins the queue, whatever its length, so
   * that short ones cannot keep it out.
   */
  boolean admit(Priority priority, int count) {
    boolean room =
        priority == Priority.INSTANT ? size() + count <= limit : queuedBulk.get() < limit / 2;
    if (room) {
      (priority == Priority.INSTANT ? instant : queuedBulk).addAndGet(count);
    }
    return room;
  }

  /** Bulk leaves a quarter of the room to instant payments, and may always have an eighth. */
  int roomForBulk() {
    return Math.max(limit - limit / 4 - size(), limit / 8 - bulk.get());
  }

  void startBulk(int count) {
    queuedBulk.addAndGet(-count);
    bulk.addAndGet(count);
  }

  void finished(Priority priority) {
    (priority == Priority.INSTANT ? instant : bulk).decrementAndGet();
  }

  /** The count of a served bank's payments. */
  AtomicInteger at(String bank) {
    return byBank.computeIfAbsent(bank, _ -> new AtomicInteger());
  }

  /** Whether so many payments to one slow bank would soon leave no room for the others'. */
  boolean isTooManyForOneBank(int count, Priority priority) {
    return count >= (priority == Priority.BULK ? limit / 2 : limit / 2 + limit / 8);
  }
}
