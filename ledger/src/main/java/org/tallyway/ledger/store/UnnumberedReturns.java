package org.tallyway.ledger.store;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The returns that release 0.2.0 recorded, as a bit for each slot. Replicas are upgraded at
 * different points of their log, so these wait here until a command gives all replicas the same
 * numbers for them.
 */
public final class UnnumberedReturns {
  private final Set<SlotId> slots = new TreeSet<>();
  private boolean unwritten;

  UnnumberedReturns(KeyValue store) {
    store.scan(
        Keys.UNNUMBERED_RETURNS.first(),
        Keys.UNNUMBERED_RETURNS.end(),
        (key, stored) -> {
          Decoder.parse(stored, in -> BitSet.valueOf(in.bytes(Run.SLOTS / Byte.SIZE).array()))
              .stream()
              .forEach(offset -> slots.add(Keys.runOf(key).slot(offset)));
          return true;
        });
  }

  public boolean isEmpty() {
    return slots.isEmpty();
  }

  boolean contains(SlotId slot) {
    return slots.contains(slot);
  }

  public void set(SlotId slot, boolean returned) {
    unwritten |= returned ? slots.add(slot) : slots.remove(slot);
  }

  List<SlotId> takeAll() {
    List<SlotId> all = List.copyOf(slots);
    unwritten |= !all.isEmpty();
    slots.clear();
    return all;
  }

  void writeTo(Batch batch) {
    if (!unwritten) {
      return;
    }
    unwritten = false;
    batch.deleteRange(Keys.UNNUMBERED_RETURNS.first(), Keys.UNNUMBERED_RETURNS.end());
    Map<Run, BitSet> runs = new TreeMap<>();
    slots.forEach(slot -> runs.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset()));
    runs.forEach(
        (run, offsets) ->
            batch.put(
                Keys.UNNUMBERED_RETURNS.of(run),
                new Encoder().u8(Wire.VERSION).bytes(offsets.toByteArray()).toArray()));
  }
}
