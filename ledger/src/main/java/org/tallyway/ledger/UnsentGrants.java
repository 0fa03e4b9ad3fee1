package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * The grants that wait for a witness. No gateway can attend their claims yet, so the leader does.
 * Most leave too soon for that, so a call is only read when its slots are asked for.
 */
final class UnsentGrants {
  /** A claim counts as attended for twice as long after its grant. */
  private static final long YOUNG_NANOS =
      Duration.ofMillis(OpenClaim.UNATTENDED_MILLIS / 4).toNanos();

  private final Map<Supplier<List<SlotId>>, Long> grantedAt = new LinkedHashMap<>();

  /** Adds one call's grants, and gives what removes them. */
  Runnable add(byte[] bundles, List<SlotState> states, long now) {
    Supplier<List<SlotId>> call = () -> granted(bundles, states.iterator());
    grantedAt.put(call, now);
    return () -> grantedAt.remove(call);
  }

  /** Those that have waited long enough to need it. */
  List<SlotId> slots(long now) {
    return grantedAt.entrySet().stream()
        .takeWhile(call -> now - call.getValue() >= YOUNG_NANOS)
        .flatMap(call -> call.getKey().get().stream())
        .toList();
  }

  static List<SlotId> granted(byte[] bundles, Iterator<SlotState> states) {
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
