package org.tallyway.ledger.store;

import java.util.Collections;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The payments of which a bank lists a return that may be new, or may be one that was undone. It is
 * not recorded, since whoever reads "returned" pays anew. A person asks the bank.
 */
final class UnsureReturns {
  private final NavigableSet<SlotId> slots = new TreeSet<>();
  private final Set<SlotId> unwritten = new TreeSet<>();

  UnsureReturns(KeyValue store) {
    store.scan(
        Keys.UNSURE_RETURN.first(),
        Keys.UNSURE_RETURN.end(),
        (key, _) -> {
          slots.add(Keys.slotOf(key));
          return true;
        });
  }

  NavigableSet<SlotId> all() {
    return Collections.unmodifiableNavigableSet(slots);
  }

  void set(SlotId slot, boolean unsure) {
    if (unsure ? slots.add(slot) : slots.remove(slot)) {
      unwritten.add(slot);
    }
  }

  void writeTo(Batch batch) {
    for (SlotId slot : unwritten) {
      byte[] key = Keys.UNSURE_RETURN.of(slot.lane(), slot.slot());
      if (slots.contains(slot)) {
        batch.put(key, new Encoder().u8(Wire.VERSION).toArray());
      } else {
        batch.delete(key);
      }
    }
    unwritten.clear();
  }
}
