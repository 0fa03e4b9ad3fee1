package org.tallyway.ledger.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.LedgerRule;

/**
 * The barred slots that nobody has presented, and that the log waits for. It is not replicated,
 * since the log names them again every few seconds.
 */
final class AwaitedRulings {
  private final ClaimStore store;
  private final NavigableMap<Run, BitSet> runs = new TreeMap<>();

  AwaitedRulings(ClaimStore store) {
    this.store = store;
  }

  /** Passes over any other slot. */
  void add(SlotId slot) {
    if (needsRuling(slot)) {
      runs.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset());
    }
  }

  /** In order. It forgets those that it finds presented or ruled on. */
  List<SlotId> from(SlotId first, int limit) {
    List<SlotId> found = new ArrayList<>();
    for (Map.Entry<Run, BitSet> run : runs.tailMap(first.run()).entrySet()) {
      BitSet offsets = run.getValue();
      int at = offsets.nextSetBit(run.getKey().equals(first.run()) ? first.offset() : 0);
      for (; at >= 0 && found.size() < limit; at = offsets.nextSetBit(at + 1)) {
        SlotId slot = run.getKey().slot(at);
        if (needsRuling(slot)) {
          found.add(slot);
        } else {
          offsets.clear(at);
        }
      }
    }
    runs.values().removeIf(BitSet::isEmpty);
    return found;
  }

  private boolean needsRuling(SlotId id) {
    var slot = new StoredSlot(store, id, 0);
    return !slot.state().isHeld() && LedgerRule.look(slot) == LedgerRule.Verdict.UNKNOWABLE;
  }
}
