package org.tallyway.log.dispatch;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.tallyway.client.engine.FrameProgress;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Note;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;

/**
 * Takes receipts to the gateways, and reports what came of each to its lane. A gateway pays a
 * receipt at most once, so two couriers may carry the same one.
 */
public final class Courier {
  private static final System.Logger LOG = System.getLogger(Courier.class.getName());
  private static final String BANK_DOWN = Codes.of(PaymentResult.Delay.BANK_DOWN);
  private static final String OVERLOADED = Codes.of(PaymentResult.Delay.OVERLOADED);
  private static final String AWAITING_AUDIT = Codes.of(PaymentResult.Delay.AWAITING_AUDIT);

  private static final Duration PAUSE_FOR_FOLLOWER = Duration.ofMillis(250);

  /**
   * A receipt, and where it is from.
   *
   * @param follower its decision, if that has a ref. Its first presentation must have been judged.
   */
  public record Load(SlotId slot, String receipt, Optional<Decision> follower) {
    public Load(SlotId slot, String receipt) {
      this(slot, receipt, Optional.empty());
    }

    public Load of(Decision decision) {
      return new Load(slot, receipt, Optional.of(decision).filter(Decision::follows));
    }
  }

  /** Whom a trip is for, which decides how long it goes on and how much room it may take. */
  public enum Urgency {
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

    /** After each try that did not settle it: whether that was only for want of room. */
    default void tried(int index, boolean foundNoRoom) {}

    /** A gateway has done its own work on the loads, and they only wait for their banks. */
    default void taken() {}
  }

  /** A {@link BatchFrame}, and the positions that it asks to have paid. */
  record Frame(BatchHeader header, Bytes bytes, BitSet positions) {
    static Frame of(SignedBatch batch, BitSet positions, List<KeyedBody> bodies) {
      return new Frame(
          batch.header().message(), Bytes.wrap(batch.frame(positions, bodies)), positions);
    }
  }

  /** Some of a frame's payouts, which go on as a trip of their own. */
  record Rest(List<Load> loads, Listener listener) {}

  /** Hears of a frame on its loop, as a {@link FrameProgress} does. */
  interface FrameListener {
    void executed(BitSet positions);

    Rest leftOver(BitSet positions);

    void taken();
  }

  private final Gateways gateways;
  private final Notes notes;
  private final RefLookUp refs;
  private final Duration patience;
  private final int inHandLimit;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile boolean refused;

