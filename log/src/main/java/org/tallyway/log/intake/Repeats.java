package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredBatches;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.store.LaneStore;

/**
 * Answers rows whose ids have their slots. Signatures are deterministic, so the receipt is the
 * same, and it needs no window and no command. A repeat of an open payout joins its first try. Any
 * thread may use it.
 */
final class Repeats {
  /** {@code whole} may be shown only once the book or the table of open payouts allows that. */
  record Row(
      int place, Payable payable, Placement at, Handling handling, DecisionResult.Issued whole) {}

  /** Repeats of one round, which came in at the door at {@code began}. */
  record Lot(Call call, Replies replies, long began, List<Row> rows) {
    Lot with(List<Row> some) {
      return new Lot(call, replies, began, some);
    }

    void end(Function<Row, DecisionResult> result) {
      call.loop()
          .dispatch(
              () ->
                  rows.forEach(
                      row -> replies.end(row.place(), new Answer.Decided(result.apply(row)))));
    }
  }

  private final Lane lane;
  private final PayoutWorld world;
  private final Gate gate;
  private final OpenPayouts open;
  private final RepeatedPayouts others;
  private final StoredBatches stored = StoredBatches.forRepeats();

  Repeats(Lane lane, PayoutWorld world, OpenPayouts open, RepeatedPayouts others) {
    this.lane = lane;
    this.world = world;
    gate = new Gate(lane, world.rules().clock());
    this.open = open;
    this.others = others;
  }

  Executor readersOf(Call call) {
    return world.readersFor(call.priority());
  }

  /** Gives the batches that can be had, by their first slots. Call it on a reader. */
  void batchesOf(
      Call call,
      LaneStore store,
      Collection<Placement> places,
      Consumer<Map<Long, LeafBatch>> then) {
    Map<Long, Placement> wanted = new LinkedHashMap<>();
    places.forEach(at -> wanted.putIfAbsent(at.batchStart(), at));
    Map<Long, LeafBatch> found = new ConcurrentHashMap<>();
    var left = new AtomicInteger(wanted.size());
    for (Placement at : wanted.values()) {
      ColdRead.RECEIPTS.run(
          () ->
              open.batchOf(at.slot())
                  .or(() -> store.read(() -> stored.holding(store, at, world.operator()))),
          readersOf(call),
          batch -> {
            batch.ifPresent(its -> found.put(at.batchStart(), its));
            if (left.decrementAndGet() == 0) {
              then.accept(found);
            }
          });
    }
  }

  void answer(Lot lot) {
    switch (lot.call().step()) {
      case RECEIPT -> giveReceipts(lot);
      case LOG -> lot.end(row -> Receipts.without(row.payable()));
      case PAY, SEND -> {
        Duration time = lot.call().timeLeft().minus(LaneAnswers.BRIEF_PATIENCE);
        // A request that names a batch must send nothing, and a ref is judged before each try.
        if (time.isPositive()
            && lot.call().origin().batch().isEmpty()
            && lot.rows().stream().noneMatch(row -> row.payable().decision().follows())) {
          join(lot, time);
        } else {
          others.answer(lot);
        }
      }
    }
  }

  private void giveReceipts(Lot lot) {
    List<Long> slots = lot.rows().stream().map(row -> row.at().slot()).toList();
    lane.readBook(
            book -> book.get(slots),
            (store, known) -> results(lot.rows(), known, store),
            readersOf(lot.call()))
        .thenAccept(
            results -> {
              Iterator<DecisionResult> each = results.orElse(List.of()).iterator();
              lot.end(
                  row ->
                      results.isEmpty()
                          ? NoReceiptResults.noLeader(row.whole().id())
                          : each.next());
            });
  }

  /**
   * Whoever was given the whole receipt as it was logged gets the same again, even under a stop.
   */
  private List<DecisionResult> results(
      List<Row> rows, List<Optional<Tracked>> known, LaneStore store) {
    var receipts = new StoredReceipts(store, world.operator());
    List<DecisionResult> results = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      Tracked had = known.get(i).orElse(null);
      if (had != null && had.withheld()) {
        results.add(NoReceiptResults.withheld(row.whole(), had.isOverLimit(), had.isFinished()));
      } else if (had != null
          && gate.holds(had, () -> Optional.of(row.payable().decision()))
          && !receipts.wasGivenAtOnce(had.slot())) {
        results.add(NoReceiptResults.withheld(row.whole(), true, false));
      } else {
        results.add(row.whole());
      }
    }
    return results;
  }

  /**
   * Only an ending is taken from the table. The ledger may have told somebody more than the table
   * knows of an open payout, so it is asked about any that is about to be reported as pending.
   */
  private void join(Lot lot, Duration time) {
    List<Row> rows = lot.rows();
    var waiting =
        new Waiting(lot.call(), lot.replies(), world.operator(), gate, lot.began(), rows.size());
    rows.forEach(row -> waiting.add(row.place(), row.payable()));
    waiting.startJoining(
        world.dispatchLoop(),
        time,
        rest -> others.answer(lot.with(rest.stream().mapToObj(rows::get).toList())));
    open.join(
        rows.stream().mapToLong(row -> row.at().slot()).toArray(), lot.call().priority(), waiting);
  }
}
