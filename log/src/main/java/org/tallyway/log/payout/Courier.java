package org.tallyway.log.payout;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.client.engine.Collector;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Note;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;

/**
 * Takes receipts to the gateways, and reports what came of each to its lane. A gateway pays a
 * receipt at most once, so two couriers may carry the same one.
 */
final class Courier {
  private static final System.Logger LOG = System.getLogger(Courier.class.getName());
  private static final String BANK_DOWN = Codes.of(PaymentResult.Delay.BANK_DOWN);
  private static final String OVERLOADED = Codes.of(PaymentResult.Delay.OVERLOADED);
  private static final String AWAITING_AUDIT = Codes.of(PaymentResult.Delay.AWAITING_AUDIT);

  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(10);

  /** A receipt, and where it is from. */
  record Load(SlotId slot, String receipt) {}

  /** Whom a trip is for, which decides how long it goes on and how much room it may take. */
  enum Urgency {
    INSTANT,
    /** What a gateway or its bank has no room for is left to the backlog. */
    BULK,
    /** Nobody waits for it, and the backlog will offer it again. */
    BACKLOG,
    /** It is in doubt, and gets one more presentation. */
    REMINDER
  }

  /** Hears of a trip on its loop. */
  interface Listener {
    /** Once for each load. */
    void ended(int index, Delivered delivered);

    /** A gateway turned it away for now, or does not know its outcome yet. */
    default void delayed(int index, PaymentOutcome soFar) {}

    /** A gateway has done its own work on the loads, and they only wait for their banks. */
    default void taken() {}
  }

  private final Gateways gateways;
  private final Notes notes;
  private final Duration patience;
  private final int inHandLimit;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile boolean refused;

  Courier(Gateways gateways, Notes notes, Duration patience, int inHandLimit) {
    this.patience = patience;
    this.gateways = gateways;
    this.notes = notes;
    this.inHandLimit = inHandLimit;
  }

  /**
   * Call it on the loop. What there is no room for is left to the backlog.
   *
   * @param timeLeft until the first load reaches its age limit, after which nothing is sent
   */
  void carry(Loop loop, List<Load> loads, Urgency urgency, Duration timeLeft, Listener listener) {
    var trip = new Trip(loads, urgency, listener);
    int room = urgency == Urgency.INSTANT ? inHandLimit : inHandLimit - inHandLimit / 4;
    if (inHand.getAndAdd(loads.size()) >= room || !gateways.areKnown() || !timeLeft.isPositive()) {
      trip.endAll(new Outcome.NotSent<>("no room"));
    } else {
      Priority priority = urgency == Urgency.INSTANT ? Priority.INSTANT : Priority.BULK;
      Duration time = timeLeft.compareTo(patience) < 0 ? timeLeft : patience;
      gateways.from(loop).handOver(receipts(loads), priority, time, trip);
    }
  }

  /** Spends receipts without paying them. Call it on the loop, if the gateways are known. */
  CompletableFuture<List<Outcome<PaymentResult>>> cancel(Loop loop, List<Load> loads) {
    var collector = new Collector<PaymentResult>(loads.size(), () -> {});
    gateways.from(loop).cancel(receipts(loads), CANCEL_PATIENCE, collector);
    // The ledger's own word, which tells a rejection from a cancellation, reaches the book later.
    return collector.all();
  }

  /** Whether the last word from a gateway was a refusal of this node itself. Any thread. */
  boolean isRefused() {
    return refused;
  }

  int inHand() {
    return inHand.get();
  }

  private static List<String> receipts(List<Load> loads) {
    return loads.stream().map(Load::receipt).toList();
  }

  private final class Trip implements Progress<PaymentReply> {
    private final List<SlotId> slots;
    private final Urgency urgency;
    private final Listener listener;
    private final BitSet ended = new BitSet();
    private final Map<Integer, List<Note>> unsent = new TreeMap<>();

    Trip(List<Load> loads, Urgency urgency, Listener listener) {
      slots = loads.stream().map(Load::slot).toList();
      this.urgency = urgency;
      this.listener = listener;
    }

    @Override
    public void ended(int index, Outcome<PaymentReply> outcome) {
      ended.set(index);
      inHand.decrementAndGet();
      if (refused && outcome instanceof Outcome.Answered) {
        refused = false;
      }
      Delivered delivered = Delivered.of(outcome);
      SlotId slot = slots.get(index);
      unsent.computeIfAbsent(slot.lane(), _ -> new ArrayList<>()).add(delivered.note(slot.slot()));
      listener.ended(index, delivered);
    }

    @Override
    public boolean keepsTrying(int index, String reason) {
      return urgency != Urgency.REMINDER
          && !reason.equals(BANK_DOWN)
          && !(urgency == Urgency.BULK && reason.equals(OVERLOADED))
          && !(urgency == Urgency.BACKLOG && reason.equals(AWAITING_AUDIT));
    }

    @Override
    public void delayed(int index, String reason, boolean mayHaveHappened) {
      listener.delayed(index, mayHaveHappened ? PaymentOutcome.IN_DOUBT : PaymentOutcome.NOT_SENT);
    }

    @Override
    public void taken() {
      listener.taken();
    }

    @Override
    public void caughtUp() {
      unsent.forEach(notes::send);
      unsent.clear();
    }

    @Override
    public void rejected(Problem problem) {
      refused = problem.status() == 401;
      if (urgency == Urgency.BACKLOG) {
        LOG.log(
            Level.WARNING, "Payouts wait, since a gateway refuses this node: " + problem.detail());
      }
      endAll(new Outcome.Unknown<>(problem.detail()));
    }

    void endAll(Outcome<PaymentReply> outcome) {
      for (int i = ended.nextClearBit(0); i < slots.size(); i = ended.nextClearBit(i)) {
        ended(i, outcome);
      }
      caughtUp();
    }
  }
}
