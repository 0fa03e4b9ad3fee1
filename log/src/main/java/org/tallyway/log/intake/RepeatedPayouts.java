package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Ask;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.dispatch.OpenPayouts;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Pace;
import org.tallyway.runtime.metrics.PayoutTrace;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * Answers repeats of payouts that are not open. The book says whether each may be sent, and only
 * the ledger says what became of it, since the book may lag and money may have come back. All that
 * come together share one read of each. Used on the payouts' loop.
 */
final class RepeatedPayouts {
  private static final int MOST_TOGETHER = 4 * Admission.ROUND;

  /** The slower the disk, the more repeats share a read. */
  private static final int READS_AT_ONCE = 2;

  /** A fault brings thousands of repeats, one or two to a request. */
  private static final int BEATS_BETWEEN_READS = 10;

  /**
   * Cash-outs' repeats leave the door at once while no more than these await the ledger's word. A
   * new leader gets one for each that is at a bank, and its new cash-outs wait behind them all
   * (journal/a-takeover-traced.md).
   */
  private static final int MOST_PAST_THE_DOOR = 1 << 14;

  /** {@code asked} says that this request has had the book record that they are to be paid. */
  private record Asking(Repeats.Lot lot, boolean asked) {}

  /** {@code batches} has the batch of each slot that a batch's row names. */
  private record Booked(
      List<Optional<Tracked>> rows, ResultDates dates, Map<Long, String> batches) {}

  /**
   * @param allowed how long it may be sent for, from when the book was read, if at all
   * @param elsewhere whether it was logged outside the batch that now names it
   */
  private record Known(
      Repeats.Row row, LaneAnswers.Stored stored, Optional<Duration> allowed, boolean elsewhere) {}

  /** The same, with the ledger's word. */
  private record Heard(Repeats.Row row, PayoutResult.Logged now, Optional<Duration> allowed) {}

  private final PayoutWorld world;
  private final PayoutRules rules;
  private final Lane lane;
  private final Loop replicaLoop;
  private final LaneAnswers answers;
  private final OpenPayouts open;
  private final RefLookUp refs;
  private final SlowSteps slow;
  private final Conveyor<Asking> cashOuts;
  private final Conveyor<Asking> bulk;

  /** The cash-outs among them that await the book or the ledger. */
  private int unheard;

  RepeatedPayouts(
      PayoutWorld world,
      Loop replicaLoop,
      LaneAnswers answers,
      OpenPayouts open,
      RefLookUp refs,
      SlowSteps slow) {
    this.world = world;
    rules = world.rules();
    lane = refs.lane();
    this.replicaLoop = replicaLoop;
    this.answers = answers;
    this.open = open;
    this.refs = refs;
    this.slow = slow;
    // Each read waits for the lane's quorum and writers, so in turns a crowd would take seconds.
    cashOuts = newConveyor().fullUpTo(MOST_PAST_THE_DOOR / MOST_TOGETHER);
    bulk = newConveyor();
  }

  private Conveyor<Asking> newConveyor() {
    return new Conveyor<Asking>(
            world.loop(),
            each -> each.lot().rows().size(),
            MOST_TOGETHER,
            READS_AT_ONCE,
            this::read)
        .at(new Pace(() -> BEATS_BETWEEN_READS, Admission.ROUND));
  }

  /** Any thread. */
  void answer(Repeats.Lot lot) {
    long ago = world.loop().nanoTime() - lot.began();
    for (Repeats.Row row : lot.rows()) {
      PayoutTrace.passed(PayoutTrace.Point.REPEAT_AT_DOOR, lane.number(), row.at().slot(), ago);
    }
    world.loop().execute(() -> add(new Asking(lot, false)));
  }

  private void add(Asking asking) {
    Repeats.Lot lot = asking.lot();
    if (!lot.call().urgency().instant()) {
      bulk.add(asking);
      return;
    }
    cashOuts.add(asking);
    unheard += lot.rows().size();
    // A crowd comes gathered into calls. A lone one is not worth a hand-over and a relay's message.
    if (unheard <= MOST_PAST_THE_DOOR && lot.call().rows().size() > 1) {
      lot.call().loop().dispatch(() -> lot.rows().forEach(row -> lot.replies().leave(row.place())));
    }
  }

  private void countOut(Repeats.Lot lot, int rows) {
    unheard -= lot.call().urgency().instant() ? rows : 0;
  }

