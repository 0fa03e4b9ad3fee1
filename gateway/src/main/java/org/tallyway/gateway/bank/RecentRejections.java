package org.tallyway.gateway.bank;

import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.payment.SlotId;

/**
 * Keeps a bank's grounds for a rejection, or its word that a payment has come back already, for the
 * moment between its adapter's hearing them and the settlement that takes them to the ledger. Any
 * thread may call.
 */
public final class RecentRejections {
  /** More than a process's adapters answer between them in that moment. */
  private static final int LIMIT = 1 << 16;

  private final LinkedHashMap<SlotId, Grounds> bySlot = new LinkedHashMap<>();

  private final LinkedHashMap<SlotId, Return> returns = new LinkedHashMap<>();

  /** Every execution asks for a return, on every loop, so nearly all are spared the lock. */
  private final Set<SlotId> returned = ConcurrentHashMap.newKeySet();

  synchronized void add(Grounds grounds) {
    bySlot.putLast(grounds.slot(), grounds);
    if (bySlot.size() > LIMIT) {
      bySlot.pollFirstEntry();
    }
  }

  synchronized void add(Return word) {
    returns.putLast(word.slot(), word);
    returned.add(word.slot());
    if (returns.size() > LIMIT) {
      returned.remove(returns.pollFirstEntry().getKey());
    }
  }

  public @Nullable Return returnOf(SlotId slot) {
    if (!returned.contains(slot)) {
      return null;
    }
    synchronized (this) {
      return returns.get(slot);
    }
  }

  public synchronized @Nullable Grounds of(SlotId slot) {
    return bySlot.get(slot);
  }
}
