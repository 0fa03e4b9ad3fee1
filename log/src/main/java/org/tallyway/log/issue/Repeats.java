package org.tallyway.log.issue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Windows;

/**
 * Answers ids that already have a slot, by signing their batch again from the disk. Signatures are
 * deterministic, so the receipt is the same, and it needs no window and no command.
 */
final class Repeats {
  /** A file that is sent again meets its batches in order, so a few are enough. */
  private static final int BATCHES_KEPT = 64;

  private final Operator operator;
  private final Executor readers;
  private final LinkedHashMap<Long, LeafBatch> batches = new LinkedHashMap<>();

  Repeats(Operator operator, Executor readers) {
    this.operator = operator;
    this.readers = readers;
  }

  /** Where each ticket's id is, among the slots below the given one. Empty if the store failed. */
  Optional<List<Optional<Placement>>> find(LaneStore store, List<Ticket> tickets, long below) {
    return store.read(
        () ->
            store.ids().find(tickets.stream().map(ticket -> ticket.draft().id()).toList(), below));
  }

  /** Finishes the tickets on a reader thread. {@code ifAbsent} answers an id that has no slot. */
  void answer(LaneStore store, List<Ticket> tickets, Function<String, DecisionResult> ifAbsent) {
    readers.execute(
        () -> {
          var found = find(store, tickets, store.ids().completeBelow());
          for (int i = 0; i < tickets.size(); i++) {
            Ticket ticket = tickets.get(i);
            if (found.isPresent() && found.get().get(i).isEmpty()) {
              ticket.finish(ifAbsent.apply(ticket.id()));
            } else {
              int index = i;
              ticket.finish(
                  found
                      .flatMap(all -> all.get(index))
                      .flatMap(
                          at ->
                              store.read(
                                  () -> ticket.resultAt(batch(store, at), at.position(), operator)))
                      .orElseGet(() -> Setbacks.noLeader(ticket.id())));
            }
          }
        });
  }

  private LeafBatch batch(LaneStore store, Placement at) {
    synchronized (batches) {
      LeafBatch kept = batches.get(at.batchStart());
      if (kept != null) {
        return kept;
      }
    }
    var batch =
        new LeafBatch(
            store.window(Windows.windowOf(at.batchStart())),
            store.leaves(at.batchStart(), at.batchSize()));
    synchronized (batches) {
      batches.put(at.batchStart(), batch);
      if (batches.size() > BATCHES_KEPT) {
        batches.pollFirstEntry();
      }
    }
    return batch;
  }
}
