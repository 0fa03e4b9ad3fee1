package org.tallyway.log.issue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;

/**
 * Answers ids that already have a slot, by signing their batch again from the disk. Signatures are
 * deterministic, so the receipt is the same, and it needs no window and no command.
 */
final class Repeats {
  private final Operator operator;
  private final Executor readers;
  private final Asks asks;
  private final StoredBatches batches = new StoredBatches();

  Repeats(Operator operator, Executor readers, Asks asks) {
    this.asks = asks;
    this.operator = operator;
    this.readers = readers;
  }

  /** The state of each ticket's id, as of the given slot. Empty if the store failed. */
  Optional<List<IdState>> find(LaneStore store, List<Ticket> tickets, long below) {
    return store.read(
        () ->
            store
                .ids()
                .statesOf(tickets.stream().map(ticket -> ticket.draft().id()).toList(), below));
  }

  /** Finishes the tickets on a reader thread. {@code ifFree} answers an id that is free. */
  void answer(LaneStore store, List<Ticket> tickets, Function<Ticket, DecisionResult> ifFree) {
    readers.execute(
        () -> {
          var found = find(store, tickets, store.ids().completeBelow());
          List<Asks.Asking> askings = new ArrayList<>();
          for (int i = 0; i < tickets.size(); i++) {
            Ticket ticket = tickets.get(i);
            if (found.isEmpty()) {
              ticket.finish(NoReceiptResults.noLeader(ticket.id()));
            } else if (found.get().get(i) instanceof Placement at) {
              repeat(store, ticket, at, askings);
            } else if (found.get().get(i) == IdState.Unplaced.BARRED) {
              ticket.finish(NoReceiptResults.barred(ticket.id()));
            } else {
              ticket.finish(ifFree.apply(ticket));
            }
          }
          if (!askings.isEmpty()) {
            asks.record(askings);
          }
        });
  }

  private void repeat(LaneStore store, Ticket ticket, Placement at, List<Asks.Asking> askings) {
    DecisionResult result =
        store
            .read(() -> ticket.resultAt(batches.holding(store, at), at.position(), operator))
            .orElseGet(() -> NoReceiptResults.noLeader(ticket.id()));
    if (ticket.handling().asked() && result instanceof DecisionResult.Issued) {
      askings.add(new Asks.Asking(ticket, at));
    } else {
      ticket.finish(result);
    }
  }
}
