package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Moment;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.link.StoredBatches;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;

/**
 * Answers ids that already have a slot, by signing their batch again from the disk. Signatures are
 * deterministic, so the receipt is the same, and it needs no window and no command.
 */
final class Repeats {
  private record Repeat(Ticket ticket, Placement at) {}

  private final Operator operator;
  private final Executor readers;
  private final Asks asks;
  private final StoredBatches batches = new StoredBatches();

  Repeats(Operator operator, Executor readers, Asks asks) {
    this.asks = asks;
    this.operator = operator;
    this.readers = readers;
  }

  /** Takes the tickets whose ids had no slot or bar at some moment. There may be none. */
  interface IfFree {
    void take(List<Ticket> free, Moment lookedUp);
  }

  static List<IdKey> idsOf(List<Ticket> tickets) {
    return tickets.stream().map(ticket -> ticket.draft().id()).toList();
  }

  /** Finishes the tickets on a reader thread. {@code ifFree} answers an id that is free. */
  void answer(LaneStore store, List<Ticket> tickets, Function<Ticket, DecisionResult> ifFree) {
    answerKnown(store, tickets, (free, _) -> free.forEach(each -> each.finish(ifFree.apply(each))));
  }

  /** The same, except that it leaves the free ones unfinished. */
  void answerKnown(LaneStore store, List<Ticket> tickets, IfFree ifFree) {
    readers.execute(
        () -> {
          Moment now = store.ids().now();
          var _ =
              store
                  .ids()
                  .statesOf(idsOf(tickets), now.absentBelow())
                  .thenAccept(
                      found ->
                          readers.execute(
                              () -> ifFree.take(finishKnown(store, tickets, found), now)));
        });
  }

  /** Returns the others. */
  private List<Ticket> finishKnown(
      LaneStore store, List<Ticket> tickets, Optional<List<IdState>> found) {

    List<Ticket> free = new ArrayList<>();
    Map<Long, List<Repeat>> byBatch = new LinkedHashMap<>();
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      if (found.isEmpty()) {
        ticket.finish(NoReceiptResults.noLeader(ticket.id()));
      } else if (found.get().get(i) instanceof Placement at) {
        byBatch
            .computeIfAbsent(at.batchStart(), _ -> new ArrayList<>())
            .add(new Repeat(ticket, at));
      } else if (found.get().get(i) == IdState.Unplaced.BARRED) {
        ticket.finish(NoReceiptResults.barred(ticket.id()));
      } else {
        free.add(ticket);
      }
    }
    var askings = new ConcurrentLinkedQueue<Asks.Asking>();
    var left = new AtomicInteger(byBatch.size());
    for (List<Repeat> repeats : byBatch.values()) {
      ColdRead.RECEIPTS.run(
          () -> store.read(() -> batches.holding(store, repeats.getFirst().at())),
          readers,
          batch -> {
            repeats.forEach(repeat -> finish(repeat.ticket(), repeat.at(), batch, askings));
            if (left.decrementAndGet() == 0 && !askings.isEmpty()) {
              asks.record(List.copyOf(askings));
            }
          });
    }
    return free;
  }

  private void finish(
      Ticket ticket, Placement at, Optional<LeafBatch> batch, Queue<Asks.Asking> askings) {
    DecisionResult result =
        batch
            .filter(its -> its.has(at.position()))
            .map(its -> ticket.resultAt(its, at.position(), operator))
            .orElseGet(() -> NoReceiptResults.noLeader(ticket.id()));
    if (result instanceof DecisionResult.Issued issued) {
      askings.add(new Asks.Asking(ticket, at, issued));
    } else {
      ticket.finish(result);
    }
  }
}
