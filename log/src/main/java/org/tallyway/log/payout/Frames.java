package org.tallyway.log.payout;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.log.issue.BulkAllowance;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;

/**
 * Sends each signed batch to a gateway as one frame. Its payouts keep their room at the door until
 * they have left for their banks, so a payment side that falls behind slows the engine down.
 */
final class Frames {
  /** A payment side that takes this long may be down, and that must not stop the logging. */
  private static final Duration LONGEST_HOLD = Duration.ofMillis(500);

  private final PayoutWorld world;
  private final Courier courier;
  private final BulkAllowance allowance;
  private volatile long progressAt;

  /** While nothing at all moves, frames hold no room. */
  private volatile boolean stalled;

  Frames(PayoutWorld world, Courier courier, BulkAllowance allowance) {
    this.world = world;
    this.courier = courier;
    this.allowance = allowance;
    progressAt = world.loop().nanoTime();
  }

  Operator operator() {
    return world.operator();
  }

  boolean canSign(LeafBatch batch) {
    return batch.header(world.operator()).isPresent();
  }

  /** Call it on the loop, for a batch that this node can sign, with its parts in order. */
  void send(Loop loop, LeafBatch batch, List<FramePart> parts) {
    Signed<BatchHeader> header = batch.header(world.operator()).orElseThrow();
    var frame = new BatchFrame.Writer(header);
    var positions = new BitSet(batch.size());
    long now = loop.nanoTime();
    long longestWait = 0;
    int position = 0;
    for (FramePart part : parts) {
      for (; position < part.first(); position++) {
        frame.skip(batch.leaf(position).hash());
      }
      for (; position < part.end(); position++) {
        frame.pay(batch.leaf(position), part.body(position));
      }
      positions.set(part.first(), part.end());
      longestWait = Math.max(longestWait, now - part.began());
      part.startWaiting(loop);
    }
    for (; position < batch.size(); position++) {
      frame.skip(batch.leaf(position).hash());
    }
    courier.carry(
        loop,
        new Courier.Frame(header.message(), Bytes.wrap(frame.toBytes()), positions),
        parts.getFirst().isInstant() ? Courier.Urgency.INSTANT : Courier.Urgency.BULK,
        world.rules().maxAge().minusNanos(longestWait),
        new Trip(loop, parts));
  }

  private final class Trip implements Courier.FrameListener {
    private final Loop loop;
    private final List<FramePart> parts;
    private final long sentAt;
    private final Loop.Timer hold;
    private boolean holding = true;

    /** The payouts that have not gone on by themselves. With none, the frame may have failed. */
    private int kept;

    Trip(Loop loop, List<FramePart> parts) {
      this.loop = loop;
      this.parts = parts;
      parts.forEach(part -> kept += part.end() - part.first());
      sentAt = loop.nanoTime();
      hold =
          loop.schedule(
              stalled ? Duration.ZERO : LONGEST_HOLD,
              () -> {
                stalled = progressAt - sentAt <= 0;
                leaveDoor(false);
              });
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
      List<Courier.Load> loads = new ArrayList<>();
      NavigableMap<Integer, PayoutOrder> orders = new TreeMap<>();
      for (FramePart part : parts) {
        if (!positions.get(part.first(), part.end()).isEmpty()) {
          orders.put(loads.size(), part.handOn(positions, loop, loads));
        }
      }
      return new Courier.Rest(loads, new Orders(orders));
    }

    @Override
    public void taken() {
      if (!holding) {
        parts.forEach(FramePart::sayTaken);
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
      parts.forEach(part -> part.leaveDoor(taken));
    }
  }

  /** Several calls' orders on one trip, by the index of the first load of each. */
  private record Orders(NavigableMap<Integer, PayoutOrder> byFirst) implements Courier.Listener {
    @Override
    public void ended(int index, Delivered delivered) {
      var order = byFirst.floorEntry(index);
      order.getValue().ended(index - order.getKey(), delivered);
    }

    @Override
    public void delayed(int index, PaymentOutcome soFar) {
      var order = byFirst.floorEntry(index);
      order.getValue().delayed(index - order.getKey(), soFar);
    }

    @Override
    public void taken() {
      byFirst.values().forEach(PayoutOrder::taken);
    }
  }
}
