package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.tallyway.client.Patience;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * The payouts of this node's lane that it has in hand, each with those who wait for it. A slot is
 * in it once, however many want it paid, and the {@link Dispatcher} takes it to its end. Losing the
 * lead ends none, since a gateway pays a receipt at most once.
 *
 * <p>Any thread may call it. Waiters are called on the dispatcher's loop.
 */
public final class OpenPayouts {
  /**
   * A list of payouts to open, none of which may be sent after {@code deadline}.
   *
   * @param heard the ledger's word on each, or empty if they have just got their slots
   */
  private record Offer(
      List<Payable> payouts,
      List<PaymentOutcome> heard,
      Source source,
      Priority priority,
      long deadline) {}

  private final SlotTable<OpenPayout> rows = new SlotTable<>();

  /** One copy of each bank's name. Used on the loop. */
  private final Map<String, String> banks = new HashMap<>();

  private final PayoutWorld world;
  private final Loop loop;
  private final AwaitedFacts awaited;
  private final Dispatcher dispatcher;

  OpenPayouts(
      PayoutWorld world,
      int lane,
      Notes notes,
      AwaitedFacts awaited,
      RefLookUp refs,
      StopSweep sweep,
      IntSupplier bulkRoom,
      SlowSteps slow) {
    this.world = world;
    this.awaited = awaited;
    loop = world.dispatchLoop();
    dispatcher = new Dispatcher(world, lane, notes, refs, sweep, bulkRoom, slow, rows);
    notes.beforeCancelling(slots -> loop.execute(() -> noteCancelled(slots)));
  }

  /**
   * Takes payouts that have just got their slots, in batches that are signed. One that names
   * another must have been judged fit to go.
   *
   * @param beganNanos a time before any of them was logged
   */
  public void add(List<Payable> payouts, Priority priority, long beganNanos, Waiter waiter) {
    long deadline = deadline(beganNanos, world.rules().maxAge());
    open(new Offer(payouts, List.of(), Source.REQUEST, priority, deadline), waiter);
  }

  /** Gives each of these slots that is open one more waiter. It reads and sends nothing. */
  public void join(long[] slots, Priority priority, Waiter waiter) {
    loop.execute(
        () -> {
          OpenPayout.Call call = dispatcher.callOf(waiter);
          for (int index = 0; index < slots.length; index++) {
            OpenPayout row = rows.get(slots[index]);
            if (row != null && row.takesRepeats) {
              row.join(call, index);
              dispatcher.promote(row, Source.REQUEST, priority);
            } else {
              call.waiter().notOpen(index);
            }
          }
        });
  }

  /**
   * Takes payouts that were logged earlier, and that the book {@linkplain PayoutRules#barsRepeat
   * lets go on}. Any that is open by now is joined.
   *
   * @param heard the ledger's word on each, which must not be an ending
   * @param beganNanos a time before the book was read
   */
  public void adopt(
      List<Payable> payouts,
      List<PaymentOutcome> heard,
      Priority priority,
      long beganNanos,
      Waiter waiter) {
    long deadline = deadline(beganNanos, world.rules().repeatsTime());
    open(new Offer(payouts, heard, Source.REQUEST, priority, deadline), waiter);
  }

  /**
   * Takes payouts that the leader has found in the book.
   *
   * @param timeLeft until the first of them reaches its age limit
   */
  void resend(
      List<Payable> payouts, Source source, Priority priority, Duration timeLeft, Waiter waiter) {
    long deadline = deadline(loop.nanoTime(), timeLeft);
    var unsent = Collections.nCopies(payouts.size(), PaymentOutcome.NOT_SENT);
    open(new Offer(payouts, unsent, source, priority, deadline), waiter);
  }

  /** The signed batch of a slot that is open. */
  public Optional<LeafBatch> batchOf(long slot) {
    return Optional.ofNullable(rows.get(slot)).map(row -> row.batch);
  }

  /** Whether a gateway has called it executed, and the book may still lack the ledger's fact. */
  public boolean isExecuted(long slot) {
    return awaited.has(slot);
  }

  /** Whether it is open or executed, so that nobody else need see to it. */
  boolean isInHand(long slot) {
    return rows.get(slot) != null || awaited.has(slot);
  }

  public int size() {
    return rows.size();
  }

  /** Whether the last word from a gateway was a refusal of this node itself. */
  public boolean isRefused() {
    return dispatcher.isRefused();
  }

  private long deadline(long fromNanos, Duration allowed) {
    long now = loop.nanoTime();
    long left = Patience.deadline(fromNanos, allowed) - now;
    return now + Math.min(left, world.rules().firstTry().toNanos());
  }

  private void open(Offer offer, Waiter waiter) {
    loop.execute(
        () -> {
          OpenPayout.Call call = dispatcher.callOf(waiter);
          long now = loop.nanoTime();
          for (int index = 0; index < offer.payouts.size(); index++) {
            Payable payout = offer.payouts.get(index);
            OpenPayout earlier = rows.get(payout.slot());
            if (earlier == null) {
              String bank = banks.computeIfAbsent(payout.decision().bank(), name -> name);
              var row =
                  new OpenPayout(
                      payout, bank, call, index, offer.source, offer.priority, now, offer.deadline);
              rows.put(row.slot, row);
              begin(row, offer, index);
            } else {
              rejoin(earlier, offer, index);
              earlier.join(call, index);
            }
          }
        });
  }

  private void begin(OpenPayout row, Offer offer, int index) {
    NextStep first;
    if (offer.heard.isEmpty()) {
      first = NextStep.first(offer.payouts.get(index).decision());
    } else {
      PaymentOutcome heard = offer.heard.get(index);
      if (heard != PaymentOutcome.NOT_SENT) {
        row.reported(new Delivered(heard));
        row.sayDelayed();
      }
      first = NextStep.first(row.asCase(), heard);
    }
    int limit = world.inHandLimit();
    int room = offer.priority == Priority.INSTANT ? limit : limit - limit / 4;
    dispatcher.begin(
        row, offer.payouts.get(index).decision(), rows.size() <= room ? first : NextStep.END);
  }

  private void rejoin(OpenPayout row, Offer offer, int index) {
    if (!offer.heard.isEmpty() && offer.heard.get(index) == PaymentOutcome.IN_DOUBT) {
      row.tried(new Delivered(PaymentOutcome.IN_DOUBT));
      row.sayDelayed();
    }
    row.deadline += Math.max(0, offer.deadline - row.deadline);
    dispatcher.promote(row, offer.source, offer.priority);
  }

  /** A caller's own try goes on, and so hears how the cancellation has ended. */
  private void noteCancelled(List<Long> slots) {
    for (long slot : slots) {
      OpenPayout row = rows.get(slot);
      if (row != null) {
        row.takesRepeats = false;
        row.deadline = row.source == Source.REQUEST ? row.deadline : loop.nanoTime();
      }
    }
  }
}
