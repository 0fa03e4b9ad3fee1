package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayDeque;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;

/**
 * Shares a loop's time for checking receipts among the lists that have come. Instant lists go
 * first. Bulk ones wait for room in the gateway's hand, so their senders are slowed before they are
 * refused. Used on one loop.
 */
final class ReceiptCheckQueue {
  /** About 2 ms of checking, after which the loop reads its input. */
  private static final int LONG_TURN = 256;

  /** For bulk, on a loop that has lately had an instant payment. */
  private static final int SHORT_TURN = 32;

  private static final long LATELY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration ROOM_REVIEW = Duration.ofMillis(5);

  /** With a bank's 20 s, this is as long as a client waits for an answer. */
  private static final long QUEUE_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A list whose receipts are started in turns. */
  interface Work {
    int unstarted();

    void startSome(int count);

    /** Ends the unstarted ones, for which there is no room. */
    void refuseRest();
  }

  private record Queued(Work work, long since) {}

  private final Loop loop;
  private final PaymentsUnderWay paymentsUnderWay;
  private final ArrayDeque<Work> instant = new ArrayDeque<>();
  private final ArrayDeque<Queued> bulk = new ArrayDeque<>();
  private long instantAt;
  private boolean scheduled;

  ReceiptCheckQueue(Loop loop, PaymentsUnderWay paymentsUnderWay) {
    this.loop = loop;
    this.paymentsUnderWay = paymentsUnderWay;
    instantAt = loop.nanoTime() - LATELY_NANOS;
  }

  /** Takes a list that the hand has admitted. */
  void take(Priority priority, Work work) {
    if (priority == Priority.INSTANT) {
      instantAt = loop.nanoTime();
      checkInstant(work);
    } else {
      bulk.add(new Queued(work, loop.nanoTime()));
    }
    schedule();
  }

  boolean isIdle() {
    return instant.isEmpty() && bulk.isEmpty();
  }

  /** A long list goes to the back after each turn, so that short ones pass it. */
  private void checkInstant(Work work) {
    work.startSome(Math.min(work.unstarted(), LONG_TURN));
    if (work.unstarted() > 0) {
      instant.add(work);
    }
  }

  private void schedule() {
    if (!scheduled && !isIdle()) {
      scheduled = true;
      // A timer, since a loop runs all its queued tasks before it reads any input.
      boolean blocked = instant.isEmpty() && paymentsUnderWay.roomForBulk() <= 0;
      loop.schedule(blocked ? ROOM_REVIEW : Duration.ZERO, this::turn);
    }
  }

  private void turn() {
    scheduled = false;
    if (!instant.isEmpty()) {
      instantAt = loop.nanoTime();
      checkInstant(instant.remove());
    }
    checkBulk(loop.nanoTime() - instantAt < LATELY_NANOS ? SHORT_TURN : LONG_TURN);
    schedule();
  }

  private void checkBulk(int turn) {
    int left = turn;
    while (left > 0 && !bulk.isEmpty()) {
      Work work = bulk.element().work();
      int room = paymentsUnderWay.roomForBulk();
      boolean late = loop.nanoTime() - bulk.element().since() > QUEUE_PATIENCE_NANOS;
      if (room <= 0 && !late) {
        return;
      }
      int count = room <= 0 ? work.unstarted() : Math.min(work.unstarted(), Math.min(left, room));
      paymentsUnderWay.startBulk(count);
      left -= count;
      if (room <= 0) {
        work.refuseRest();
      } else {
        work.startSome(count);
      }
      if (work.unstarted() == 0) {
        bulk.remove();
      }
    }
  }
}
