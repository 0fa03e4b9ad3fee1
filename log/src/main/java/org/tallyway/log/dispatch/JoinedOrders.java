package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;

/** Payouts of several calls that leave their batches, and go on as receipts on one trip. */
final class JoinedOrders implements Courier.Listener {
  private final List<Courier.Load> loads = new ArrayList<>();
  private final NavigableMap<Integer, PayoutOrder> byFirstLoad = new TreeMap<>();

  /** Takes over some positions of one batch. */
  void takeOver(List<FramePart> parts, BitSet positions, Loop loop) {
    for (FramePart part : parts) {
      if (!positions.get(part.first(), part.end()).isEmpty()) {
        byFirstLoad.put(loads.size(), part.handOn(positions, loop, loads));
      }
    }
  }

  List<Courier.Load> loads() {
    return loads;
  }

  @Override
  public void ended(int index, Delivered delivered) {
    var order = byFirstLoad.floorEntry(index);
    order.getValue().ended(index - order.getKey(), delivered);
  }

  @Override
  public void delayed(int index, PaymentOutcome soFar) {
    var order = byFirstLoad.floorEntry(index);
    order.getValue().delayed(index - order.getKey(), soFar);
  }

  @Override
  public void taken() {
    byFirstLoad.values().forEach(PayoutOrder::taken);
  }
}
