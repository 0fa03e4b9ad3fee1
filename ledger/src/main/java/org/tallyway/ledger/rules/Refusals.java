package org.tallyway.ledger.rules;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.SlotState;

/**
 * Keeps back the word that a receipt will never be paid until a witness has seen the entry that it
 * rests on, since whoever hears it pays by another receipt. This shapes replies only, and is
 * neither replicated nor stored.
 */
final class Refusals {
  private static final int REMEMBERED = 1 << 16;

  /** A slot that has ended unpaid, or one receipt that is shut out of it. */
  private record Refused(SlotId slot, @Nullable Hash leaf) {}

  private final ClaimStore store;
  private final Witnessing witnessed;
  private final LinkedHashMap<Refused, Long> indexes = new LinkedHashMap<>();

  /** No ending that {@link #indexes} lacks came later than this. */
  private long floor;

  /** The same for the cancellations that may be with no watch. */
  private long floorOfUncopied;

  Refusals(ClaimStore store, Witnessing witnessed) {
    this.store = store;
    this.witnessed = witnessed;
    floor = store.appliedIndex();
  }

  /** Notes that the entry being applied ends a slot unpaid. */
  void ended(SlotId slot) {
    var _ = firstIndexOf(new Refused(slot, null), entryBeingApplied());
  }

  /** Notes a cancellation from before this replica started, which no watch may have. */
  void cancelledEarlier(SlotId slot, long index) {
    var _ = firstIndexOf(new Refused(slot, null), index);
  }

  /** What may be said of a receipt that the entry being applied presents. */
  SlotState told(SlotId slot, Hash leaf, SlotState state) {
    return state instanceof SlotState.Barred || state instanceof SlotState.Conflict
        ? onceWitnessed(firstIndexOf(new Refused(slot, leaf), entryBeingApplied()), state)
        : told(slot, state);
  }

  /** What may be said of a slot. */
  SlotState told(SlotId slot, SlotState state) {
    if (!(state instanceof SlotState.Settled(Fate fate)) || fate == Fate.EXECUTED) {
      return state;
    }
    var ending = new Refused(slot, null);
    SlotState told = onceWitnessed(indexes.getOrDefault(ending, floor), state);
    return fate == Fate.CANCELLED
            && !witnessed.coversOrders(indexes.getOrDefault(ending, floorOfUncopied))
        ? new SlotState.Unwitnessed()
        : told;
  }

  /** Whether a reader may be told that a rival's claim shuts this leaf out. */
  boolean mayTellShutOut(SlotId slot, Hash leaf) {
    return witnessed.covers(firstIndexOf(new Refused(slot, leaf), store.appliedIndex()));
  }

  private SlotState onceWitnessed(long index, SlotState state) {
    return witnessed.covers(index) ? state : new SlotState.Unwitnessed();
  }

  /** The entry's own index may be higher, but no mark lies between the two. */
  private long entryBeingApplied() {
    return store.appliedIndex() + 1;
  }

  private long firstIndexOf(Refused refused, long present) {
    long index = indexes.computeIfAbsent(refused, _ -> present);
    if (indexes.size() > REMEMBERED) {
      floorOfUncopied = Math.max(floorOfUncopied, indexes.pollFirstEntry().getValue());
      floor = Math.max(floor, floorOfUncopied);
    }
    return index;
  }
}
