package org.tallyway.ledger.store;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The slots of payouts that the log has stopped sending. A person may be paying those another way,
 * so a request of the log's that was held up somewhere must get no grant.
 */
public final class ParkedSlots {
  private final Map<Run, BitSet> runs = new HashMap<>();
  private final Set<Run> unwritten = new TreeSet<>();

  private final Keys kind;
  private final BiConsumer<SlotId, Boolean> ordered;

  /** For a set that no rollback needs to get back. */
  ParkedSlots(KeyValue store, Keys kind) {
    this(store, kind, (_, _) -> {});
  }

  /**
   * @param ordered told of each change that {@link #set} makes
   */
  ParkedSlots(KeyValue store, Keys kind, BiConsumer<SlotId, Boolean> ordered) {
    this.kind = kind;
    this.ordered = ordered;
    store.scan(
        kind.first(),
        kind.end(),
        (key, bits) -> {
          runs.put(
              Keys.runOf(key),
              Decoder.parse(bits, in -> BitSet.valueOf(in.bytes(Run.SLOTS / Byte.SIZE).array())));
          return true;
        });
  }

  public boolean has(SlotId slot) {
    BitSet parked = runs.isEmpty() ? null : runs.get(slot.run());
    return parked != null && parked.get(slot.offset());
  }

  public void set(SlotId slot, boolean parked) {
    if (has(slot) != parked) {
      ordered.accept(slot, parked);
      put(slot, parked);
    }
  }

  /**
   * The slot has ended. That is no order, and a copy that lacks the ending still needs the stop.
   */
  void ended(SlotId slot) {
    put(slot, false);
  }

  private void put(SlotId slot, boolean parked) {
    if (has(slot) != parked) {
      runs.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset(), parked);
      runs.computeIfPresent(slot.run(), (_, bits) -> bits.isEmpty() ? null : bits);
      unwritten.add(slot.run());
    }
  }

  void writeTo(Batch batch) {
    for (Run run : unwritten) {
      BitSet parked = runs.get(run);
      if (parked == null) {
        batch.delete(kind.of(run));
      } else {
        batch.put(
            kind.of(run), new Encoder().u8(Wire.VERSION).bytes(parked.toByteArray()).toArray());
      }
    }
    unwritten.clear();
  }
}
