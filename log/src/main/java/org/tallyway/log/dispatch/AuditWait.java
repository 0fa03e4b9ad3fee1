package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;

/**
 * Keeps new holds and claw-backs until their window has probably been vouched for, and then sends
 * many together, so that they share a proof and a claim. It only saves work: a gateway still turns
 * away any that come too early (journal/plain-payouts.md).
 */
final class AuditWait {
  /** A window is filled for a second, and is then sealed and audited. */
  private static final long WAIT_NANOS = Duration.ofMillis(1500).toNanos();

  /** A whole window's holds at once would delay the cash-outs around them. */
  private static final long GATHERING_NANOS = Duration.ofMillis(125).toNanos();

  private record Departure(Loop loop, Courier.Urgency urgency, long at) {}

  /** {@code expiresAt} is when the first of them reaches its age limit. */
  private static final class Lot {
    final JoinedOrders orders = new JoinedOrders();
    long expiresAt;

    Lot(long expiresAt) {
      this.expiresAt = expiresAt;
    }
  }

  private final Courier courier;
  private final int limit;
  private final Map<Departure, Lot> lots = new ConcurrentHashMap<>();
  private final AtomicInteger waiting = new AtomicInteger();

  AuditWait(Courier courier, int limit) {
    this.courier = courier;
    this.limit = limit;
  }

  boolean hasRoom() {
    return waiting.get() < limit;
  }

  /** Call it on the loop. None of the positions may be sent after {@code expiresAt}. */
  void keep(
      Loop loop, List<FramePart> parts, BitSet positions, Courier.Urgency urgency, long expiresAt) {
    long now = loop.nanoTime();
    long pause = WAIT_NANOS + Math.floorMod(-(now + WAIT_NANOS), GATHERING_NANOS);
    var departure = new Departure(loop, urgency, now + pause);
    Lot lot = lots.computeIfAbsent(departure, _ -> new Lot(expiresAt));
    int earlier = lot.orders.loads().size();
    if (earlier == 0) {
      loop.schedule(Duration.ofNanos(pause), () -> send(departure));
    }
    lot.expiresAt = expiresAt - lot.expiresAt < 0 ? expiresAt : lot.expiresAt;
    lot.orders.takeOver(parts, positions, loop);
    waiting.addAndGet(positions.cardinality());
    for (int load = earlier; load < lot.orders.loads().size(); load++) {
      lot.orders.delayed(load, PaymentOutcome.NOT_SENT);
    }
  }

  private void send(Departure departure) {
    Lot lot = Objects.requireNonNull(lots.remove(departure));
    Loop loop = departure.loop();
    waiting.addAndGet(-lot.orders.loads().size());
    for (int load = 0; load < lot.orders.loads().size(); load++) {
      lot.orders.delayed(load, PaymentOutcome.AT_BANK);
    }
    courier.carry(
        loop,
        lot.orders.loads(),
        departure.urgency(),
        Duration.ofNanos(lot.expiresAt - loop.nanoTime()),
        lot.orders);
  }
}
