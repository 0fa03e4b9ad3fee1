package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.tallyway.client.Patience;
import org.tallyway.log.link.BulkAllowance;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * Sends each signed batch to a gateway as one frame. Its payouts keep their room at the door until
 * they have left for their banks, so a payment side that falls behind slows the engine down.
 */
public final class Frames {
  /** A payment side that takes this long may be down, and that must not stop the logging. */
  private static final Duration LONGEST_HOLD = Duration.ofMillis(500);

  /** To a gateway, the ledger's leader, its quorum and a witness, and one to spare. */
  private static final int ROUND_TRIPS_OF_A_CLAIM = 5;

  /** Nearer than this, all of those fit in the stay that the door aims at. */
  private static final long FAR_NANOS = Duration.ofMillis(10).toNanos();

  private final PayoutWorld world;
  private final Courier courier;
  private final BulkAllowance allowance;
  private final AuditWait auditWait;
  private final SlowSteps slow;
  private volatile long progressAt;
  private volatile long lastTakingNanos;

  /** While nothing at all moves, frames hold no room. */
  private volatile boolean stalled;

  public Frames(PayoutWorld world, Courier courier, BulkAllowance allowance, SlowSteps slow) {
    this.slow = slow;
    this.world = world;
    this.courier = courier;
    this.allowance = allowance;
    auditWait = new AuditWait(courier, world.inHandLimit() / 4);
    progressAt = world.loop().nanoTime();
  }

  public Operator operator() {
    return world.operator();
  }

  /** Call it on the loop, with the batch's parts in order. */
  public void send(Loop loop, SignedBatch batch, List<FramePart> parts) {
    var toPay = new BitSet();
    var early = new BitSet();
    long now = loop.nanoTime();
    long longestWait = 0;
    for (FramePart part : parts) {
      toPay.set(part.first(), part.end());
      early.or(part.awaitingAudit());
      longestWait = Math.max(longestWait, now - part.began());
      part.startWaiting(loop);
    }
    slow.ended(SlowSteps.Stage.LOGGING, toPay.cardinality(), loop, now - longestWait);
    var urgency = parts.getFirst().isInstant() ? Courier.Urgency.INSTANT : Courier.Urgency.BULK;
    Duration timeLeft = world.rules().maxAge().minusNanos(longestWait);
    if (!auditWait.hasRoom()) {
      early.clear();
    }
    toPay.andNot(early);
    if (toPay.isEmpty()) {
      parts.forEach(part -> part.leaveDoor(true));
    } else {
      var trip = new Trip(loop, parts, toPay.cardinality());
      List<KeyedBody> bodies = new ArrayList<>(toPay.cardinality());
      parts.forEach(part -> part.addBodies(toPay, bodies));
      courier.carry(loop, Courier.Frame.of(batch, toPay, bodies), urgency, timeLeft, trip);
    }
    if (!early.isEmpty()) {
      auditWait.keep(loop, parts, early, urgency, Patience.deadline(now, timeLeft));
    }
  }

  /** A new leader's door would take a distant ledger for a queue, and nearly close for seconds. */
  private boolean takesOnlyItsDistance() {
    long distance = allowance.quorumDistance().toNanos();
    return distance >= FAR_NANOS && lastTakingNanos <= ROUND_TRIPS_OF_A_CLAIM * distance;
  }

  private final class Trip implements Courier.FrameListener {
    private final Loop loop;
    private final List<FramePart> parts;
    private final long sentAt;
    private final int payouts;
    private final Loop.Timer hold;
    private final boolean letGo;
    private boolean holding = true;

    /** The payouts that have not gone on by themselves. With none, the frame may have failed. */
    private int kept;

    Trip(Loop loop, List<FramePart> parts, int payouts) {
      this.loop = loop;
      this.parts = parts;
      kept = payouts;
      this.payouts = payouts;
      sentAt = loop.nanoTime();
      hold =
          loop.schedule(
              stalled ? Duration.ZERO : LONGEST_HOLD,
              () -> {
                stalled = progressAt - sentAt <= 0;
                leaveDoor(false);
              });
      letGo = parts.getFirst().isInstant() && takesOnlyItsDistance();
      if (letGo) {
        parts.forEach(part -> part.leaveDoor(true));
      }
    }

    @Override
    public void executed(BitSet positions) {
      noteProgress();
      for (FramePart part : parts) {
        part.tell(positions, PaymentOutcome.PAID);
      }
    }

    @Override
    public Courier.Rest leftOver(BitSet positions) {
      kept -= positions.cardinality();
      var orders = new JoinedOrders();
      orders.takeOver(parts, positions, loop);
      return new Courier.Rest(orders.loads(), orders);
    }

    @Override
    public void taken() {
      slow.ended(SlowSteps.Stage.REACHING_GATEWAY, payouts, loop, sentAt);
      if (parts.getFirst().isInstant()) {
        lastTakingNanos = loop.nanoTime() - sentAt;
      }
      if (!holding) {
        if (!letGo) {
          parts.forEach(FramePart::sayTaken);
        }
        return;
      }
      hold.cancel();
      noteProgress();
      // The last to join the round waited least for the pace, which bulk work does not change.
      FramePart last = parts.getLast();
      if (last.isInstant() && kept > 0) {
        allowance.noteWait(loop.nanoTime() - last.began());
      }
      leaveDoor(kept > 0);
    }

    private void noteProgress() {
      progressAt = loop.nanoTime();
      stalled = false;
    }

    private void leaveDoor(boolean taken) {
      holding = false;
      if (!letGo) {
        parts.forEach(part -> part.leaveDoor(taken));
      }
    }
  }
}