  private void read(List<Asking> all, Runnable returned) {
    List<Long> slots =
        all.stream()
            .flatMap(each -> each.lot().rows().stream())
            .map(row -> row.at().slot())
            .toList();
    long readAt = world.loop().nanoTime();
    Executor readers = world.readersFor(all.getFirst().lot().call().priority());
    CompletableFuture.supplyAsync(lane.replica()::awaitCurrent, replicaLoop)
        .thenCompose(current -> current)
        .thenCompose(
            current ->
                current
                    ? lane.readBook(
                        book -> read(book, slots),
                        (store, read) -> withBatches(read, store, all),
                        readers)
                    : CompletableFuture.completedFuture(Optional.empty()))
        .thenCompose(
            booked -> {
              world.loop().execute(returned);
              // An earlier request for the same payout may be in the book, and be unanswered.
              return lane.whenLasting().thenApply(lasts -> booked.filter(_ -> lasts));
            })
        .thenAccept(
            booked ->
                world
                    .loop()
                    .execute(
                        () ->
                            booked.ifPresentOrElse(
                                found -> sort(all, found, readAt),
                                () -> all.forEach(this::failUnread))));
  }

  private void failUnread(Asking asking) {
    countOut(asking.lot(), asking.lot().rows().size());
    fail(asking.lot(), asking.asked());
  }

  private Booked read(StoredBook book, List<Long> slots) {
    List<Optional<Tracked>> rows = book.get(slots);
    return new Booked(rows, ResultDates.read(book, rows, rules), Map.of());
  }

  private Booked withBatches(Booked booked, LaneStore store, List<Asking> all) {
    var stored = new StoredReceipts(store, world.operator());
    Map<Long, String> batches = new HashMap<>(0);
    for (Asking asking : all) {
      if (!asking.lot().call().origin().batch().isEmpty()) {
        for (Repeats.Row row : asking.lot().rows()) {
          batches.put(row.at().slot(), stored.origin(row.at().slot()).batch());
        }
      }
    }
    return new Booked(booked.rows(), booked.dates(), batches);
  }

  private static boolean isElsewhere(Repeats.Lot lot, long slot, Booked booked) {
    String batch = lot.call().origin().batch();
    return !batch.isEmpty() && !batch.equals(booked.batches().get(slot));
  }

  private static void fail(Repeats.Lot lot, boolean inDoubt) {
    lot.end(
        row ->
            inDoubt
                ? NoReceiptResults.leaderChanged(row.whole().id())
                : NoReceiptResults.noLeader(row.whole().id()));
  }

  private void sort(List<Asking> all, Booked booked, long readAt) {
    Iterator<Optional<Tracked>> book = booked.rows().iterator();
    List<Map.Entry<Repeats.Lot, List<Known>>> hurried = new ArrayList<>();
    List<Map.Entry<Repeats.Lot, List<Known>>> patient = new ArrayList<>();
    for (Asking asking : all) {
      Repeats.Lot lot = asking.lot();
      List<Known> known = new ArrayList<>();
      List<Repeats.Row> unasked = new ArrayList<>();
      for (Repeats.Row row : lot.rows()) {
        Optional<Tracked> tracked = book.next();
        if (asking.asked() || tracked.filter(had -> had.asked() || had.isFinished()).isPresent()) {
          long slot = row.at().slot();
          var stored =
              new LaneAnswers.Stored(
                  row.whole().id(), slot, row.whole().receipt(), tracked, booked.dates().of(slot));
          Optional<Tracked> free = tracked.filter(had -> mayGo(asking, had));
          known.add(
              new Known(row, stored, free.map(rules::timeLeft), isElsewhere(lot, slot, booked)));
        } else {
          unasked.add(row);
        }
      }
      countOut(lot, unasked.size());
      ask(lot.with(unasked));
      boolean hasTime = lot.call().timeLeft().compareTo(Gateways.QUERY_PATIENCE) >= 0;
      (hasTime ? patient : hurried).add(Map.entry(lot, known));
    }
    askLedger(hurried, true, readAt);
    askLedger(patient, false, readAt);
  }

  private static DecisionResult inAnotherBatch(String id) {
    return new DecisionResult.Refused(
        id,
        DecisionResult.Refusal.ID_CONFLICT,
        "This payout was logged outside this batch, and cannot join it. It may still be paid, so look it up or cancel it, and use no new id.");
  }

  /** An engine's repeat is no person's word, so what waits for one is only reported. */
  private boolean mayGo(Asking asking, Tracked had) {
    Call call = asking.lot().call();
    boolean firstTry = asking.asked() || call.step() == Call.Step.SEND;
    boolean worthWaitingFor =
        had.outcome() == PaymentOutcome.AT_BANK
            && call.urgency().instant()
            && !rules.isOlder(had, rules.firstTry());
    return call.origin().batch().isEmpty()
        && !(firstTry ? rules.isBarred(had) : rules.barsRepeat(had))
        && (!had.hasGoneOut() || worthWaitingFor);
  }

  /** Every payout that is acknowledged is in the book, so that is written before any answer. */
  private void ask(Repeats.Lot lot) {
    if (lot.rows().isEmpty()) {
      return;
    }
    if (!lot.call().origin().batch().isEmpty()) {
      // An id joins no batch after it was logged.
      lot.end(row -> NoReceiptResults.outsideBatch(row.whole().id()));
      return;
    }
    List<Ask> asks = lot.rows().stream().map(row -> new Ask(row.at(), row.handling())).toList();
    byte[] command = new Command.AskToPay(rules.clock().millis(), asks).toBytes();
    CompletableFuture.supplyAsync(() -> lane.submit(command), replicaLoop)
        .thenCompose(outcome -> outcome)
        .thenAcceptAsync(
            outcome -> {
              if (outcome instanceof Outcome.Applied) {
                add(new Asking(lot, true));
              } else {
                fail(lot, outcome instanceof Outcome.Unknown);
              }
            },
            world.loop());
  }

