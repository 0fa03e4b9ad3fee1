package org.tallyway.ledger.store;

import java.util.Map;
import java.util.TreeMap;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** Why banks rejected payments, in their own words. */
public final class Rejections {
  private final KeyValue store;
  private final Map<SlotId, Grounds> unwritten = new TreeMap<>();

  Rejections(KeyValue store) {
    this.store = store;
  }

  public Grounds of(SlotId slot) {
    Grounds fresh = unwritten.get(slot);
    if (fresh != null) {
      return fresh;
    }
    byte[] stored = store.get(keyOf(slot));
    return stored == null ? Grounds.of(slot, "", "") : Decoder.parse(stored, Grounds::decodeStored);
  }

  public void keep(Grounds grounds) {
    unwritten.put(grounds.slot(), grounds);
  }

  void writeTo(Batch batch) {
    unwritten.forEach(
        (slot, grounds) -> batch.put(keyOf(slot), LedgerWire.GROUNDS.encode(grounds)));
    unwritten.clear();
  }

  private static byte[] keyOf(SlotId slot) {
    return Keys.EXPLANATION.of(slot.lane(), slot.slot());
  }
}