  public Courier(
      Gateways gateways, Notes notes, RefLookUp refs, Duration patience, int inHandLimit) {
    this.refs = refs;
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
  public void carry(
      Loop loop, List<Load> loads, Urgency urgency, Duration timeLeft, Listener listener) {
    Duration time = timeFor(timeLeft);
    var trip = new Trip(loop, loads, urgency, time, listener);
    if (takeInHand(loads.size(), urgency, time)) {
      trip.handOver(loads, time, index -> index);
    } else {
      trip.endUnsent();
    }
  }

  /** The same for a whole batch. */
  void carry(Loop loop, Frame frame, Urgency urgency, Duration timeLeft, FrameListener listener) {
    Duration time = timeFor(timeLeft);
    var trip = new FrameTrip(loop, frame.header(), urgency, time, listener);
    if (takeInHand(frame.positions().cardinality(), urgency, time)) {
      gateways
          .from(loop)
          .handOver(
              frame.header().lane(),
              frame.bytes().array(),
              frame.positions(),
              priorityOf(urgency),
              time,
              trip);
    } else {
      Rest rest = listener.leftOver(frame.positions());
      new Trip(loop, rest.loads(), urgency, time, rest.listener()).endUnsent();
      listener.taken();
    }
  }

  private Duration timeFor(Duration timeLeft) {
    return timeLeft.compareTo(patience) < 0 ? timeLeft : patience;
  }

  /** Says whether they may be sent. Either way they are in hand until they have ended. */
  private boolean takeInHand(int count, Urgency urgency, Duration time) {
    int room = urgency == Urgency.INSTANT ? inHandLimit : inHandLimit - inHandLimit / 4;
    return inHand.getAndAdd(count) < room && gateways.areKnown() && time.isPositive();
  }

  private static Priority priorityOf(Urgency urgency) {
    return urgency == Urgency.INSTANT ? Priority.INSTANT : Priority.BULK;
  }

  private final class FrameTrip implements FrameProgress {
    private final Loop loop;
    private final BatchHeader header;
    private final Urgency urgency;
    private final long deadline;
    private final FrameListener listener;

    FrameTrip(
        Loop loop, BatchHeader header, Urgency urgency, Duration time, FrameListener listener) {
      this.loop = loop;
      this.header = header;
      this.urgency = urgency;
      this.listener = listener;
      deadline = loop.nanoTime() + time.toNanos();
    }

    @Override
    public void executed(BitSet positions) {
      refused = false;
      inHand.addAndGet(-positions.cardinality());
      notes.executed(header.lane(), header.firstSlot(), positions);
      listener.executed(positions);
    }

    @Override
    public FrameProgress.Rest leftOver(BitSet positions) {
      Courier.Rest rest = listener.leftOver(positions);
      var trip =
          new Trip(
              loop,
              rest.loads(),
              urgency,
              Duration.ofNanos(deadline - loop.nanoTime()),
              rest.listener());
      return new FrameProgress.Rest(
          receipts(rest.loads()), trip.new Leg(rest.loads().size(), index -> index));
    }

    @Override
    public void taken() {
      listener.taken();
    }
  }

  /** Sends a lane news of its payouts, and parks first what that lists. Call it on the loop. */
  void report(Loop loop, int lane, List<Note> news) {
    if (news.stream().noneMatch(Parking::listsAsUnsent)) {
      notes.send(lane, news);
    } else {
      new Parking(gateways, loop, lane)
          .parkFirst(news)
          .thenAccept(sound -> notes.send(lane, sound));
    }
  }

  /** Whether the last word from a gateway was a refusal of this node itself. Any thread. */
  public boolean isRefused() {
    return refused;
  }

  public int inHand() {
    return inHand.get();
  }

  private static List<String> receipts(List<Load> loads) {
    return loads.stream().map(Load::receipt).toList();
  }

  /** One call's loads, until each has ended. */
  private final class Trip {
    private final Loop loop;
    private final List<SlotId> slots;
    private final Urgency urgency;
    private final long deadline;
    private final Listener listener;
    private final Map<Integer, List<Note>> unsent = new TreeMap<>();

    /** Those with a ref, which may be presented again, but only on a new verdict. */
    private final Map<Integer, Load> followers = new HashMap<>();

    private final Map<Integer, Outcome<PaymentReply>> doubts = new HashMap<>();
    private Map<Integer, Outcome<PaymentReply>> toJudge = new TreeMap<>();

    /** Those that were paid before this trip, whose money may since have come back. */
    private final List<Integer> spent = new ArrayList<>();

    Trip(Loop loop, List<Load> loads, Urgency urgency, Duration time, Listener listener) {
      this.loop = loop;
      this.urgency = urgency;
      this.listener = listener;
      slots = loads.stream().map(Load::slot).toList();
      deadline = loop.nanoTime() + time.toNanos();
      for (int i = 0; i < loads.size(); i++) {
        if (loads.get(i).follower().isPresent()) {
          followers.put(i, loads.get(i));
        }
      }
    }

    private Duration timeLeft() {
      return Duration.ofNanos(deadline - loop.nanoTime());
    }

    private Load follower(int index) {
      return Objects.requireNonNull(followers.get(index));
    }

    private void handOver(List<Load> loads, Duration time, IntUnaryOperator indexOf) {
      gateways
          .from(loop)
          .handOver(receipts(loads), priorityOf(urgency), time, new Leg(loads.size(), indexOf));
    }

    private void endUnsent() {
      for (int i = 0; i < slots.size(); i++) {
        end(i, new Outcome.NotSent<>("no room"));
      }
      flush();
    }

    private void end(int index, Outcome<PaymentReply> outcome) {
      inHand.decrementAndGet();
      Delivered delivered = Delivered.of(outcome);
      // "Not sent" speaks for one presentation, so it never replaces an earlier doubt.
      if (!delivered.isTaken() && doubts.containsKey(index)) {
        delivered = Delivered.of(doubts.get(index));
      }
      SlotId slot = slots.get(index);
      Note note = delivered.note(slot.slot(), urgency == Urgency.INSTANT);
      List<Note> news = unsent.computeIfAbsent(slot.lane(), _ -> new ArrayList<>());
      if (followers.containsKey(index) && delivered.isParked()) {
        // It may have been taken back from a file, and then goes on once its ref allows that.
        news.add(new Note(slot.slot(), Note.Next.AWAIT_REF));
      }
      news.add(note);
      if ((urgency == Urgency.INSTANT || urgency == Urgency.BULK)
          && outcome instanceof Outcome.Answered<PaymentReply>(PaymentReply reply)
          && reply.result() instanceof PaymentResult.AlreadySpent) {
        spent.add(index);
      } else {
        listener.ended(index, delivered);
      }
    }

    private void flush() {
      unsent.forEach((lane, news) -> report(loop, lane, news));
      unsent.clear();

      if (!spent.isEmpty()) {
        askWhatCameBack(List.copyOf(spent));
        spent.clear();
      }
    }

    private void askWhatCameBack(List<Integer> indexes) {
      gateways.reports(
          loop,
          indexes.stream().map(slots::get).toList(),
          reports -> {
            for (int i = 0; i < indexes.size(); i++) {
              listener.ended(indexes.get(i), Delivered.ofSpent(reports.get(i)));
            }
          });
    }

    private void judgeSoon(int index, Outcome<PaymentReply> outcome) {
      if (Delivered.of(outcome).outcome() != PaymentOutcome.NOT_SENT) {
        doubts.put(index, outcome);
      }
      listener.delayed(
          index, doubts.containsKey(index) ? PaymentOutcome.IN_DOUBT : PaymentOutcome.NOT_SENT);
      if (toJudge.isEmpty()) {
        loop.schedule(PAUSE_FOR_FOLLOWER, this::judge);
      }
      toJudge.put(index, outcome);
    }

    private void judge() {
      Map<Integer, Outcome<PaymentReply>> due = toJudge;
      toJudge = new TreeMap<>();
      List<Decision> decisions =
          due.keySet().stream().map(index -> follower(index).follower().orElseThrow()).toList();
      Duration left = timeLeft().isPositive() ? timeLeft() : Duration.ZERO;
      refs.within(left, decisions, refs.judge(decisions, List.of()))
          .thenAcceptAsync(verdicts -> judged(due, verdicts.each().iterator()), loop);
    }

    private void judged(Map<Integer, Outcome<PaymentReply>> due, Iterator<RefVerdict> verdicts) {
      Duration left = timeLeft();
      List<Integer> going = new ArrayList<>();
      due.forEach(
          (index, outcome) -> {
            if (verdicts.next() instanceof RefVerdict.Go && left.isPositive()) {
              going.add(index);
            } else {
              end(index, outcome);
            }
          });
      flush();
      if (!going.isEmpty()) {
        handOver(going.stream().map(this::follower).toList(), left, going::get);
      }
    }

    /** One hand-over of some of the loads. */
    private final class Leg implements Progress<PaymentReply> {
      private final int size;
      private final IntUnaryOperator indexOf;
      private final BitSet ended = new BitSet();
      private final BitSet wantsVerdict = new BitSet();

      Leg(int size, IntUnaryOperator indexOf) {
        this.size = size;
        this.indexOf = indexOf;
      }

      @Override
      public void ended(int place, Outcome<PaymentReply> outcome) {
        ended.set(place);
        if (refused && outcome instanceof Outcome.Answered) {
          refused = false;
        }
        if (wantsVerdict.get(place)) {
          judgeSoon(indexOf.applyAsInt(place), outcome);
        } else {
          end(indexOf.applyAsInt(place), outcome);
        }
      }

      @Override
      public boolean keepsTrying(int place, String reason) {
        listener.tried(indexOf.applyAsInt(place), reason.equals(OVERLOADED));
        boolean again =
            urgency != Urgency.REMINDER
                && !reason.equals(BANK_DOWN)
                && !(urgency == Urgency.BULK && reason.equals(OVERLOADED))
                && !(urgency == Urgency.BACKLOG
                    && (reason.equals(AWAITING_AUDIT) || reason.equals(NO_GATEWAY)));
        wantsVerdict.set(place, again && followers.containsKey(indexOf.applyAsInt(place)));
        return again && !wantsVerdict.get(place);
      }

      @Override
      public void delayed(int place, String reason, boolean mayHaveHappened) {
        listener.delayed(
            indexOf.applyAsInt(place),
            mayHaveHappened ? PaymentOutcome.IN_DOUBT : PaymentOutcome.NOT_SENT);
      }

      @Override
      public void taken() {
        listener.taken();
      }

      @Override
      public void caughtUp() {
        flush();
      }

      @Override
      public void rejected(Problem problem) {
        refused = problem.status() == 401;
        if (urgency == Urgency.BACKLOG) {
          LOG.log(
              Level.WARNING,
              "Payouts wait, since a gateway refuses this node: " + problem.detail());
        }
        for (int i = ended.nextClearBit(0); i < size; i = ended.nextClearBit(i)) {
          ended(i, new Outcome.NotSent<>(problem.detail()));
        }
        flush();
      }
    }
  }
}
