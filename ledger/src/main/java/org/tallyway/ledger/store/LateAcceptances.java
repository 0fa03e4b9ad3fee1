package org.tallyway.ledger.store;

import java.util.Collections;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The slots with an attempt that its bank has accepted after it was called unpaid, until the bank
 * settles it or a person rules.
 */
public final class LateAcceptances {
  private final NavigableSet<SlotId> slots = new TreeSet<>();
  private final Set<SlotId> unwritten = new TreeSet<>();

  LateAcceptances(KeyValue store) {
    store.scan(
        Keys.LATE_ACCEPTANCE.first(),
        Keys.LATE_ACCEPTANCE.end(),
        (_, stored) -> slots.add(Decoder.parse(stored, SlotId::decode)));
  }

  public boolean has(SlotId slot) {
    return slots.contains(slot);
  }

  public NavigableSet<SlotId> all() {
    return Collections.unmodifiableNavigableSet(slots);
  }

  public void set(SlotId slot, boolean accepted) {
    if (accepted ? slots.add(slot) : slots.remove(slot)) {
      unwritten.add(slot);
    }
  }

  void writeTo(Batch batch) {
    for (SlotId slot : unwritten) {
      byte[] key = Keys.LATE_ACCEPTANCE.of(slot.lane(), slot.slot());
      if (has(slot)) {
        batch.put(key, new Encoder().u8(Wire.VERSION).put(slot).toArray());
      } else {
        batch.delete(key);
      }
    }
    unwritten.clear();
  }
}
