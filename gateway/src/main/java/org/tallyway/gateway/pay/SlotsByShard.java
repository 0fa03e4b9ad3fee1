package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;

/** Sorts items by their slots' shards, and keeps their order. Neighbours share one look-up. */
final class SlotsByShard<T> {
  private final LedgerApi ledger;
  private final SortedMap<Integer, List<T>> byShard = new TreeMap<>();
  private @Nullable SlotId last;
  private List<T> ofLast = List.of();

  SlotsByShard(LedgerApi ledger) {
    this.ledger = ledger;
  }

  void add(SlotId slot, T item) {
    if (last == null
        || last.lane() != slot.lane()
        || last.slot() / Run.SLOTS != slot.slot() / Run.SLOTS) {
      last = slot;
      ofLast = byShard.computeIfAbsent(ledger.shardOf(slot), _ -> new ArrayList<>());
    }
    ofLast.add(item);
  }

  /** Gives each shard's items, in lists that each fit a call. */
  void forEach(BiConsumer<Integer, List<T>> action) {
    byShard.forEach(
        (shard, items) -> {
          for (int from = 0; from < items.size(); from += LedgerWire.MAX_ITEMS) {
            action.accept(
                shard, items.subList(from, Math.min(items.size(), from + LedgerWire.MAX_ITEMS)));
          }
        });
  }
}
