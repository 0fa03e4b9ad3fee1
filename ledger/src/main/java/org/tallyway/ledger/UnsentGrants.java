package org.tallyway.ledger;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * The grants that wait for a witness. No gateway can attend their claims yet, so the leader does.
 * Most leave too soon for that, so a call is only read when its slots are asked for.
 */
final class UnsentGrants {
  private final Set<Supplier<List<SlotId>>> calls = new LinkedHashSet<>();

  /** Adds one call's grants, and gives what removes them. */
  Runnable add(byte[] bundles, List<SlotState> states) {
    Supplier<List<SlotId>> call = () -> granted(bundles, states.iterator());
    calls.add(call);
    return () -> calls.remove(call);
  }

  List<SlotId> slots() {
    return calls.stream().flatMap(call -> call.get().stream()).toList();
  }

  private static List<SlotId> granted(byte[] bundles, Iterator<SlotState> states) {
    List<SlotId> slots = new ArrayList<>();
    for (Bundle bundle : LedgerWire.BUNDLES.decode(bundles)) {
      for (Presentation presented : bundle.presentations()) {
        if (states.next() instanceof SlotState.Granted) {
          slots.add(presented.slot());
        }
      }
    }
    return slots;
  }
}