  private void askLedger(
      List<Map.Entry<Repeats.Lot, List<Known>>> all, boolean hurried, long readAt) {
    List<LaneAnswers.Stored> stored =
        all.stream().flatMap(each -> each.getValue().stream()).map(Known::stored).toList();
    if (!stored.isEmpty()) {
      answers.forRepeats(
          stored,
          hurried,
          payouts -> {
            slow.ended(SlowSteps.Stage.FINDING_REPEAT, stored.size(), world.loop(), readAt);
            Iterator<Payout> heard = payouts.iterator();
            all.forEach(each -> heard(each.getKey(), each.getValue(), heard, readAt));
          });
    }
  }

  private void heard(Repeats.Lot lot, List<Known> rows, Iterator<Payout> heard, long readAt) {
    countOut(lot, rows.size());
    List<Heard> ended = new ArrayList<>();
    List<Heard> going = new ArrayList<>();
    List<Heard> followers = new ArrayList<>();
    for (Known known : rows) {
      PayoutTrace.passed(PayoutTrace.Point.REPEAT_FOUND, lane.number(), known.row().at().slot());
      var now = (PayoutResult.Logged) heard.next().asResult();
      if (known.elsewhere() && now.outcome() == PaymentOutcome.NOT_SENT) {
        // It would read as waiting in this batch, and be paid whatever becomes of that.
        lot.with(List.of(known.row())).end(row -> inAnotherBatch(row.whole().id()));
      } else if (known.allowed().isEmpty() || !now.isPending() || now.needsPerson()) {
        ended.add(new Heard(known.row(), now, known.allowed()));
      } else {
        (known.row().payable().decision().follows() ? followers : going)
            .add(new Heard(known.row(), now, known.allowed()));
      }
    }
    report(lot, ended);
    send(lot, going, readAt);
    if (!followers.isEmpty()) {
      judge(lot, followers, readAt);
    }
  }

  /** One with a ref is judged here only for its first try, and only while its caller waits. */
  private void judge(Repeats.Lot lot, List<Heard> rows, long readAt) {
    Duration left = lot.call().timeLeft();
    if (lot.call().step() != Call.Step.SEND || left.isZero()) {
      leave(lot, rows);
      return;
    }
    List<Decision> decisions = rows.stream().map(each -> each.row().payable().decision()).toList();
    refs.within(left, decisions, refs.judgeAfterNews(decisions, List.of()))
        .thenAcceptAsync(
            verdicts -> {
              List<Heard> going = new ArrayList<>();
              List<Heard> staying = new ArrayList<>();
              for (int i = 0; i < rows.size(); i++) {
                boolean goes =
                    verdicts.each().get(i) instanceof RefVerdict.Go
                        && !lot.call().timeLeft().isZero();
                (goes ? going : staying).add(rows.get(i));
              }
              leave(lot, staying);
              send(lot, going, readAt);
            },
            world.loop());
  }

  /** Reports them as they stand. They are sent from the book when their refs allow. */
  private void leave(Repeats.Lot lot, List<Heard> rows) {
    refs.notes()
        .send(
            lane.number(),
            rows.stream()
                .map(each -> new Note(each.row().at().slot(), Note.Next.AWAIT_REF))
                .toList());
    report(lot, rows);
  }

  private static void report(Repeats.Lot lot, List<Heard> rows) {
    if (!rows.isEmpty()) {
      lot.call()
          .loop()
          .dispatch(
              () ->
                  rows.forEach(
                      each ->
                          lot.replies().end(each.row().place(), new Answer.Standing(each.now()))));
    }
  }

  private void send(Repeats.Lot lot, List<Heard> rows, long readAt) {
    if (rows.isEmpty()) {
      return;
    }
    var waiting =
        new Waiting(
            lot.call(),
            lot.replies(),
            world.operator(),
            new Gate(lane, rules.clock()),
            lot.began(),
            rows.size());
    Duration allowed = rules.repeatsTime();
    for (Heard each : rows) {
      waiting.add(each.row().place(), each.row().payable(), each.now());
      allowed = Collections.min(List.of(allowed, each.allowed().orElseThrow()));
    }
    List<Payable> payables = waiting.payables();
    waiting.start(world.dispatchLoop());
    open.adopt(
        payables,
        rows.stream().map(each -> each.now().outcome()).toList(),
        lot.call().priority(),
        // So that none is sent after its age limit.
        readAt - rules.repeatsTime().minus(allowed).toNanos(),
        waiting);
  }
}
