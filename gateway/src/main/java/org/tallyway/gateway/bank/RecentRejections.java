package org.tallyway.gateway.bank;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.protocol.payment.SlotId;

/**
 * Keeps a bank's grounds for the moment between its adapter's hearing them and the settlement that
 * takes them to the ledger. Any thread may call.
 */
public final class RecentRejections {
  /** More than a process's adapters answer between them in that moment. */
  private static final int LIMIT = 1 << 16;

  private final LinkedHashMap<SlotId, Grounds> bySlot = new LinkedHashMap<>();

  synchronized void add(Grounds grounds) {
    bySlot.putLast(grounds.slot(), grounds);
    if (bySlot.size() > LIMIT) {
      bySlot.pollFirstEntry();
    }
  }

  public synchronized @Nullable Grounds of(SlotId slot) {
    return bySlot.get(slot);
  }
}
