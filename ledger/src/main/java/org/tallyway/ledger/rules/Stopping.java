package org.tallyway.ledger.rules;

import java.util.List;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.LastWords.Subject;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.payment.SlotId;

/** Applies the log's orders that stop its payouts, or let them go again. */
public record Stopping(ClaimStore store, Spending spending, Departing departing) {
  public void obey(SlotOrder.Kind kind, List<SlotId> slots) {
    store.lastWords().note(kind == SlotOrder.Kind.UNPARK ? Subject.RELEASE : Subject.STOP, slots);
    for (SlotId slot : slots) {
      switch (kind) {
        case PARK -> store.parked().set(slot, true);
        case UNPARK -> store.parked().set(slot, false);
        case TAKE_BACK -> departing.wantBack(slot);
      }
    }
  }

  /** Passes over each slot that a later order has turned the other way. Says if there was none. */
  public boolean obey(SlotOrder order) {
    Subject opposite = order.kind() == SlotOrder.Kind.UNPARK ? Subject.STOP : Subject.RELEASE;
    List<SlotId> open = store.lastWords().silentSince(order.seen(), opposite, order.slots());
    obey(order.kind(), open);
    return open.size() == order.slots().size();
  }

  /** A cancellation is final, so it is never too late. */
  public void recall(List<SlotId> slots) {
    store.lastWords().note(Subject.STOP, slots);
    slots.forEach(spending::recall);
  }
}
